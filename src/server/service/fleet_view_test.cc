#include "server/service/fleet_view.h"

#include <gtest/gtest.h>

#include <set>
#include <thread>

#include "base/file.h"
#include "base/random.h"

namespace haul::server {
namespace {

class FleetViewTest : public testing::Test {
 protected:
  void send_query(const std::vector<std::string>& servers, const Buffer& request,
                  const std::function<void(cluster::QueryAnswers)>& callback) {
    cluster::QueryAnswers answers;
    for (const std::string& name : servers) {
      if (!registries_.contains(name)) continue;
      make_view(name).answer_query(
          decode_tagged<PeerQuery>(Bytes(request)).value(),
          [&](Buffer answer) { answers[name] = SharedBytes::take(std::move(answer)); });
    }
    callback(answers);
  }

  FleetView make_view(const std::string& name, const std::vector<std::string>& peers = {}) {
    return {registries_[name],
            orders_,
            [name, failure = retention_failures_[name]](const StatusCallback& callback) {
              callback({.name = name,
                        .version = name,
                        .members = {{"a"}, {"b"}, {"silent"}},
                        .retention_failure = failure});
            },
            {[peers] { return peers; }, std::bind_front(&FleetViewTest::send_query, this)}};
  }

  std::vector<admin::TruckStatus> list_all(const std::string& name,
                                           const std::vector<std::string>& others) {
    std::vector<admin::TruckStatus> trucks;
    for (std::optional<std::string> next = ""; next;) {
      make_view(name, others).list_trucks({*next}, [&](const FleetView::PageBuilder& build_page) {
        const admin::FleetPage result = build_page();
        trucks.insert(trucks.end(), result.page.trucks.begin(), result.page.trucks.end());
        next = result.page.next;
      });
    }
    return trucks;
  }

