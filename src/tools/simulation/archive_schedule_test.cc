// The counterexamples of models/archive.m and models/evict.m, against the production code. The
// numbers are those of journal/model-checking.md.
#include <gtest/gtest-spi.h>

#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

class ArchiveScheduleTest : public ClusterFixture {
 protected:
  ArchiveScheduleTest()
      : ClusterFixture(
            {.agents = {{}}, .shares_first_truck = true, .has_archive = true, .evicts = true}) {}

  bool wait_for_held_requests(std::size_t count) {
    return cluster_.run_until(30s, [&] { return archive_.get_held_request_count() >= count; });
  }

  SimulatedArchive& archive_ = cluster_.get_archive();
};

// C1: the object that a delayed DELETE will hit counts neither for the completion nor for eviction.
TEST_F(ArchiveScheduleTest, FileIsSentAgainWhileTheDeleteOfItsObjectIsDelayed) {
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  archive_.get_conditions().holds_deletes = true;
  cluster_.get_operator().remove_files(cluster_.get_server(first_), {make_filter(file_x_)});
  ASSERT_TRUE(wait_for_held_requests(1));
  restart_server(first_, CrashKind::kKill);
  archive_.get_conditions().holds_deletes = false;
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  archive_.release_requests();
  expect_latest(second_, file_x_);
}

// C2
TEST_F(ArchiveScheduleTest, CompletionVoidsTheChecksOfAnObjectThatWasLostSince) {
  archive_.get_conditions().holds_head_replies = true;
  ASSERT_TRUE(upload_file(file_x_) && wait_for_held_requests(3));
  archive_.get_conditions().holds_head_replies = false;
  archive_.lose_object(archive_.list_data_keys().at(0));
  ASSERT_TRUE(upload_file(file_x_));
  archive_.release_requests();
  cluster_.run_for(5s);
  expect_latest(second_, file_x_);
}

// C5
TEST_F(ArchiveScheduleTest, PutOfADeadExporterLandsAfterTheRemoval) {
  archive_.get_conditions().holds_writes = true;
  ASSERT_TRUE(upload_file(file_x_) && wait_for_held_requests(1));
  cluster_.crash_server(first_, CrashKind::kKill);
  ASSERT_EQ(remove_file(second_, file_x_), Outcome::kSucceeded);
  ASSERT_TRUE(cluster_.start_server(first_));
  cluster_.run_for(5min);
  archive_.release_requests();
  ASSERT_THAT(archive_.list_data_keys(), testing::SizeIs(1));
  EXPECT_TRUE(cluster_.run_until(60s, [&] { return archive_.list_data_keys().empty(); }));
}

// C6: the second choice of a key sees another version with that name and hash.
TEST_F(ArchiveScheduleTest, RemovalDeletesBothKeysOfOneVersion) {
  archive_.get_conditions().holds_writes = true;
  ASSERT_TRUE(upload_file(file_x_) && wait_for_held_requests(1));
  spool_file(read_content(file_x_));
  ASSERT_TRUE(wait_for_uploads());
  archive_.get_conditions().holds_writes = false;
  restart_server(first_, CrashKind::kKill);
  ASSERT_TRUE(wait_for_eviction());
  archive_.release_requests();
  ASSERT_THAT(archive_.list_data_keys(), testing::SizeIs(3));
  ASSERT_EQ(remove_file(second_, file_x_), Outcome::kSucceeded);
  EXPECT_THAT(archive_.list_data_keys(), testing::IsEmpty());
}

// C10: the rebuilt index does not know the running agent's epoch.
TEST_F(ArchiveScheduleTest, AgentLosesItsStateAfterARebuild) {
  ASSERT_TRUE(upload_file(cluster_.create_file(0, "other", 1000, 3)) && wait_for_eviction());
  cluster_.lose_all_disks();
  spool_file(read_content(file_x_));
  ASSERT_TRUE(wait_for_uploads(60s));
  get_agent().kill_process();
  get_agent().get_state_disk().wipe();
  get_agent().start_process();
  spool_file(read_content(file_y_));
  ASSERT_TRUE(wait_for_uploads());
  expect_latest_size(first_, file_y_.get_seal().size);
}

