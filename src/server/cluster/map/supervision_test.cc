#include "server/cluster/map/supervision.h"

#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster {
namespace {

using testing::has_error;

constexpr Duration kTimeout = 10min;

class ReplacementTimerTest : public ::testing::Test {
 protected:
  ReplacementTimerTest() {
    for (int index = 0; index < 40; ++index) {
      map_.servers.push_back({.name = std::to_string(index)});
      renew_report(index);
    }
  }

  // As after an expired lease.
  void renew_report(int index) {
    reports_[std::to_string(index)] = {.is_alive = true, .alive_revision = ++last_revision_};
  }
  bool take_turn_after(Duration delay) { return timer_.take_turn(now_ += delay, map_, reports_); }

  ClusterMap map_;
  ServerReports reports_;
  std::int64_t last_revision_ = 0;
  TimePoint now_;
  ReplacementTimer timer_{kTimeout};
};

TEST_F(ReplacementTimerTest, StartsAtTheFirstTurnAndAfterAReset) {
  for (int repetition = 0; repetition < 2; ++repetition) {
    EXPECT_FALSE(take_turn_after(1h));
    EXPECT_FALSE(take_turn_after(kTimeout - 1s));
    EXPECT_TRUE(take_turn_after(1s));
    timer_.reset_timeout();
  }
}

TEST_F(ReplacementTimerTest, RestartsAfterAPartitionBetweenTwoTurns) {
  take_turn_after(0s);
  reports_.erase("0");
  for (int index = 1; index < 5; ++index) renew_report(index);
  EXPECT_FALSE(take_turn_after(1h));
  EXPECT_FALSE(take_turn_after(kTimeout - 1s));
  EXPECT_TRUE(take_turn_after(1s));
}

TEST_F(ReplacementTimerTest, RestartsAtTheTurnAfterAPartitionThatItSaw) {
  take_turn_after(0s);
  for (int index = 0; index < 5; ++index) reports_.erase(std::to_string(index));
  EXPECT_FALSE(take_turn_after(1h));
  for (int index = 1; index < 5; ++index) renew_report(index);
  EXPECT_FALSE(take_turn_after(1h));
  EXPECT_TRUE(take_turn_after(kTimeout));
}

TEST_F(ReplacementTimerTest, ContinuesWhileATenthOfTheServersIsMissingOrReturns) {
  take_turn_after(0s);
  reports_.erase("0");
  for (int index = 1; index < 4; ++index) renew_report(index);
  EXPECT_TRUE(take_turn_after(kTimeout));
}

TEST(DrainSpaceTest, CountsALargePartitionOnlyForItsReceiver) {
  ClusterMap map{.partition_count = 64};
  for (std::uint16_t port = 1; port <= 5; ++port) {
    const SocketAddress address = parse_socket_address(fmt::format("192.0.2.1:{}", port)).value();
    map.servers.push_back(
        {.name = std::to_string(port), .listen_address = address, .peer_address = address});
  }
  const Placement placement(map);
  const ReplicaSet& replicas = placement.get_partitions().front();
  const std::string drained_name = placement.find_server(replicas.servers.front())->name;
  const Placement next(drain_server(map, drained_name, false).value());
  const auto plan_with_space = [&](std::uint64_t receiver_free_bytes) {
    ServerReports reports;
    for (const ServerEntry& server : map.servers) {
      const ServerId id = compute_server_id(server.name);
      const bool is_receiver = next.get_partitions().front().is_gaining(id);
      reports[server.name].space = replicas.contains(id)
                                       ? DiskSpace{900, 1, {{0, 900}}}
                                       : DiskSpace{0, is_receiver ? receiver_free_bytes : 1};
    }
    return plan_drain(map, reports, drained_name, false);
  };
  EXPECT_TRUE(plan_with_space(1200));
  const Expected<ClusterMap> refusal = plan_with_space(700);
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().cause, ErrorCause::kNoSpace);
}