  std::map<std::string, TruckRegistry> registries_;
  std::map<std::string, std::string> retention_failures_;
  fleet::OrderIndex orders_;
};

TEST_F(FleetViewTest, ListsEachTruckOnceAcrossUnevenPages) {
  SeededRandom random(1);
  std::set<std::string> expected_names;
  for (const auto& [server, truck_count] : {std::pair("a", 2000), {"b", 700}, {"c", 3}}) {
    for (int index = 0; index < truck_count; ++index) {
      const std::string name = std::to_string(random.draw_u32() % 3000);
      registries_[server].record_report(name, {});
      expected_names.insert(name);
    }
  }
  std::vector<std::string> names;
  for (const admin::TruckStatus& truck : list_all("c", {"a", "b"})) names.push_back(truck.name);
  EXPECT_EQ(names, std::vector(expected_names.begin(), expected_names.end()));
}

TEST_F(FleetViewTest, TakesTheLatestReportEvenIfAnOlderConnectionRemains) {
  registries_["a"].record_connection_change({.name = "truck"}, true);
  registries_["a"].record_report("truck", {.backlog_bytes = 1});
  std::this_thread::sleep_for(2ms);
  registries_["b"].record_report("truck", {.backlog_bytes = 2});
  EXPECT_EQ(list_all("a", {"b"}).at(0).report.backlog_bytes, 2U);
  EXPECT_EQ(list_all("b", {"a"}).at(0).report.backlog_bytes, 2U);
  registries_["b"].record_connection_change({.name = "truck"}, true);
  EXPECT_EQ(list_all("b", {"a"}).at(0).connection_count, 2U);
}

TEST_F(FleetViewTest, AReportFromSendDoesNotReplaceTheAgents) {
  registries_["a"].record_report("truck", {.backlog_bytes = 7, .agent_version = "1"});
  for (const char* server : {"a", "b"}) registries_[server].record_report("truck", {});
  EXPECT_EQ(list_all("b", {"a"}).at(0).report.backlog_bytes, 7U);
}

TEST_F(FleetViewTest, AReportFromTheFutureHidesNoLaterOne) {
  const tls::UnixTime now = tls::read_system_clock().seconds;
  const admin::TruckStatus future{"truck", 2 * now, 2000 * now};
  registries_["a"].merge_trucks({future}, now);
  registries_["a"].record_report("truck", {.backlog_bytes = 7});
  registries_["a"].merge_trucks({future}, now);
  EXPECT_EQ(list_all("a", {}).at(0).report.backlog_bytes, 7U);
  EXPECT_LT(list_all("a", {}).at(0).last_contact_time, future.last_contact_time);
}

TEST_F(FleetViewTest, AReportFromTheFutureAtAnotherServerHidesNoLaterOne) {
  const tls::UnixTime now = tls::read_system_clock().seconds;
  registries_["a"].merge_trucks({{"truck", now + 7200, 1000 * (now + 7200)}}, now);
  registries_["b"].record_report("truck", {.backlog_bytes = 7});
  for (const auto& [server, peer] : {std::pair("a", "b"), {"b", "a"}}) {
    const admin::TruckStatus truck = list_all(server, {peer}).at(0);
    EXPECT_EQ(truck.report.backlog_bytes, 7U);
    EXPECT_LT(truck.last_contact_time, now + 3600);
  }
}

TEST_F(FleetViewTest, OrdersNumberedReportsWhateverTheServersClocksSay) {
  registries_["a"].set_clock_offset(2h);
  registries_["b"].set_clock_offset(10min);
  std::uint64_t session_number = 0;
  for (const char* server : {"b", "a", "c", "a", "b", "c"}) {
    ++session_number;
    registries_[server].record_report(
        "truck", {.backlog_bytes = session_number, .stamp = {{session_number}}});
    EXPECT_EQ(list_all("a", {"b", "c"}).at(0).report.backlog_bytes, session_number);
    EXPECT_EQ(list_all("c", {"a", "b"}).at(0).report.backlog_bytes, session_number);
  }
}

TEST_F(FleetViewTest, ReportsASilentServer) {
  registries_["b"];
  const FleetView view = make_view("a", {"b", "silent"});
  admin::ServerStatus status;
  view.collect_status([&](admin::ServerStatus result) { status = std::move(result); });
  EXPECT_EQ(status.members.at(0).summary.value().version, "a");
  EXPECT_EQ(status.members.at(1).summary.value().version, "b");
  EXPECT_FALSE(status.members.at(2).summary);
  EXPECT_EQ(status.warnings.size(), 1U);
  admin::FleetPage page;
  const auto store_page = [&](const FleetView::PageBuilder& build_page) { page = build_page(); };
  view.list_trucks({}, store_page);
  EXPECT_EQ(page.unreachable_servers, std::vector<std::string>{"silent"});
  view.list_trucks({.skipped_servers = {"silent"}}, store_page);
  EXPECT_TRUE(page.unreachable_servers.empty());
}

TEST_F(FleetViewTest, ReportsTheRetentionFailureOfAPeer) {
  registries_["b"];
  retention_failures_ = {{"a", "own failure"}, {"b", "a segment is missing"}};
  admin::ServerStatus status;
  make_view("a", {"b"}).collect_status([&](admin::ServerStatus result) {
    status = std::move(result);
  });
  ASSERT_EQ(status.warnings.size(), 2U);
  EXPECT_EQ(status.warnings.front(), R"(retention: on server "b": a segment is missing)");
}

TEST_F(FleetViewTest, SnapshotKeepsRecentTrucksAndDetectsDamage) {
  const std::string path =
      fmt::format("{}trucks-{}", testing::TempDir(), SecureRandom().draw_u64());
  const tls::UnixTime now = tls::read_system_clock().seconds;
  EXPECT_TRUE(registries_["a"].load_snapshot(path, now));
  registries_["a"].record_connection_change({.name = "truck"}, true);
  registries_["a"].record_report("truck", {.backlog_bytes = 7});
  ASSERT_TRUE(registries_["a"].save_snapshot(path));

  ASSERT_TRUE(registries_["b"].load_snapshot(path, now));
  EXPECT_EQ(list_all("b", {}).at(0).report.backlog_bytes, 7U);
  EXPECT_EQ(list_all("b", {}).at(0).connection_count, 0U);
  ASSERT_TRUE(registries_["c"].load_snapshot(path, now + TruckRegistry::kRetentionSeconds + 1000));
  EXPECT_EQ(registries_["c"].get_truck_count(), 0U);

  std::string content = read_file(path, kMebibyte).value();
  content[10] ^= 1;
  ASSERT_TRUE(write_file_atomically(path, content));
  EXPECT_FALSE(registries_["c"].load_snapshot(path, now));
  std::filesystem::remove(path);
}

}  // namespace
}  // namespace haul::server
