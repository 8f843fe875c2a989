// The operations that the replication layer uses.
#include <gtest/gtest.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

class ReplicaTest : public ::testing::Test, public StoreHarness {
 protected:
  ReplicaTest() : StoreHarness(1, {.journal_bytes = 64 * kKibibyte}) {}

  const WriterLog& write_prefix(const TestFile& file, std::uint64_t generation,
                                std::uint64_t size) {
    const WriterId writer_id = open_replica_writer(file.identity, generation);
    append_range(writer_id, file, 0, size);
    run_for(1s);
    return get_log(writer_id);
  }

  TestFile file_ = make_test_file("file", 5000);
};

TEST(MergeStatesTest, IsCommutativeAssociativeAndIdempotent) {
  SeededRandom random(1);
  const auto draw_state = [&] {
    UploadState state{random.draw_below(3), random.draw_below(3), random.draw_below(3),
                      random.draw_below(3), random.draw_below(3)};
    if (random.draw_bool(0.5)) state.export_record = {random.draw_below(3), "key"};
    return merge_states(state, {});
  };
  for (int round = 0; round < 2000; ++round) {
    const UploadState first = draw_state();
    const UploadState second = draw_state();
    const UploadState third = draw_state();
    ASSERT_EQ(merge_states(first, first), first);
    ASSERT_EQ(merge_states(first, second), merge_states(second, first));
    ASSERT_EQ(merge_states(merge_states(first, second), third),
              merge_states(first, merge_states(second, third)));
  }
}

TEST_F(ReplicaTest, VerifiesWithoutTakingACompletionSequence) {
  EXPECT_TRUE(write_prefix(file_, 3, 5000).is_completed);
  const UploadRecord record = find_record(file_.identity);
  EXPECT_TRUE(record.is_verified);
  EXPECT_EQ(record.state, (UploadState{.generation = 3, .known_size = 5000}));
  merge_state(file_.identity, {.generation = 3, .completion_sequence = 40});
  restart_after_power_loss();
  EXPECT_EQ(get_store().get_highest_completion_sequence(), 40U);
}

TEST_F(ReplicaTest, ReplacesAnOlderGenerationAndRefusesIt) {
  const WriterLog& older = write_prefix(file_, 1, 3000);
  EXPECT_EQ(write_prefix(file_, 2, 1000).committed_offset, 1000U);
  EXPECT_TRUE(older.failure.value_or(FailedReply()).should_reopen);
  EXPECT_FALSE(write_prefix(file_, 1, 5000).opened);
  merge_state(file_.identity, {.ended_generation = 1});
  EXPECT_TRUE(is_prefix(read_file(file_), file_, 1000));
}

TEST_F(ReplicaTest, LeavesTheGenerationToTheCallerOnAHashMismatch) {
  EXPECT_TRUE(write_prefix({file_.identity, make_test_file("", 5000, 2).content}, 1, 5000).failure);
  EXPECT_TRUE(find_record(file_.identity).has_hash_mismatch);
  EXPECT_TRUE(write_prefix(file_, 1, 5000).is_completed);
  EXPECT_FALSE(find_record(file_.identity).has_hash_mismatch);
}

TEST_F(ReplicaTest, CommitsAppendedBytesBeforeAMerge) {
  append_range(open_replica_writer(file_.identity, 1), file_, 0, 2000);
  EXPECT_EQ(merge_state(file_.identity, {.generation = 1})->stored_size, 2000U);
}

TEST_F(ReplicaTest, ScansOnlyWhatChanged) {
  for (int index = 0; index < 300; ++index) upload_file(make_test_file(std::to_string(index), 1));
  const std::uint64_t cursor = get_store().get_change_sequence();
  merge_state(make_test_file("1", 1).identity, {.generation = 1});
  for (int index = 0; index < 300; index += 10) {
    merge_state(make_test_file(std::to_string(index), 1).identity, {.ended_generation = 1});
  }
  restart_after_power_loss();
  const std::vector<UploadRecord> changed = scan_records({.changed_after = cursor, .limit = 7});
  EXPECT_EQ(changed.size(), 30U);
  for (const UploadRecord& record : changed) EXPECT_FALSE(record.state.is_live());
  EXPECT_EQ(scan_records({.limit = 7}).size(), 300U);
}

TEST_F(ReplicaTest, ErasesARecordWithoutATombstone) {
  write_prefix(file_, 1, 5000);
  wait_for_result<void>([&](auto done) { get_store().erase_record(file_.identity, done); });
  restart_after_power_loss();
  EXPECT_TRUE(scan_records({}).empty());
  EXPECT_EQ(get_store().get_statistics().stored_bytes, 0U);
}

TEST_F(ReplicaTest, KeepsMetadataAndTheStoreIdUntilTheDiskIsWiped) {
  const std::uint64_t store_id = get_store().get_store_id();
  wait_for_result<void>([&](auto done) { get_store().put_metadata("key", {1, 2}, done); });
  restart_after_power_loss();
  EXPECT_EQ(get_store().get_metadata("key"), (Buffer{1, 2}));
  EXPECT_EQ(get_store().get_store_id(), store_id);
  close_store();
  get_disk().wipe();
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(get_store().get_metadata("key").empty());
  EXPECT_NE(get_store().get_store_id(), store_id);
}

}  // namespace
}  // namespace haul::storage::testing
