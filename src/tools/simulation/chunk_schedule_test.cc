// Commits through chunks in the archive, under scripted faults.
#include "server/catalog/archive_report.h"
#include "server/exporter/core/location.h"
#include "tools/simulation/testing/cluster_fixture.h"

namespace haul::simulation {
namespace {

using cluster::ReplicationCause;

// At 2 Mbit/s, file_ takes 8 s and a chunk 1 s.
class ChunkScheduleTest : public ClusterFixture {
 protected:
  ChunkScheduleTest()
      : ClusterFixture({.has_archive = true,
                        .evicts = true,
                        .chunk_limits = {{.min_file_size = 100'000,
                                          .chunk_size = 250'000,
                                          .max_staged_size = 750'000,
                                          .fallback_delay = 2s}}}) {}

  void SetUp() override {
    ClusterFixture::SetUp();
    cluster_.run_for(2s);
  }

  cluster::NodeCounters get_counters(std::size_t index) {
    return cluster_.get_node(index)->get_status().counters;
  }
  std::uint64_t count_replicated_bytes(ReplicationCause cause) {
    std::uint64_t count = 0;
    for (const std::size_t index : {first_, second_, third_})
      count += get_counters(index).replicated_byte_counts[static_cast<std::size_t>(cause)];
    return count;
  }
  std::uint64_t count_written_bytes(std::size_t index) {
    return cluster_.get_server(index).get_store()->get_statistics().committed_byte_count;
  }
  std::uint64_t get_committed_offset() {
    const auto& versions = cluster_.get_durability_checker().get_reported_versions();
    const auto version = versions.find(file_.get_key());
    return version == versions.end() ? 0 : version->second.offset;
  }
  void upload_until(std::uint64_t committed_offset) {
    cluster_.get_truck(0).enqueue_file(file_);
    ASSERT_TRUE(
        cluster_.run_until(20s, [&] { return get_committed_offset() >= committed_offset; }));
  }
  std::vector<std::string> list_chunk_keys() {
    std::vector<std::string> keys;
    for (const ArchivedObject* chunk : cluster_.get_archive().get_chunks()) {
      if (chunk->is_present()) keys.push_back(chunk->key);
    }
    return keys;
  }
  bool wait_for_chunk_deletion(Duration timeout = 10s) {
    return cluster_.run_until(timeout, [&] { return list_chunk_keys().empty(); });
  }

  // As `haul archive verify`, which also ends a move.
  catalog::RoundState verify_archive() {
    const auto get_register = [&] { return cluster_.get_node(next_)->get_archive_register(); };
    const catalog::ArchiveReport report{
        get_register(), exporter::hash_location(cluster_.get_server(next_).get_config().exporter)};
    const catalog::ArchiveRegister started =
        catalog::plan_verification({{"server", report}}, /*accepts_loss=*/false).value();
    cluster_.get_server(next_).post_action(
        [started](cluster::Node& node) { node.merge_archive_register(started); });
    cluster_.run_until(10min, [&] {
      return get_register().has_same_round(started) && !get_register().is_round_running();
    });
    return get_register().round.state;
  }

