// The admin client against the admin service, over HTTPS on loopback.
#include <gmock/gmock.h>

#include <csignal>

#include "admin/client/download.h"
#include "admin/client/report.h"
#include "server/api/http_server.h"
#include "server/service/admin_service.h"
#include "transport/tls/authority/authority.h"

namespace haul::server {
namespace {

using testing::HasSubstr;

constexpr std::size_t kBlockSize = 1000;

class MemoryCatalog final : public catalog::Catalog {
 public:
  std::vector<catalog::CatalogEntry> entries;
  Buffer content;
  std::optional<catalog::CatalogEntry> entry_after_read;  // Replaces the first entry.
  bool removes_at_read = false;
  std::optional<std::uint64_t> damaged_offset;

  void find_version(catalog::VersionQuery query,
                    catalog::Callback<catalog::CatalogEntry> callback) override {
    callback(catalog::select_version(query, entries));
  }
  void read_data(catalog::CatalogEntry entry, std::uint64_t offset,
                 catalog::Callback<SharedBytes> callback) override {
    if (std::exchange(removes_at_read, false)) {
      entry.is_seal_compared = false;
      std::erase(entries, entry);
      return callback(make_error(ErrorCause::kUnavailable, "no replica holds the offset"));
    }
    if (offset == damaged_offset)
      return callback(make_error(ErrorCause::kDamaged, "no intact copy"));
    if (entry_after_read) entries[0] = *entry_after_read;
    callback(SharedBytes::take(content).slice(
        offset, std::min(kBlockSize, entry.committed_offset - offset)));
  }
  // Pages have one entry.
  void list_uploads(catalog::ListQuery query,
                    catalog::Callback<catalog::ListPage> callback) override {
    const auto next =
        std::ranges::find_if(entries, [&](const auto& entry) { return entry.key > query.after; });
    callback(next == entries.end() ? catalog::ListPage{} : catalog::ListPage{{*next}, next->key});
  }
  void remove_versions(catalog::RemoveQuery /*query*/,
                       catalog::Callback<catalog::RemoveResult> callback) override {
    callback(make_error(ErrorCause::kUnavailable, "unavailable"));
  }
  void remove_batch(
      std::vector<catalog::RemoveQuery> /*queries*/,
      catalog::Callback<std::vector<Expected<catalog::RemoveResult>>> callback) override {
    callback(make_error(ErrorCause::kUnavailable, "unavailable"));
  }
  void check_locks(upload::VersionKey /*key*/,
                   catalog::Callback<catalog::LockReport> callback) override {
    callback(catalog::LockReport{});
  }
};

class AdminTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kResponseMemory = 24 * kMebibyte;

  AdminTest() {
    std::signal(SIGPIPE, SIG_IGN);
    catalog_.content.resize(3500);
    SeededRandom(1).fill_bytes(catalog_.content);
    add_entry("file");
  }

  ~AdminTest() override { http_.stop(); }

  void add_entry(const std::string& name) {
    catalog_.entries.push_back({.key = {"truck", name},
                                .size = catalog_.content.size(),
                                .sha256 = compute_sha256(catalog_.content),
                                .committed_offset = catalog_.content.size(),
                                .completion_sequence = 1,
                                .ordinal = {1}});
  }

  // Starts the server, so the catalog must not change afterwards.
  admin::Client connect(tls::Role role = tls::Role::kOperator) {
    const SocketAddress address = http_.listen({IpAddress::from_v4(0x7f000001), 0}, true).value();
    http_.start();
    return {address.to_string(), tls::create_test_credentials(role, "client")};
  }

