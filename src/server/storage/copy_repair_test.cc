// Damage to a copy, and its repair by appends.
#include <gmock/gmock.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

constexpr std::uint64_t kExtentSize = 100 * kDiskBlockSize;

class CopyRepairTest : public ::testing::Test, public StoreHarness {
 protected:
  CopyRepairTest() : StoreHarness(1, {.scrub_bytes_per_second = 0, .segment_writer_count = 1}) {}

  void upload_extents(std::uint64_t count) {
    for (std::uint64_t index = 1; index <= count; ++index)
      upload_prefix(file_, index * kExtentSize);
    run_for(1s);
  }
  void damage_extent(std::uint64_t index) {
    const auto segment = get_disk().get_file_system().open_file("data-0000000001").value();
    ASSERT_TRUE(segment->punch_hole(index * kExtentSize, kDiskBlockSize) && segment->sync());
  }
  // Returns the intact size afterwards.
  std::uint64_t send_range(WriterId writer_id, std::uint64_t begin, std::uint64_t end) {
    append_range(writer_id, file_, begin, end);
    return merge_state(file_.key, {})->copy.get_intact_size();
  }
  Copy check_copy() {
    return wait_for_result<UploadRecord>(
               [&](auto done) { get_store().check_copy(file_.key, done); })
        ->copy;
  }

  TestFile file_ = make_test_file("file", 6 * kExtentSize);
};

TEST_F(CopyRepairTest, RepairsManySmallCopiesAtOnce) {
  constexpr int kFileCount = 64;
  constexpr Duration kSyncLatency = 20ms;
  std::vector<TestFile> files;
  for (int index = 0; index < kFileCount; ++index) {
    upload_file(files.emplace_back(make_test_file(std::to_string(index), kDiskBlockSize)));
  }
  run_for(1s);
  const auto segment = get_disk().get_file_system().open_file("data-0000000001").value();
  ASSERT_TRUE(segment->punch_hole(0, segment->get_size().value()) && segment->sync());
  for (const TestFile& file : files) ASSERT_FALSE(read_file(file));
  run_for(100ms);
  ASSERT_EQ(get_store().get_statistics().damaged_upload_count, kFileCount);

  std::vector<WriterId> writer_ids;
  writer_ids.reserve(kFileCount);
  for (const TestFile& file : files) writer_ids.push_back(open_writer(file));
  get_disk().get_conditions().sync_latency = kSyncLatency;
  const TimePoint start_time = get_time();
  for (int index = 0; index < kFileCount; ++index) {
    append_range(writer_ids[index], files[index], 0, kDiskBlockSize);
  }
  ASSERT_TRUE(run_until([&] { return get_store().get_statistics().damaged_upload_count == 0; }));
  EXPECT_LT((get_time() - start_time) / kSyncLatency, kFileCount / 2);
  run_for(1s);  // Reads see only the durable extents.
  for (const TestFile& file : files) EXPECT_TRUE(is_content(read_file(file), file));
}

TEST_F(CopyRepairTest, ServesTheIntactExtentsAndNeedsOnlyTheDamagedOnes) {
  upload_extents(6);
  upload_file(file_);
  damage_extent(1);
  damage_extent(4);
  for (std::uint64_t index = 0; index < 6; ++index) {
    EXPECT_EQ(read_copy(file_.key, index * kExtentSize).has_value(), index != 1 && index != 4)
        << index;
  }
  EXPECT_EQ(read_file(file_).error().cause, ErrorCause::kDamaged);
  run_for(1s);
  restart_after_power_loss();
  EXPECT_EQ(scan_records({.set = RecordSet::kDamaged}).size(), 1U);

  const WriterId writer_id = open_writer(file_);
  EXPECT_EQ(send_range(writer_id, kExtentSize, kExtentSize + 1000), kExtentSize);
  run_for(1s);
  EXPECT_EQ(get_log(writer_id).unreleased_bytes, 0U);
  EXPECT_EQ(send_range(writer_id, kExtentSize + 1000, 2 * kExtentSize), 4 * kExtentSize);
  EXPECT_EQ(send_range(writer_id, 4 * kExtentSize, 5 * kExtentSize), 6 * kExtentSize);
  restart_after_power_loss();
  EXPECT_TRUE(check_copy().is_verified());
  EXPECT_TRUE(is_content(read_file(file_), file_));
  EXPECT_EQ(get_store().get_statistics().damaged_upload_count, 0U);
}

TEST_F(CopyRepairTest, DoesNotCompleteOnTopOfUndetectedDamage) {
  upload_extents(3);
  for (const std::uint64_t index : {2, 0}) {  // In a prefix, and then in the complete copy.
    run_for(1s);
    damage_extent(index);
    EXPECT_EQ(upload_file(file_).failure.value_or(Error()).cause, ErrorCause::kCancelled);
    const WriteLog log = upload_file(file_);
    EXPECT_EQ(log.append_offset, index * kExtentSize);
    EXPECT_TRUE(log.is_completed);
    EXPECT_TRUE(is_content(read_file(file_), file_));
  }
}

