// The admin client against the admin service, over HTTPS on loopback.
#include <gmock/gmock.h>

#include <csignal>

#include "admin/client/report.h"
#include "server/service/admin_service.h"
#include "transport/tls/authority/authority.h"

namespace haul::server {
namespace {

using testing::HasSubstr;

constexpr std::size_t kBlockSize = 1000;

class MemoryCatalog final : public storage::Catalog {
 public:
  std::vector<storage::CatalogEntry> entries;
  Buffer content;
  std::optional<storage::CatalogEntry> entry_after_read;  // Replaces the first entry.
  bool removes_at_read = false;

  void find_version(storage::VersionQuery query,
                    storage::Callback<storage::CatalogEntry> callback) override {
    callback(storage::select_version(query, entries));
  }
  void read_data(storage::CatalogEntry entry, std::uint64_t offset,
                 storage::Callback<SharedBytes> callback) override {
    if (std::exchange(removes_at_read, false)) {
      std::erase(entries, entry);
      return callback(make_error(ErrorCause::kUnavailable, "no replica holds the offset"));
    }
    if (entry_after_read) entries[0] = *entry_after_read;
    callback(SharedBytes::take(content).slice(
        offset, std::min(kBlockSize, entry.committed_offset - offset)));
  }
  // Pages have one entry.
  void list_uploads(storage::ListQuery query,
                    storage::Callback<storage::ListPage> callback) override {
    const auto next = std::ranges::find_if(
        entries, [&](const auto& entry) { return entry.identity > query.after; });
    callback(next == entries.end() ? storage::ListPage{}
                                   : storage::ListPage{{*next}, next->identity});
  }
  void remove_upload(std::string, std::string, Sha256Digest,
                     storage::Callback<> callback) override {
    callback(make_error(ErrorCause::kUnavailable, "unavailable"));
  }
  [[nodiscard]] storage::StorageStatistics get_statistics() const override { return {}; }
};

class AdminTest : public testing::Test {
 protected:
  AdminTest() {
    std::signal(SIGPIPE, SIG_IGN);
    catalog_.content.resize(3500);
    SeededRandom(1).fill_bytes(catalog_.content);
    add_entry("file");
  }

  void add_entry(const std::string& name) {
    catalog_.entries.push_back(
        {.identity = {"truck", name, catalog_.content.size(), compute_sha256(catalog_.content)},
         .generation = 1,
         .committed_offset = catalog_.content.size(),
         .completion_sequence = 1});
  }

  // Starts the server, so the catalog must not change afterwards.
  admin::Client connect(tls::Role role = tls::Role::kOperator) {
    const SocketAddress address = http_.listen({IpAddress::from_v4(0x7f000001), 0}, true).value();
    http_.start();
    return {address, tls::create_test_credentials(role, "client")};
  }

  Expected<> download(admin::Client& client) {
    return client.download({.truck = "truck", .name = "file", .allow_partial = true},
                           [&](Bytes block) { return write_(to_string_view(block)); });
  }

  // The upload is a prefix of 1,500 bytes until its first read, and then complete and exported.
  void complete_upload_during_download() {
    catalog_.entry_after_read = catalog_.entries[0];
    catalog_.entry_after_read->export_key = "key";
    catalog_.entries[0].committed_offset = 1500;
    catalog_.entries[0].completion_sequence = 0;
  }