TEST(AdditionSpaceTest, ADrainedServerNeedsNoSpaceForTheCopiesThatItStillHas) {
  ClusterMap map{.partition_count = 64};
  ServerReports reports;
  for (std::uint16_t port = 1; port <= 4; ++port) {
    const SocketAddress address = parse_socket_address(fmt::format("192.0.2.1:{}", port)).value();
    map.servers.push_back(
        {.name = std::to_string(port), .listen_address = address, .peer_address = address});
    reports[std::to_string(port)] = {.is_alive = true, .space = DiskSpace{900, 700, {{0, 900}}}};
  }
  const Placement placement(map);
  const ServerEntry server =
      *placement.find_server(placement.get_partitions().front().servers.front());
  std::ranges::find(map.servers, server)->state = ServerState::kDrained;
  EXPECT_TRUE(plan_addition(map, reports, server, ""));
  reports[server.name].space = DiskSpace{100, 700, {{0, 100}}};
  const Expected<ClusterMap> refusal = plan_addition(map, reports, server, "");
  ASSERT_FALSE(refusal);
  EXPECT_EQ(refusal.error().cause, ErrorCause::kNoSpace);
}

class MapChangeTest : public ::testing::Test {
 protected:
  MapChangeTest() {
    for (std::uint16_t port = 1; port <= 5; ++port) {
      const SocketAddress address = parse_socket_address(fmt::format("192.0.2.1:{}", port)).value();
      server_ = {.name = std::to_string(port), .listen_address = address, .peer_address = address};
      map_.servers.push_back(server_);
      reports_[server_.name].is_alive = true;
    }
    map_ = plan_drain(map_, reports_, server_.name, false).value();
  }

  ClusterMap map_{.partition_count = 1024};
  ServerReports reports_;
  ServerEntry server_;  // Leaving.
};

TEST_F(MapChangeTest, ADrainedServerNeedsNoSpaceForItsCopiesOfSmallPartitions) {
  map_ = finish_handoff(map_);
  for (auto& [name, report] : reports_) report.space = DiskSpace{1000, 500};
  reports_[server_.name].space = DiskSpace{800, 700};
  EXPECT_TRUE(plan_addition(map_, reports_, server_));
  reports_[server_.name].space = DiskSpace{100, 700};
  EXPECT_TRUE(has_error(plan_addition(map_, reports_, server_), ErrorCause::kNoSpace));
}

TEST_F(MapChangeTest, AZoneChangeIsUnavailableUntilTheDrainHasEnded) {
  server_.zone = "other";
  EXPECT_TRUE(has_error(plan_addition(map_, reports_, server_), ErrorCause::kUnavailable));
  map_ = drain_server(map_, "1", false).value();
  EXPECT_TRUE(has_error(plan_addition(map_, reports_, server_), ErrorCause::kUnavailable));
  EXPECT_TRUE(plan_addition(finish_handoff(map_), reports_, server_));
}

TEST_F(MapChangeTest, OnlyTheDrainOfAMissingMemberExceedsTheLimitOfChanges) {
  reports_["1"] = {};
  while (map_.interrupted_handoffs.size() < kInterruptedHandoffSoftLimit) {
    map_ = plan_addition(map_, reports_, server_).value();
    map_ = plan_drain(map_, reports_, server_.name, false).value();
  }
  EXPECT_TRUE(has_error(plan_addition(map_, reports_, server_), ErrorCause::kUnavailable));
  EXPECT_TRUE(has_error(plan_drain(map_, reports_, "2", false), ErrorCause::kUnavailable));
  for (const bool is_lost : {false, true}) EXPECT_TRUE(plan_drain(map_, reports_, "1", is_lost));
  EXPECT_TRUE(plan_addition(map_, reports_, server_, "1"));
}

TEST_F(MapChangeTest, AServerThatIsRefusedForItsProtocolIsNotReplaced) {
  map_ = finish_handoff(map_);
  reports_.erase("1");
  ASSERT_TRUE(plan_automatic_change(map_, reports_, true));
  reports_["2"].refused_peers = {compute_server_id("removed")};
  EXPECT_TRUE(plan_automatic_change(map_, reports_, true));
  reports_["2"].refused_peers = {compute_server_id("1")};
  EXPECT_FALSE(plan_automatic_change(map_, reports_, true));
}

}  // namespace
}  // namespace haul::cluster