TEST_F(CopyRepairTest, RefusesOtherBytesForADamagedExtent) {
  upload_extents(2);
  damage_extent(0);
  const Copy damaged = check_copy();
  const WriterId idle_writer_id = open_writer(file_);
  const TestFile other{file_.key, file_.seal, make_test_file("", kExtentSize, 2).content};
  EXPECT_EQ(upload_prefix(other, kExtentSize).failure.value_or(Error()).cause,
            ErrorCause::kContentMismatch);
  EXPECT_EQ(get_log(idle_writer_id).failure.value_or(Error()).cause, ErrorCause::kCancelled);
  EXPECT_EQ(check_copy(), damaged);
  EXPECT_TRUE(read_copy(file_.key, kExtentSize));
}

TEST_F(CopyRepairTest, RecordsAReadErrorUntilItEnds) {
  upload_extents(3);
  get_disk().get_conditions().unreadable_offset = kExtentSize;
  EXPECT_EQ(read_file(file_).error().cause, ErrorCause::kIo);
  run_for(1min);
  const UploadRecord record = find_record(file_.key);
  EXPECT_EQ(record.copy.get_intact_size(), kExtentSize);
  EXPECT_EQ(record.copy.get_stored_size(), 3 * kExtentSize);
  EXPECT_EQ(get_store().get_statistics().disk_error_count, 1U);
  get_disk().get_conditions() = {};
  run_for(11s);
  EXPECT_FALSE(find_record(file_.key).copy.is_damaged());
}

TEST_F(CopyRepairTest, KeepsTheOtherExtentsThroughAPowerLossAtAnyStep) {
  upload_extents(6);
  damage_extent(2);
  ASSERT_TRUE(check_copy().is_damaged());
  const auto snapshot = get_disk().take_snapshot();
  for (int step_count = 0; step_count < 60; ++step_count) {
    close_store();
    get_disk().restore_snapshot(*snapshot);
    ASSERT_TRUE(open_store());
    append_range(open_writer(file_), file_, 2 * kExtentSize, 4 * kExtentSize);
    for (int step = 0; step < step_count; ++step) run_step(get_time() + 100ms);
    restart_after_power_loss();
    run_for(1s);
    ASSERT_TRUE(read_copy(file_.key, 3 * kExtentSize)) << step_count;
    ASSERT_TRUE(upload_file(file_).is_completed) << step_count;
    ASSERT_TRUE(is_content(read_file(file_), file_)) << step_count;
  }
}

TEST_F(CopyRepairTest, KeepsTheResumeOffsetThroughABriefReadError) {
  upload_extents(3);
  const WriterId writer_id = open_writer(file_);
  run_for(1s);
  get_disk().get_conditions().unreadable_offset = 0;
  EXPECT_EQ(read_file(file_).error().cause, ErrorCause::kIo);
  append_range(writer_id, file_, 3 * kExtentSize, 4 * kExtentSize);
  run_for(10s);
  EXPECT_EQ(find_record(file_.key).copy.get_intact_size(), 3 * kExtentSize);
  get_disk().get_conditions() = {};
  run_for(2s);
  EXPECT_FALSE(get_log(writer_id).failure);
  EXPECT_EQ(get_log(writer_id).committed_offset, 4 * kExtentSize);
}

TEST_F(CopyRepairTest, FindsDamageAtTheEndOfALongReadBack) {
  file_ = make_test_file("file", 40 * kExtentSize);
  upload_extents(40);
  damage_extent(39);
  get_disk().get_conditions().bytes_per_second = 2 * kExtentSize / 3.0;
  const WriterId writer_id = open_writer(file_);
  seal_file(writer_id, file_);
  ASSERT_TRUE(run_until([&] { return get_log(writer_id).is_ended(); }, 10min));
  EXPECT_FALSE(get_log(writer_id).is_completed);
}

TEST_F(CopyRepairTest, DoesNotRepeatALongReadBackForTheNextAttemptAlone) {
  upload_extents(6);
  get_disk().get_conditions().bytes_per_second = kExtentSize / 5.0;
  for (const bool is_read_expected : {true, false, true}) {
    const TimePoint start_time = get_time();
    EXPECT_FALSE(check_copy().is_damaged());
    EXPECT_EQ(get_time() - start_time >= 30s, is_read_expected);
    run_for(1min);
  }
}

TEST_F(CopyRepairTest, DoesNotReadBackTheBytesThatArrivedJustBeforeALongReadBack) {
  upload_extents(3);
  const WriterId writer_id = open_writer(file_);
  send_range(writer_id, 3 * kExtentSize, 6 * kExtentSize - 1);
  get_disk().get_conditions().bytes_per_second = kExtentSize / 8.0;
  ASSERT_FALSE(check_copy().is_damaged());
  close_writer(writer_id);
  run_for(1min);
  const TimePoint start_time = get_time();
  EXPECT_FALSE(check_copy().is_damaged());
  EXPECT_LT(get_time() - start_time, 5s);
}

TEST_F(CopyRepairTest, ScrubContinuesAfterItWasDisabledDuringARead) {
  upload_extents(1);
  file_.key.name = "later";
  upload_extents(1);
  damage_extent(1);
  run_for(20s);
  get_disk().get_conditions().bytes_per_second = kExtentSize;
  get_store().reload_config({});
  run_for(500ms);
  get_store().reload_config({.scrub_bytes_per_second = 0});
  run_for(5s);
  ASSERT_EQ(get_store().get_statistics().damaged_upload_count, 0U);
  get_store().reload_config({});
  run_for(10s);
  EXPECT_EQ(get_store().get_statistics().damaged_upload_count, 1U);
}

}  // namespace
}  // namespace haul::storage::testing