TEST_F(ArchiveScheduleTest, TruckSendsTheBytesAgainAfterTheArchiveLostOrAlteredThem) {
  for (const bool is_lost : {true, false}) {
    ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
    const std::string key = archive_.list_data_keys().at(0);
    is_lost ? archive_.lose_object(key) : archive_.alter_object(key);
    ASSERT_TRUE(upload_file(file_x_));
    expect_latest(third_, file_x_);
  }
}

TEST_F(ArchiveScheduleTest, NoServerDeniesAFileDuringTheRebuild) {
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  archive_.get_conditions().refused_key_part = ".haul/index/";
  cluster_.lose_all_disks();
  cluster_.run_for(20s);
  EXPECT_EQ(get_latest(first_), Outcome::kUnknown);
  archive_.get_conditions() = {};
}

TEST_F(ArchiveScheduleTest, BackupsOfEveryDiskDenyNoLaterFile) {
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  std::map<std::size_t, std::shared_ptr<const storage::DiskImage>> backups;
  for (const std::size_t index : {first_, second_, third_}) {
    backups[index] = cluster_.get_server(index).get_disk().take_snapshot();
  }
  ASSERT_TRUE(upload_file(file_y_) && wait_for_eviction());
  archive_.get_conditions().refusal_probability = 1;
  for (const auto& [index, backup] : backups) restore_disk(index, *backup);
  cluster_.run_for(20s);
  EXPECT_EQ(get_latest(first_), Outcome::kUnknown);
  archive_.get_conditions() = {};
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(second_, file_y_);
}

class DrainedWriterScheduleTest : public ClusterFixture {
 protected:
  DrainedWriterScheduleTest()
      : ClusterFixture({.member_count = 4, .has_archive = true, .evicts = true}) {}

  void restart_replicas(Duration clock_offset) {
    for (const std::size_t index : {first_, second_, third_}) {
      cluster_.get_server(index).set_wall_clock_offset(clock_offset);
      restart_server(index, CrashKind::kKill);
    }
    ASSERT_TRUE(wait_until_healthy());
  }
};

// No clock orders the manifests, and no backup knows the writer's stream.
TEST_F(DrainedWriterScheduleTest, BackupsFromFastClocksRestoreALaterRemoval) {
  const std::size_t drained_index = cluster_.list_servers_by_preference("truck-0")[3];
  ASSERT_TRUE(cluster_.get_map_service().drain_server(get_server_name(drained_index), false));
  restart_replicas(10min);
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  restart_replicas(0s);
  ASSERT_EQ(remove_file(drained_index, file_x_), Outcome::kSucceeded);
  cluster_.restore_all_disks(backup);
  ASSERT_TRUE(wait_until_healthy());
  EXPECT_EQ(get_latest(first_), Outcome::kNotFound);
}

class MovedPartitionScheduleTest : public ClusterFixture {
 protected:
  MovedPartitionScheduleTest()
      : ClusterFixture({.member_count = 6, .has_archive = true, .evicts = true}) {}
};

// The counterexample of models/rebuild.m without UNFILLED_READS_ALL.
TEST_F(MovedPartitionScheduleTest, BackupsFromBeforeTheHandoffsDenyNoFile) {
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  cluster_.run_for(70s);  // Every server stores the cursor.
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  for (const std::size_t index : {first_, second_, third_}) {
    ASSERT_TRUE(cluster_.get_map_service().drain_server(get_server_name(index), false));
    ASSERT_TRUE(wait_until_healthy());
    cluster_.crash_server(index, CrashKind::kWipe);
  }
  cluster_.restore_all_disks(backup);
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(cluster_.list_servers_by_preference("truck-0")[0], file_x_);
}

TEST_F(ArchiveScheduleTest, RestartsAndRollingRebootsDoNotWaitForTheArchive) {
  spool_file(read_content(file_y_));  // Only an agent with state needs no history.
  ASSERT_TRUE(wait_for_uploads());
  archive_.get_conditions().refusal_probability = 1;
  for (const std::size_t index : {first_, second_, third_}) restart_server(index, CrashKind::kKill);
  for (const std::size_t index : {first_, second_, third_}) {
    cluster_.run_for(5s);
    restart_server(index, CrashKind::kPowerLoss);
  }
  spool_file(read_content(file_x_));
  ASSERT_TRUE(wait_for_uploads());
  expect_latest_size(first_, file_x_.get_seal().size);
  archive_.get_conditions() = {};
}