  Expected<> download(admin::Client& client) {
    return admin::download_version(client, {{"truck", "file"}, /*allow_partial=*/true},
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
  fleet::OrderIndex orders_;
  FleetView fleet_{trucks_,
                   orders_,
                   [](const auto& callback) { callback({.name = "server"}); },
                   {.list_names = [] { return std::vector<std::string>{}; }}};
  HttpServer http_{tls::create_test_credentials(tls::Role::kServer, "server"),
                   std::bind_front(&AdminService::handle_request, &service_)};
  AdminService service_{
      catalog_,
      fleet_,
      [](runtime::Callback callback) { callback(); },
      [](const tls::Identity&, const fleet::ResultCallback& callback) { callback({}); },
      testing::TempDir() + "haul_admin_test_access.log",
      kResponseMemory};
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

TEST_F(AdminTest, ThePathsOfTheFirstReleaseAreNotAbsentUploads) {
  for (const char* path : {"/v1/find", "/v1/read", "/v1/list", "/v1/remove"}) {
    unsigned status = 0;
    service_.handle_request({.method = "POST", .path = path, .client = tls::Identity{}},
                            [&](const HttpResponse& response) { status = response.status; });
    EXPECT_EQ(status, 410U) << path;
  }
}

TEST_F(AdminTest, AnUploadThatIsRemovedBeforeItsFirstReadIsAbsent) {
  catalog_.removes_at_read = true;
  admin::Client client = connect();
  EXPECT_EQ(download(client).error().cause, ErrorCause::kNotFound);
  EXPECT_EQ(output_, "");
}

TEST_F(AdminTest, DownloadsThePreviousVersionIfTheLatestIsRemovedBeforeItsFirstRead) {
  catalog_.entries.push_back({.key = {"truck", "file", {1}},
                              .size = 10,
                              .committed_offset = 10,
                              .completion_sequence = 2});
  catalog_.entries.back().ordinal = {2};
  catalog_.removes_at_read = true;
  admin::Client client = connect();
  ASSERT_TRUE(download(client));
  EXPECT_EQ(output_, to_string_view(catalog_.content));
}

TEST_F(AdminTest, WithholdsTheLastRangeOnAHashMismatch) {
  catalog_.content[0] ^= 1;
  admin::Client client = connect();
  EXPECT_THAT(download(client).error().message, HasSubstr("SHA-256"));
  EXPECT_EQ(output_.size(), 0U);
}

TEST_F(AdminTest, DownloadsOnlyThePrefixOfAnUploadThatIsExportedMeanwhile) {
  complete_upload_during_download();
  admin::Client client = connect();
  ASSERT_TRUE(download(client));
  EXPECT_EQ(output_, to_string_view(catalog_.content).substr(0, 1500));
}

TEST_F(AdminTest, KeepsTheCauseOfAnError) {
  catalog_.damaged_offset = 2 * kBlockSize;
  admin::Client client = connect();
  const catalog::VersionFilter filter{.sha256 = Sha256Digest{}};
  EXPECT_EQ(client.find_version({filter}).error().cause, ErrorCause::kNotFound);
  EXPECT_EQ(client.remove_versions({filter}).error().cause, ErrorCause::kUnavailable);
  EXPECT_EQ(client.read_range(catalog_.entries[0].key, {3500, 3501}).error().cause,
            ErrorCause::kInvalidArgument);
  EXPECT_EQ(client.send_request("GET", "/v1/unknown", {}).error().cause,
            ErrorCause::kInvalidArgument);
  EXPECT_EQ(download(client).error().cause, ErrorCause::kDamaged);
}

TEST_F(AdminTest, ServerTruncatesAResponseThatMissesItsHash) {
  catalog_.content[0] ^= 1;
  admin::Client client = connect();
  EXPECT_FALSE(
      client.send_request("GET", admin::kContentPath, {{"truck", "truck"}, {"name", "file"}}));
}

TEST_F(AdminTest, RefusesATruck) {
  admin::Client client = connect(tls::Role::kTruck);
  const auto result = download(client);
  EXPECT_EQ(result.error().cause, ErrorCause::kPermissionDenied) << result.error().message;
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
  ASSERT_TRUE(admin::write_upload_list(client, {}, false, write_));
  ASSERT_TRUE(admin::write_upload_list(client, {}, true, write_));
  EXPECT_EQ(std::ranges::count(output_, '\n'), 5);
  EXPECT_THAT(output_, HasSubstr(R"(line\nbreak\x1b\xff)"));
  EXPECT_THAT(output_, HasSubstr(R"("name_hex":"6c696e650a627265616b1bff")"));
}

TEST_F(AdminTest, APrefetchedPageServesOnlyItsOwnListingOnceAndBriefly) {
  add_entry("second");
  PagePrefetcher prefetcher(catalog_);
  const auto read_page = [&](Duration time, const catalog::ListQuery& query,
                             std::uint64_t page_id) {
    admin::UploadPage result;
    prefetcher.list_uploads(TimePoint{} + time, query, page_id,
                            [&](auto page) { result = page.value(); });
    return result;
  };
  const admin::UploadPage first = read_page(0s, {}, 1);
  const std::uint64_t old_size = std::exchange(catalog_.entries[1].size, 1);
  const catalog::ListQuery query{.after = first.next};
  EXPECT_EQ(read_page(0s, query, 0).entries.at(0).size, 1U);
  EXPECT_EQ(read_page(2s, query, first.next_page_id).entries.at(0).size, 1U);
  EXPECT_EQ(
      read_page(0s, {.truck = "truck", .after = first.next}, first.next_page_id).entries.at(0).size,
      1U);
  EXPECT_EQ(read_page(0s, query, first.next_page_id).entries.at(0).size, old_size);
  EXPECT_EQ(read_page(0s, query, first.next_page_id).entries.at(0).size, 1U);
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
