// Replicas whose disks another program has filled.
#include <gtest/gtest.h>

#include "server/cluster/testing/test_cluster.h"

namespace haul::cluster::testing {
namespace {

using storage::Attempt;

class FullClusterTest : public ::testing::Test {
 protected:
  FullClusterTest() {
    EXPECT_TRUE(cluster_.upload_file(0, file_).is_completed);
    cluster_.run_for(20s);
  }

  Expected<storage::UploadRecord> grant_ordinal(std::size_t index, const std::string& name) {
    return cluster_.merge_state(index, storage::make_reservation_key(file_.key.truck, name),
                                {.reserved_ordinal = cluster_.take_ordinal()});
  }
  // Also uses the part of the reserve that uploads may use.
  void fill_disk(std::size_t index) {
    storage::SimulatedDisk& disk = cluster_.get_disk(index);
    disk.get_conditions().capacity_bytes = disk.get_used_bytes();
    for (int count = 0; count < 1000; ++count) grant_ordinal(index, "refused");
    ASSERT_TRUE(has_error(grant_ordinal(index, "refused"), ErrorCause::kNoSpace));
  }

  TestCluster cluster_{{.store = {.journal_bytes = 16 * kMebibyte, .reserve_bytes = kMebibyte}}};
  const TestFile file_ = make_test_file("video", 8'000'000);
};

TEST_F(FullClusterTest, FullReplicaCatchesUpAfterARestart) {
  fill_disk(2);
  ASSERT_TRUE(grant_ordinal(0, "missed"));
  cluster_.run_for(60s);
  cluster_.cut_power(2);
  cluster_.start_server(2);
  ASSERT_TRUE(cluster_.wait_for_catch_up(2));
  cluster_.cut_power(0);
  EXPECT_TRUE(is_content(cluster_.read_file(2, file_), file_));
  EXPECT_TRUE(cluster_.remove_file(2, file_));
}

TEST_F(FullClusterTest, FullReplicaStaysStaleUntilATombstoneOnALaterPageFreesSpace) {
  fill_disk(2);
  cluster_.cut_power(2);
  for (std::size_t number = 0; number < 2 * storage::kMaxPageSize + 3000; ++number) {
    const VersionKey key =
        storage::make_reservation_key(file_.key.truck, fmt::format("log-{}", number));
    const UploadState state{.reserved_ordinal = cluster_.take_ordinal()};
    for (const std::size_t index : {0, 1}) {
      cluster_.get_store(index).merge_state(key, state, [](const auto&) {});
    }
  }
  cluster_.run_for(5s);
  cluster_.start_server(2);
  EXPECT_FALSE(cluster_.wait_for_catch_up(2, 2s));
  cluster_.cut_power(2);
  ASSERT_TRUE(cluster_.remove_file(0, file_));
  cluster_.start_server(2);
  EXPECT_TRUE(cluster_.wait_for_catch_up(2));
  EXPECT_TRUE(cluster_.find_record(2, file_).copy.is_absent());
}

TEST_F(FullClusterTest, ASavedFileOpensAtItsEndOnceItsOnlyHolderHasSpace) {
  const TestFile file = make_test_file("clip", 20'000);
  cluster_.isolate_servers({1});
  ASSERT_TRUE(cluster_.upload_file(0, file).is_completed);
  cluster_.cut_power(0);
  fill_disk(2);
  cluster_.isolate_servers({});
  cluster_.set_filter([](std::size_t, std::size_t, const PeerMessage& message) {
    return !std::holds_alternative<ReadRequest>(message.body);
  });
  const WriterLog& log = cluster_.get_log(cluster_.open_writer(1, file));
  cluster_.run_for(2s);
  EXPECT_FALSE(log.opened);
  cluster_.set_filter(nullptr);
  cluster_.get_disk(2).get_conditions().capacity_bytes += 100 * kMebibyte;
  ASSERT_TRUE(cluster_.run_until([&] { return log.opened || log.failure; }));
  ASSERT_TRUE(log.opened) << log.failure->error.message;
  EXPECT_EQ(log.opened->committed_offset, file.seal.size);
}

TEST_F(FullClusterTest, FencesAndTombstonesWithoutACopyLeaveTheReserveForARemoval) {
  fill_disk(2);
  const Attempt attempt{cluster_.take_ordinal()};
  const UploadState fence{.latest_attempt = attempt, .fenced_attempt = attempt};
  const auto make_key = [](int number) { return make_test_file(std::to_string(number), 1).key; };
  EXPECT_TRUE(cluster_.merge_state(2, make_key(0), fence));
  EXPECT_TRUE(cluster_.merge_state(2, make_key(0), fence.make_tombstone(false)));
  for (int number = 1; number < 200; ++number) {
    cluster_.merge_state(2, make_key(number), fence);
    cluster_.merge_state(2, make_key(number), fence.make_tombstone(false));
  }
  ASSERT_TRUE(cluster_.remove_file(0, file_));
  cluster_.run_for(3s);
  EXPECT_TRUE(cluster_.find_record(2, file_).copy.is_absent());
  EXPECT_TRUE(grant_ordinal(2, "accepted"));
}

TEST_F(FullClusterTest, EventsExportsAndProcessedMarksLeaveTheReserveForARemoval) {
  std::vector<TestFile> files;
  for (int number = 0; number < 150; ++number) {
    files.push_back(make_test_file(std::to_string(number), 10));
    ASSERT_TRUE(cluster_.upload_file(0, files.back()).is_completed);
  }
  cluster_.run_for(20s);
  fill_disk(2);
  for (const TestFile& file : files) {
    UploadState state = cluster_.find_record(2, file).state;
    state.completions.at(0).is_notified = true;
    cluster_.merge_state(2, file.key, state);
  }
  std::size_t export_count = 0;
  for (const TestFile& file : files) {
    UploadState state = cluster_.find_record(2, file).state;
    state.exports.push_back({.key = file.key.name, .is_copy = true, .size = 10});
    export_count += cluster_.merge_state(2, file.key, state) ? 1 : 0;
    ASSERT_TRUE(cluster_.wait_for_result<void>([&](auto callback) {
      cluster_.get_store(2).mark_processed(cluster_.find_record(2, file), callback);
    }));
  }
  EXPECT_GT(export_count, 20U);
  EXPECT_LT(export_count, files.size());
  ASSERT_TRUE(cluster_.remove_file(0, file_));
  cluster_.run_for(3s);
  EXPECT_TRUE(cluster_.find_record(2, file_).copy.is_absent());
}

TEST_F(FullClusterTest, CursorsAndScrubPositionsLeaveTheReserveForARemoval) {
  for (std::size_t index = 0; index < 3; ++index) {
    storage::SimulatedDisk& disk = cluster_.get_disk(index);
    disk.get_conditions().capacity_bytes = disk.get_used_bytes();
  }
  fill_disk(2);
  cluster_.run_for(1min);
  const std::uint64_t sequence = cluster_.get_store(2).get_change_sequence();
  cluster_.run_for(45min);
  EXPECT_EQ(cluster_.get_store(2).get_change_sequence(), sequence);
  EXPECT_TRUE(cluster_.remove_file(0, file_));
}

}  // namespace
}  // namespace haul::cluster::testing