// The counterexample of models/rebuild.m without UNCHECKED_REFUSES_GRANTS.
TEST_F(ArchiveScheduleTest, SendToOldHostsSupersedesTheVersionOfAnAgentOnOtherHosts) {
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  spool_file(read_content(file_y_));
  ASSERT_TRUE(wait_for_uploads() && wait_for_eviction());
  archive_.get_conditions().refusal_probability = 1;
  cluster_.restore_all_disks(backup, /*uses_old_hosts=*/true);
  EXPECT_FALSE(upload_file(file_x_));
  archive_.get_conditions() = {};
  ASSERT_TRUE(wait_for_uploads());
  expect_latest(first_, file_x_);
}

// An expected failure: journal/bugs/restored_server_loses_new_upload.md.
class RestoredAgentAndReplicasScheduleTest : public ArchiveScheduleTest {
 protected:
  void TearDown() override {}  // The audit would repeat the test's failure.
};

TEST_F(RestoredAgentAndReplicasScheduleTest, EarlierRemovalSparesTheFile) {
  spool_file(read_content(cluster_.create_file(0, "clip", 6'000'000, 4)));
  cluster_.run_for(5s);
  const auto old_state = get_agent().get_state_disk().take_snapshot();
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  for (int start_count = 0; start_count < 2; ++start_count) {
    get_agent().kill_process();
    get_agent().start_process();
    cluster_.run_for(5s);
  }
  get_agent().kill_process();
  get_agent().get_state_disk().restore_snapshot(*old_state);
  ASSERT_FALSE(get_agent().is_spool_empty());
  ASSERT_EQ(await_outcome([&](auto done) {
              cluster_.get_operator().remove_files(cluster_.get_server(first_),
                                                   {{"truck-0", "clip"}}, done);
            }),
            Outcome::kSucceeded);
  archive_.get_conditions().refusal_probability = 1;
  cluster_.restore_all_disks(backup, /*uses_old_hosts=*/true);
  get_agent().start_process();
  ASSERT_TRUE(wait_for_uploads(5min));
  archive_.get_conditions() = {};
  cluster_.run_for(3min);
  const bool is_absent = get_latest(first_) == Outcome::kNotFound;
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(is_absent), "is_absent");
}

// The counterexample of models/rebuild.m with CHECKED_SOURCE_COUNT=1.
TEST_F(ArchiveScheduleTest, TwoOldDisksRestoreAFileThatTheThirdReplicaHasMissed) {
  const SimulatedCluster::Backup backup = cluster_.back_up_all_disks();
  isolate_server(third_, true);
  ASSERT_TRUE(upload_file(file_x_) && wait_for_eviction());
  for (const std::size_t index : {first_, second_}) restore_disk(index, *backup[index]);
  isolate_server(third_, false);
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(third_, file_x_);
}

TEST_F(ArchiveScheduleTest, ServerThatDiesAfterAPowerFailureOfAllSuspendsNoOther) {
  archive_.get_conditions().refusal_probability = 1;
  for (const std::size_t index : {first_, second_, third_}) {
    restart_server(index, CrashKind::kPowerLoss);
  }
  cluster_.run_for(5s);
  cluster_.crash_server(third_, CrashKind::kKill);
  archive_.get_conditions() = {};
  cluster_.run_for(20s);
  ASSERT_TRUE(upload_file(file_x_));
  expect_latest(first_, file_x_);
  ASSERT_TRUE(cluster_.start_server(third_));
}

TEST_F(ArchiveScheduleTest, RebuildKeepsTheOrderAndTheRemovals) {
  const SeededFile& file_z = cluster_.create_file(0, "clip", 1000, 3);
  for (const SeededFile* file : {&file_x_, &file_y_, &file_x_, &file_z}) {
    ASSERT_TRUE(upload_file(*file) && wait_for_eviction());
  }
  ASSERT_EQ(remove_file(first_, file_z), Outcome::kSucceeded);
  cluster_.lose_all_disks();
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(first_, file_x_);
  ASSERT_TRUE(upload_file(file_y_));
  expect_latest(second_, file_y_);
}

}  // namespace
}  // namespace haul::simulation
