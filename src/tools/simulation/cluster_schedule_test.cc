// Scripted schedules that break simpler replication protocols (P7).
#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

using ClusterScheduleTest = ClusterFixture;

TEST_F(ClusterScheduleTest, TwoReplicasCommitAndOneIsWipedWhileTheThirdLags) {
  isolate_server(third_, true);
  ASSERT_TRUE(upload_file(file_x_));

  // The only copy is now out of reach of a majority that has never heard of the file.
  isolate_server(second_, true);
  restart_server(first_, CrashKind::kWipe);
  set_links_between(first_, third_, LinkState::kUp);
  cluster_.run_for(3s);
  EXPECT_EQ(get_latest(first_), Outcome::kUnknown);
  EXPECT_EQ(get_latest(third_), Outcome::kUnknown);

  isolate_server(second_, false);
  isolate_server(third_, false);
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(first_, file_x_);
}

// The entry point is third_, whose own disk is blocked.
TEST_F(ClusterScheduleTest, ReplicaAcknowledgesAndIsWipedBeforeTheSecondSync) {
  const auto get_conditions = [&](std::size_t index) -> storage::DiskConditions& {
    return cluster_.get_server(index).get_disk().get_conditions();
  };
  const auto get_stored_bytes = [&](std::size_t index) {
    return cluster_.get_server(index).get_store()->get_statistics().stored_bytes;
  };
  cluster_.set_reachable_by_trucks(first_, false);
  cluster_.set_reachable_by_trucks(second_, false);
  cluster_.get_truck(0).enqueue_file(file_x_);
  ASSERT_TRUE(cluster_.run_until(30s, [&] { return get_stored_bytes(first_) > 0; }));
  get_conditions(first_).is_blocked = get_conditions(third_).is_blocked = true;
  ASSERT_TRUE(cluster_.run_until(30s, [&] { return get_stored_bytes(second_) >= 400'000; }));
  cluster_.run_for(100ms);

  // Only first_ learns of the restart, so third_ keeps the acknowledgment of the wiped disk. The
  // check of each commit requires two synced copies throughout.
  set_links_between(second_, third_, LinkState::kDropping);
  restart_server(second_, CrashKind::kWipe);
  cluster_.set_damaged_server(std::nullopt);
  cluster_.run_for(500ms);
  get_conditions(second_).is_blocked = true;
  get_conditions(first_) = {};
  cluster_.run_for(2s);
  EXPECT_FALSE(cluster_.are_trucks_idle());

  for (const std::size_t index : {first_, second_, third_}) {
    get_conditions(index) = {};
    isolate_server(index, false);
  }
  ASSERT_TRUE(wait_for_uploads());
}

TEST_F(ClusterScheduleTest, ContentXThenYThenXWhileEachReplicaMissesOneCompletion) {
  for (const auto& [absent_server, file] :
       {std::pair(third_, &file_x_), std::pair(second_, &file_y_), std::pair(first_, &file_x_)}) {
    isolate_server(absent_server, true);
    ASSERT_TRUE(upload_file(*file));
    isolate_server(absent_server, false);
  }
  isolate_server(second_, true);
  expect_latest(first_, file_x_);
  isolate_server(second_, false);
  ASSERT_EQ(remove_file(second_, file_x_), Outcome::kSucceeded);
  expect_latest(third_, file_y_);
}

TEST_F(ClusterScheduleTest, RemovedFileIsSentAgainWhileRepairRuns) {
  ASSERT_TRUE(upload_file(file_x_));
  restart_server(third_, CrashKind::kWipe);
  cluster_.get_server(third_).get_disk().get_conditions().sync_latency = 400ms;
  ASSERT_TRUE(cluster_.run_until(
      30s, [&] { return cluster_.get_node(third_)->get_status().pending_repair_count > 0; }));

  // The repair's requests, and their answers, wait until the file was removed and sent again.
  cluster_.set_peer_links(third_, LinkState::kHolding);
  ASSERT_EQ(remove_file(first_, file_x_), Outcome::kSucceeded);
  EXPECT_EQ(get_latest(second_), Outcome::kNotFound);
  cluster_.get_truck(0).enqueue_file(file_x_);
  cluster_.run_for(700ms);
  cluster_.set_peer_links(third_, LinkState::kUp);
  ASSERT_TRUE(wait_for_uploads());

  cluster_.get_server(third_).get_disk().get_conditions() = {};
  ASSERT_TRUE(wait_until_healthy());
  isolate_server(first_, true);
  expect_latest(third_, file_x_);
  isolate_server(first_, false);
}

TEST_F(ClusterScheduleTest, RemovedFileStaysRemovedWhenAnOldDiskReturns) {
  ASSERT_TRUE(upload_file(file_x_));
  cluster_.run_for(2s);
  const auto old_disk = cluster_.get_server(first_).get_disk().take_snapshot();
  ASSERT_EQ(remove_file(first_, file_x_), Outcome::kSucceeded);
  restore_disk(first_, *old_disk);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_latest(first_), Outcome::kNotFound);
}

TEST_F(ClusterScheduleTest, OneSyncedCopyIsNeverCommitted) {
  cluster_.get_server(second_).get_disk().get_conditions().is_blocked = true;
  cluster_.get_server(third_).get_disk().get_conditions().is_blocked = true;
  cluster_.get_truck(0).enqueue_file(file_x_);
  EXPECT_FALSE(wait_for_uploads(10s));
  restart_server(first_, CrashKind::kWipe);
  for (const std::size_t index : {second_, third_}) {
    cluster_.get_server(index).get_disk().get_conditions() = {};
    restart_server(index, CrashKind::kPowerLoss);
  }
}

// The fourth server becomes a replica when first_ is drained.
class HandoffScheduleTest : public ClusterFixture {
 protected:
  HandoffScheduleTest() : ClusterFixture({.member_count = 4}) {}

  const std::size_t fourth_ = (0 + 1 + 2 + 3) - first_ - second_ - third_;
};

TEST_F(HandoffScheduleTest, ServerCutOffFromEtcdWritesUnderTheOldMap) {
  for (const std::size_t index : {second_, third_, fourth_}) {
    cluster_.set_reachable_by_trucks(index, false);
  }
  cluster_.set_map_service_reachable(first_, false);
  cluster_.get_truck(0).enqueue_file(file_x_);
  cluster_.run_for(4s / 5);

  // first_ hears nothing, and its writes under the old map reach the others after the handoff
  // began.
  cluster_.set_peer_links(first_, LinkState::kHolding);
  ASSERT_TRUE(cluster_.get_map_service().drain_server(get_server_name(first_), false));
  cluster_.run_for(4s);
  ASSERT_LT(cluster_.get_node(first_)->get_status().map_version,
            cluster_.get_node(second_)->get_status().map_version);
  cluster_.set_peer_links(first_, LinkState::kUp);
  ASSERT_TRUE(wait_for_uploads());

  // The new replicas alone must have what was committed.
  cluster_.crash_server(first_, CrashKind::kWipe);
  for (const std::size_t index : {second_, third_, fourth_}) {
    cluster_.set_reachable_by_trucks(index, true);
  }
  cluster_.get_map_service().drain_server(get_server_name(first_), true);
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(fourth_, file_x_);
}

TEST_F(HandoffScheduleTest, OldReplicaKeepsItsCopyUntilTheNewOnesHaveTheirs) {
  isolate_server(third_, true);
  ASSERT_TRUE(upload_file(file_x_));
  isolate_server(fourth_, true);
  ASSERT_TRUE(cluster_.get_map_service().drain_server(get_server_name(first_), false));
  cluster_.run_for(20s);

  restart_server(second_, CrashKind::kWipe);
  isolate_server(third_, false);
  isolate_server(fourth_, false);
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(fourth_, file_x_);
}

class ReplacementScheduleTest : public ClusterFixture {
 protected:
  ReplacementScheduleTest() : ClusterFixture({.member_count = 5, .replacement_timeout = 8s}) {}

  void flap_server(Duration outage) {
    for (int count = 0; count < 5; ++count) {
      isolate_server(first_, true);
      cluster_.run_for(outage);
      isolate_server(first_, false);
      cluster_.run_for(3s);
    }
  }
};

TEST_F(ReplacementScheduleTest, FlappingServerCausesOneHandoffAtMost) {
  ASSERT_TRUE(upload_file(file_x_));
  const cluster::ClusterMap& map = cluster_.get_map_service().get_map();
  flap_server(7s);
  EXPECT_EQ(map.epoch, 1U);
  flap_server(15s);
  EXPECT_EQ(map.epoch, 2U);
  EXPECT_EQ(map.find_server(get_server_name(first_))->state, cluster::ServerState::kDrained);
}

}  // namespace
}  // namespace haul::simulation