  MemoryCatalog catalog_;
  TruckRegistry trucks_;
  FleetView fleet_{trucks_, [](const auto& callback) { callback({.name = "server"}); }, nullptr};
  AdminService service_{catalog_, fleet_};
  HttpServer http_{tls::create_test_credentials(tls::Role::kServer, "server"),
                   std::bind_front(&AdminService::handle_request, &service_)};
  std::string output_;
  admin::OutputWriter write_ = [this](std::string_view text) {
    output_ += text;
    return Expected<>();
  };
};

TEST_F(AdminTest, DownloadsInBlocks) {
  admin::Client client = connect();
  ASSERT_TRUE(download(client));
  EXPECT_EQ(output_, to_string_view(catalog_.content));
}

TEST_F(AdminTest, AnUploadThatIsRemovedBeforeItsFirstReadIsAbsent) {
  catalog_.removes_at_read = true;
  admin::Client client = connect();
  EXPECT_EQ(download(client).error().cause, ErrorCause::kNotFound);
  EXPECT_EQ(output_, "");
}

TEST_F(AdminTest, DownloadsThePreviousVersionIfTheLatestIsRemovedBeforeItsFirstRead) {
  catalog_.entries.push_back({.identity = {"truck", "file", 10},
                              .generation = 1,
                              .committed_offset = 10,
                              .completion_sequence = 2});
  catalog_.removes_at_read = true;
  admin::Client client = connect();
  ASSERT_TRUE(download(client));
  EXPECT_EQ(output_, to_string_view(catalog_.content));
}

TEST_F(AdminTest, WithholdsTheLastBlockOnAHashMismatch) {
  catalog_.content[0] ^= 1;
  admin::Client client = connect();
  EXPECT_THAT(download(client).error().message, HasSubstr("SHA-256"));
  EXPECT_EQ(output_.size(), 3 * kBlockSize);
}

TEST_F(AdminTest, DownloadsOnlyThePrefixOfAnUploadThatIsExportedMeanwhile) {
  complete_upload_during_download();
  admin::Client client = connect();
  ASSERT_TRUE(download(client));
  EXPECT_EQ(output_, to_string_view(catalog_.content).substr(0, 1500));
}

TEST_F(AdminTest, VerifiesAPrefixThatCameFromTheObjectOfTheCompleteUpload) {
  complete_upload_during_download();
  catalog_.content[0] ^= 1;
  admin::Client client = connect();
  const Expected<> result = download(client);
  ASSERT_FALSE(result);
  EXPECT_THAT(result.error().message, HasSubstr("SHA-256"));
  EXPECT_EQ(output_.size(), kBlockSize);
}

TEST_F(AdminTest, KeepsTheKindOfAnError) {
  admin::Client client = connect();
  EXPECT_EQ(client.call(admin::FindCall{{.sha256 = Sha256Digest{}}}).error().cause,
            ErrorCause::kNotFound);
  EXPECT_EQ(client.call(admin::RemoveCall{}).error().cause, ErrorCause::kUnavailable);
  EXPECT_EQ(client.call(admin::ReadCall{catalog_.entries[0], 3500}).error().cause,
            ErrorCause::kInvalidArgument);
}

TEST_F(AdminTest, RefusesATruck) {
  admin::Client client = connect(tls::Role::kTruck);
  const auto result = download(client);
  EXPECT_EQ(result.error().cause, ErrorCause::kFailed) << result.error().message;
  EXPECT_EQ(output_, "");
}

TEST_F(AdminTest, ClientRefusesAPeerWithoutTheServerRole) {
  http_.set_credentials(tls::create_test_credentials(tls::Role::kTruck, "impostor"));
  admin::Client client = connect();
  EXPECT_THAT(download(client).error().message, HasSubstr("no valid server certificate"));
}

TEST_F(AdminTest, ListKeepsEachNameOnOneLine) {
  add_entry("line\nbreak\x1b\xff");
  admin::Client client = connect();
  ASSERT_TRUE(admin::write_upload_list(client, std::nullopt, false, write_));
  ASSERT_TRUE(admin::write_upload_list(client, std::nullopt, true, write_));
  EXPECT_EQ(std::ranges::count(output_, '\n'), 5);
  EXPECT_THAT(output_, HasSubstr(R"(line\nbreak\x1b\xff)"));
  EXPECT_THAT(output_, HasSubstr(R"("name_hex":"6c696e650a627265616b1bff")"));
}

TEST_F(AdminTest, StatusListsEveryPageOfTrucks) {
  const std::size_t truck_count = 2 * TruckRegistry::kPageSize + 1;
  for (std::size_t index = 0; index < truck_count; ++index) {
    trucks_.record_report(std::to_string(index), {.links = {{.name = "@"}}});
  }
  admin::Client client = connect();
  ASSERT_TRUE(admin::write_status(client, false, write_));
  EXPECT_EQ(std::ranges::count(output_, '@'), truck_count);
}

}  // namespace
}  // namespace haul::server
