// The memory that requests to the admin API hold.
#include <gtest/gtest.h>

#include "os/runtime/event_loop.h"
#include "server/api/requests.h"
#include "server/service/admin_service.h"

namespace haul::server {
namespace {

// Answers no read and no listing by itself.
class StalledCatalog final : public catalog::Catalog {
 public:
  void find_version(catalog::VersionQuery query,
                    catalog::Callback<catalog::CatalogEntry> callback) override {
    callback(catalog::CatalogEntry{.key = {"truck", query.filter.name},
                                   .size = kGibibyte,
                                   .committed_offset = kGibibyte,
                                   .export_key = query.filter.name == "evicted" ? "key" : ""});
  }
  void read_data(catalog::CatalogEntry entry, std::uint64_t /*offset*/,
                 catalog::Callback<SharedBytes> callback) override {
    reads[entry.key.name].push_back(std::move(callback));
  }
  void list_uploads(catalog::ListQuery /*query*/,
                    catalog::Callback<catalog::ListPage> callback) override {
    listings.push_back(std::move(callback));
  }
  void remove_versions(catalog::RemoveQuery /*query*/,
                       catalog::Callback<catalog::RemoveResult> /*callback*/) override {}
  void remove_batch(
      std::vector<catalog::RemoveQuery> /*queries*/,
      catalog::Callback<std::vector<Expected<catalog::RemoveResult>>> /*callback*/) override {}
  void check_locks(upload::VersionKey /*key*/,
                   catalog::Callback<catalog::LockReport> /*callback*/) override {}

  std::map<std::string, std::vector<catalog::Callback<SharedBytes>>> reads;  // By name.
  std::vector<catalog::Callback<catalog::ListPage>> listings;
};

class AdminMemoryTest : public testing::Test {
 protected:
  static constexpr std::uint64_t kCapacity = 24 * kMebibyte;

  // Returns once the service has handled the request.
  void send_request(std::string_view path, const std::string& query) {
    const std::size_t count = authorization_count_;
    service_.handle_request({.method = "GET",
                             .path = std::string(path),
                             .query = query,
                             .client = tls::Identity{},
                             .is_connection_closed = is_closed_},
                            [](const HttpResponse&) {});
    ASSERT_TRUE(
        loop_.run_until([&] { return authorization_count_ > count; }, runtime::read_clock() + 60s));
    run_posted_callbacks();
  }

  void run_posted_callbacks() {
    while (posted_count_ > 0) {
      ASSERT_TRUE(loop_.run_until([&] { return posted_count_ == 0; }, runtime::read_clock() + 60s));
    }
  }

  runtime::EventLoop loop_;
  std::atomic<std::size_t> posted_count_ = 0;
  std::size_t authorization_count_ = 0;
  std::shared_ptr<std::atomic<bool>> is_closed_ = std::make_shared<std::atomic<bool>>();
  StalledCatalog catalog_;
  TruckRegistry trucks_;
  fleet::OrderIndex orders_;
  FleetView fleet_{trucks_, orders_, [](const auto&) {}, {}};
  AdminService service_{catalog_,
                        fleet_,
                        [this](runtime::Callback callback) {
                          ++posted_count_;
                          const auto shared =
                              std::make_shared<runtime::Callback>(std::move(callback));
                          loop_.post([this, shared] {
                            std::exchange(*shared, nullptr)();
                            --posted_count_;
                          });
                        },
                        [this](const tls::Identity&, const fleet::ResultCallback& callback) {
                          callback({});
                          ++authorization_count_;
                        },
                        testing::TempDir() + "haul_admin_memory_test_access.log",
                        kCapacity};
};

TEST_F(AdminMemoryTest, ReadsThatWaitForTheArchiveLeaveMemoryForTheDisks) {
  for (int index = 0; index < 20; ++index)
    send_request(admin::kContentPath, "truck=truck&name=evicted");
  EXPECT_EQ(catalog_.reads["evicted"].size(), 4U);
  for (int index = 0; index < 20; ++index)
    send_request(admin::kContentPath, "truck=truck&name=stored");
  EXPECT_EQ(catalog_.reads["stored"].size(), 1U);
}

TEST_F(AdminMemoryTest, AWaitingReadStartsOnlyIfItsClientRemains) {
  for (int index = 0; index < 20; ++index)
    send_request(admin::kContentPath, "truck=truck&name=stored");
  *std::exchange(is_closed_, nullptr) = true;
  send_request(admin::kContentPath, "truck=truck&name=last");
  EXPECT_TRUE(catalog_.reads["last"].empty());
  for (const auto& callback : std::exchange(catalog_.reads["stored"], {}))
    callback(make_error(ErrorCause::kUnavailable, "injected"));
  EXPECT_TRUE(loop_.run_until([&] { return !catalog_.reads["last"].empty(); },
                              runtime::read_clock() + 60s));
  EXPECT_TRUE(catalog_.reads["stored"].empty());
}

TEST_F(AdminMemoryTest, ListingsWaitForTheMemoryOfTheirPages) {
  for (int index = 0; index < 20; ++index)
    send_request(admin::kUploadsPath, "truck=truck&limit=1000");
  ASSERT_EQ(catalog_.listings.size(), 2U);
  const auto callback = catalog_.listings.front();
  callback(catalog::ListPage());
  EXPECT_TRUE(
      loop_.run_until([&] { return catalog_.listings.size() == 3; }, runtime::read_clock() + 60s));
}

}  // namespace
}  // namespace haul::server