  // The truck stays with the first server of its list, since that is a replica.
  const std::size_t entry_ = 0;
  const std::size_t next_ = first_ != entry_ ? first_ : second_;
  const std::size_t other_ = first_ + second_ + third_ - entry_ - next_;
  const SeededFile& file_ = cluster_.create_file(0, "clip", 2'000'000, 3);
};

TEST_F(ChunkScheduleTest, OneDiskStoresTheFileAndItsChunksEndWithTheExport) {
  ASSERT_TRUE(upload_file(file_));
  EXPECT_GE(cluster_.get_archive().get_chunks().size(), 6U);
  EXPECT_TRUE(wait_for_chunk_deletion());
  cluster_.run_for(3min);
  EXPECT_EQ(get_counters(entry_).chunked_byte_count, 2'000'000U);
  EXPECT_EQ(count_written_bytes(next_) + count_written_bytes(other_), 0U);
  expect_latest(other_, file_);
}

TEST_F(ChunkScheduleTest, SmallAndUrgentFilesReplicate) {
  ASSERT_TRUE(upload_file(cluster_.create_file(0, "small", 50'000, 4)));
  cluster_.get_truck(0).enqueue_file(file_, /*priority=*/1);
  ASSERT_TRUE(wait_for_uploads());
  EXPECT_EQ(count_replicated_bytes(ReplicationCause::kSize), 50'000U);
  EXPECT_EQ(count_replicated_bytes(ReplicationCause::kUrgent), 2'000'000U);
  EXPECT_THAT(cluster_.get_archive().get_chunks(), testing::IsEmpty());
}

TEST_F(ChunkScheduleTest, QueryShowsNoStagedByteAndCopiesNone) {
  upload_until(250'000);
  const std::uint64_t committed_offset = get_committed_offset();
  cluster_.run_for(500ms);
  ASSERT_GT(count_written_bytes(entry_), committed_offset);
  ASSERT_EQ(await_outcome([&](auto done) {
              cluster_.get_operator().get_file(cluster_.get_server(next_),
                                               {{"truck-0", "clip"}, /*allow_partial=*/true}, done);
            }),
            Outcome::kSucceeded);
  EXPECT_EQ(cluster_.get_world().get_history().gets.back().returned_size, committed_offset);
  EXPECT_EQ(count_written_bytes(next_) + count_written_bytes(other_), 0U);
}

TEST_F(ChunkScheduleTest, TruckContinuesWhileTheNextServerRestoresTheChunksOfAWipedOne) {
  upload_until(1'000'000);
  const std::uint64_t committed_offset = get_committed_offset();
  cluster_.get_archive().get_conditions().max_delay = 400ms;
  cluster_.crash_server(entry_, CrashKind::kWipe);
  const upload::Client& client = *cluster_.get_truck(0).get_client();
  ASSERT_TRUE(cluster_.run_until(10s, [&] { return count_written_bytes(next_) > 0; }));
  EXPECT_GT(client.get_status().sent_bytes, committed_offset);
  ASSERT_TRUE(wait_for_uploads());
  EXPECT_EQ(get_counters(next_).chunked_byte_count, 2'000'000U - committed_offset);
  EXPECT_EQ(count_written_bytes(other_), 0U);
  ASSERT_TRUE(cluster_.start_server(entry_));
}

TEST_F(ChunkScheduleTest, NextServerResumesAfterTheStagedBytesOfOneThatIsStillRunning) {
  upload_until(500'000);
  cluster_.run_for(600ms);
  cluster_.set_reachable_by_trucks(entry_, false);
  ASSERT_TRUE(wait_for_uploads());
  cluster_.set_reachable_by_trucks(entry_, true);
  EXPECT_EQ(get_counters(next_).chunked_byte_count + get_counters(other_).chunked_byte_count,
            2'000'000U - count_written_bytes(entry_));
  EXPECT_EQ(count_replicated_bytes(ReplicationCause::kResumed), 0U);
}

TEST_F(ChunkScheduleTest, ReplicasExportTheChunksOfAServerThatWasWipedAfterTheCompletion) {
  cluster_.get_archive().get_conditions().refused_key_part = "truck-0/";
  ASSERT_TRUE(upload_file(file_));
  restart_server(entry_, CrashKind::kWipe);
  cluster_.get_archive().get_conditions() = {};
  ASSERT_TRUE(wait_until_healthy());
  expect_latest(entry_, file_);
  EXPECT_TRUE(wait_for_chunk_deletion(90s));
  expect_latest(next_, file_);
}

// The audit compares the second attempt's offsets with the first one's.
TEST_F(ChunkScheduleTest, NewAttemptOpensAtTheChunksBesideAFullDisk) {
  cluster_.get_archive().get_conditions().refused_key_part = "truck-0/";
  storage::SimulatedDisk& disk = cluster_.get_server(other_).get_disk();
  disk.get_conditions().capacity_bytes = disk.get_used_bytes();
  ASSERT_TRUE(upload_file(file_));
  cluster_.crash_server(entry_, CrashKind::kKill);
  cluster_.get_truck(0).kill_process();
  cluster_.get_truck(0).start_process();
  cluster_.get_truck(0).enqueue_file(file_);
  cluster_.run_for(4s);
  disk.get_conditions() = {};
  cluster_.get_archive().get_conditions() = {};
  ASSERT_TRUE(cluster_.start_server(entry_));
}

TEST_F(ChunkScheduleTest, UploadContinuesByReplicationWhileTheArchiveIsDown) {
  const TimePoint start_time = cluster_.get_world().get_time();
  upload_until(500'000);
  cluster_.get_archive().get_conditions().refusal_probability = 1;
  ASSERT_TRUE(wait_for_uploads());
  EXPECT_LT(cluster_.get_world().get_time() - start_time, 10s);
  EXPECT_EQ(count_replicated_bytes(ReplicationCause::kArchive), 2'000'000U);
  // The next file does not wait for the archive, and a later one tries it again.
  ASSERT_TRUE(upload_file(file_x_));
  cluster_.get_archive().get_conditions() = {};
  EXPECT_TRUE(wait_for_chunk_deletion(2min));
  cluster_.run_for(3min);
  const std::size_t chunk_count = cluster_.get_archive().get_chunks().size();
  ASSERT_TRUE(upload_file(file_y_));
  EXPECT_GT(cluster_.get_archive().get_chunks().size(), chunk_count);
}

TEST_F(ChunkScheduleTest, TruckSendsTheFileAgainWithoutItsServerAndTheArchive) {
  upload_until(500'000);
  cluster_.get_archive().get_conditions().refusal_probability = 1;
  cluster_.crash_server(entry_, CrashKind::kWipe);
  EXPECT_TRUE(wait_for_uploads(50s));
  cluster_.get_archive().get_conditions() = {};
  ASSERT_TRUE(cluster_.start_server(entry_));
}

TEST_F(ChunkScheduleTest, CompletionNoticesALostChunk) {
  upload_until(500'000);
  cluster_.get_archive().lose_object(list_chunk_keys().front());
  ASSERT_TRUE(wait_for_uploads());
  EXPECT_EQ(count_replicated_bytes(ReplicationCause::kArchive), 2'000'000U);
}

TEST_F(ChunkScheduleTest, VerificationWaitsUntilTheReplicasHaveTheBytesOfAMissingChunk) {
  upload_until(500'000);
  cluster_.cancel_uploads(0);
  EXPECT_EQ(verify_archive(), catalog::RoundState::kPassed);
  ASSERT_EQ(count_written_bytes(next_), 0U);
  cluster_.get_archive().lose_object(list_chunk_keys().front());
  EXPECT_EQ(verify_archive(), catalog::RoundState::kPassed);
  EXPECT_GE(count_written_bytes(next_), 500'000U);
  cluster_.get_truck(0).start_process();
}

TEST_F(ChunkScheduleTest, VerificationReportsAMissingChunkOfAWipedServer) {
  upload_until(500'000);
  cluster_.cancel_uploads(0);
  cluster_.get_archive().lose_object(list_chunk_keys().front());
  restart_server(entry_, CrashKind::kWipe);
  cluster_.run_for(10s);
  EXPECT_EQ(verify_archive(), catalog::RoundState::kFailed);
  cluster_.get_truck(0).start_process();
  EXPECT_TRUE(upload_file(file_));
}

TEST_F(ChunkScheduleTest, RemovalDeletesTheChunksBeforeItSucceeds) {
  upload_until(500'000);
  cluster_.cancel_uploads(0);
  cluster_.run_for(1s);
  ASSERT_THAT(list_chunk_keys(), testing::Not(testing::IsEmpty()));
  ASSERT_EQ(remove_file(other_, file_), Outcome::kSucceeded);
  EXPECT_THAT(list_chunk_keys(), testing::IsEmpty());
  cluster_.get_truck(0).start_process();
}

TEST_F(ChunkScheduleTest, ReplicasCopyAnAbandonedPrefixAndItsExportEndsTheChunks) {
  upload_until(500'000);
  cluster_.cancel_uploads(0);
  EXPECT_TRUE(cluster_.run_until(3min, [&] {
    return std::min(count_written_bytes(next_), count_written_bytes(other_)) >=
           count_written_bytes(entry_);
  }));
  EXPECT_TRUE(wait_for_chunk_deletion(75min));
  cluster_.get_truck(0).start_process();
}

TEST_F(ChunkScheduleTest, ScrubRecordsTheChunksThatALossOfEveryDiskHasLeft) {
  ASSERT_TRUE(upload_file(file_x_));
  audit_cluster(cluster_);
  ASSERT_TRUE(wait_for_export(cluster_));
  upload_until(500'000);
  cluster_.cancel_uploads(0);
  cluster_.lose_all_disks();
  cluster_.get_truck(0).start_process();
  cluster_.run_for(1min);
  ASSERT_THAT(list_chunk_keys(), testing::Not(testing::IsEmpty()));
  ASSERT_EQ(await_outcome([&](auto done) {
              cluster_.get_operator().remove_files(
                  cluster_.get_server(next_),
                  {{"truck-0", "clip", std::nullopt, file_.get_key().upload_id}}, done);
            }),
            Outcome::kSucceeded);
  EXPECT_THAT(list_chunk_keys(), testing::IsEmpty());
}

}  // namespace
}  // namespace haul::simulation
