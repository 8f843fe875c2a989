// Another program deletes or truncates files of the data directory, or fills its disk.
#include <gmock/gmock.h>

#include "server/storage/aligned_buffer.h"
#include "server/storage/file_names.h"
#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

using ::testing::HasSubstr;

constexpr StoreConfig kSmallReserveConfig{.journal_bytes = kMebibyte,
                                          .reserve_bytes = 64 * kKibibyte};

class LostFilesTest : public ::testing::Test, public StoreHarness {
 protected:
  LostFilesTest() : StoreHarness(1, kSmallReserveConfig) { upload_file(file_); }

  std::string find_newest_file(std::string_view prefix) {
    std::vector<std::string> names = file_system_.list_files().value();
    std::erase_if(names, [&](const std::string& name) { return !name.starts_with(prefix); });
    return std::ranges::max(names);
  }
  void resize_file(const std::string& name, std::uint64_t size) {
    const AlignedBuffer content = make_zero_buffer(size);
    const auto old_file = file_system_.open_file(name).value();
    ASSERT_TRUE(
        old_file->read(0, content.get_bytes().first(std::min(size, *old_file->get_size()))));
    ASSERT_TRUE(write_file_atomically(
        file_system_, name, [&](File& file) { return file.write(0, content.get_bytes()); }));
  }
  void expect_no_answers(const std::string& cause) {
    EXPECT_THAT(get_store().get_statistics().disk_failure, HasSubstr(cause));
    EXPECT_THAT(read_copy(file_.key, 0).error().message, HasSubstr(cause));
    EXPECT_FALSE(wait_for_result<ScanPage>([&](auto done) { get_store().scan_records({}, done); }));
    EXPECT_TRUE(
        upload_file(make_test_file("refused", 10)).failure.value_or(Error()).is_temporary());
  }

  FileSystem& file_system_ = get_disk().get_file_system();
  TestFile file_ = make_test_file("file", 500'000);
};

TEST_F(LostFilesTest, GivesNoAnswerFromATruncatedJournalUntilTheLossIsAccepted) {
  const TestFile lost = make_test_file("lost", 1000);
  upload_file(lost);
  close_store();
  const std::string journal = find_newest_file(kJournalPrefix);
  resize_file(journal, 4 * kDiskBlockSize);  // Exactly two records.
  for (int start_count = 0; start_count < 2; ++start_count) {
    restart_after_power_loss();
    run_for(20min);
    expect_no_answers("truncate -s 1048576 " + journal);
  }
  resize_file(journal, kMebibyte);
  restart_after_power_loss();
  EXPECT_TRUE(is_content(read_file(file_), file_));
  EXPECT_TRUE(find_record(lost.key).copy.is_absent());
}

TEST_F(LostFilesTest, GivesNoAnswerAndKeepsTheSegmentsWithoutTheNewestJournal) {
  restart_after_power_loss();
  upload_file(make_test_file("lost", 500'000));
  close_store();
  ASSERT_TRUE(file_system_.remove_file(find_newest_file(kJournalPrefix)));
  ASSERT_TRUE(open_store());
  expect_no_answers("is missing");
  EXPECT_GT(get_disk().get_used_bytes(), 1'000'000U);
}

TEST_F(LostFilesTest, CommitsNothingAfterAnIndexFileIsDeleted) {
  run_for(2min);  // The scrub writes a table.
  const auto snapshot = get_disk().take_snapshot();
  for (const std::string_view prefix : {kFormatFileName, kJournalPrefix, kTablePrefix}) {
    close_store();
    get_disk().restore_snapshot(*snapshot);
    ASSERT_TRUE(open_store());
    const std::string name = find_newest_file(prefix);
    ASSERT_TRUE(file_system_.remove_file(name));
    EXPECT_FALSE(upload_file(make_test_file("later", 1000)).is_completed) << name;
    expect_no_answers(name + " was deleted");
  }
}

TEST_F(LostFilesTest, CompletesNoUploadWhoseEarlierSegmentWasTruncatedOrDeleted) {
  for (const bool is_deleted : {false, true}) {
    const TestFile file = make_test_file(is_deleted ? "deleted" : "truncated", 100'000);
    const WriterId writer_id = open_writer(file);
    append_range(writer_id, file, 0, file.seal.size);
    run_for(1s);
    const std::string name = find_newest_file(kSegmentPrefix);
    is_deleted ? void(file_system_.remove_file(name)) : resize_file(name, kDiskBlockSize);
    seal_file(writer_id, file);
    run_for(1s);
    EXPECT_FALSE(get_log(writer_id).is_completed);
    EXPECT_TRUE(find_record(file.key).copy.is_damaged());
    restart_after_power_loss();
  }
}

TEST_F(LostFilesTest, RefusesToOpenWithoutItsIndexAndKeepsTheData) {
  close_store();
  for (const std::string_view prefix : {kJournalPrefix, kFormatFileName}) {
    ASSERT_TRUE(file_system_.remove_file(find_newest_file(prefix)));
    EXPECT_EQ(open_store().error().cause, ErrorCause::kDamaged);
    EXPECT_GT(get_disk().get_used_bytes(), 500'000U);
  }
}

TEST_F(LostFilesTest, FreesACopyOnADiskWithoutAFreeBlock) {
  run_for(1s);
  const std::uint64_t capacity_bytes = get_disk().get_used_bytes();
  get_disk().get_conditions().capacity_bytes = capacity_bytes;
  restart_after_power_loss();
  ASSERT_TRUE(remove_file(file_));
  run_for(1s);
  EXPECT_LT(get_disk().get_used_bytes(), capacity_bytes - 400'000);
  restart_after_power_loss();
  EXPECT_TRUE(find_record(file_.key).state.is_removed());
  run_for(1s);
  EXPECT_TRUE(file_system_.open_file(std::string(kReserveFileName)));
}

TEST_F(LostFilesTest, GivesNoAnswerAfterTheLastRecordIsDamagedUntilTheLossIsAccepted) {
  const TestFile lost = make_test_file("lost", 1000);
  upload_file(lost);
  run_until([&] { return get_store().is_idle(); });
  close_store();
  get_disk().kill_process();
  const auto journal = file_system_.open_file(find_newest_file(kJournalPrefix)).value();
  ASSERT_TRUE(journal->punch_hole(4 * kDiskBlockSize, 64 * kKibibyte) && journal->sync());
  for (int start_count = 0; start_count < 2; ++start_count) {
    ASSERT_TRUE(open_store());
    run_for(20min);
    expect_no_answers("rm index-sequence");
    close_store();
    get_disk().kill_process();
  }
  ASSERT_TRUE(file_system_.remove_file("index-sequence"));
  ASSERT_TRUE(open_store());
  EXPECT_TRUE(is_content(read_file(file_), file_));
  EXPECT_TRUE(find_record(lost.key).copy.is_absent());
}

class SingleServerTailTest : public ::testing::TestWithParam<int>, public StoreHarness {
 protected:
  SingleServerTailTest() : StoreHarness(GetParam(), {.is_single_server = true}) {}
};

TEST_P(SingleServerTailTest, NoticesDamagedRecordsAfterAPowerLossRightAfterACompletion) {
  ASSERT_TRUE(upload_file(make_test_file("first", 1000)).is_completed);
  ASSERT_TRUE(upload_file(make_test_file("lost", 1000)).is_completed);
  close_store();
  get_disk().lose_power();
  FileSystem& file_system = get_disk().get_file_system();
  const std::uint64_t number =
      find_file_numbers(file_system.list_files().value(), kJournalPrefix).back();
  const auto journal = file_system.open_file(make_file_name(kJournalPrefix, number)).value();
  ASSERT_TRUE(journal->punch_hole(4 * kDiskBlockSize, 64 * kKibibyte) && journal->sync());
  ASSERT_TRUE(open_store());
  EXPECT_THAT(get_store().get_statistics().disk_failure, HasSubstr("rm index-sequence"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SingleServerTailTest, ::testing::Range(1, 9));

class FullDiskTest : public ::testing::Test, public StoreHarness {
 protected:
  FullDiskTest() : StoreHarness(1, {.journal_bytes = kMebibyte, .reserve_bytes = 256 * kKibibyte}) {
    upload_file(file_);
    run_for(20s);
  }

  void fill_disk() { get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes(); }
  Expected<UploadRecord> grant_ordinal() {
    return merge_state(make_reservation_key("truck", "name"),
                       {.reserved_ordinal = {++grant_count_}});
  }
  void expect_removal_to_end_the_refusals() {
    ASSERT_TRUE(remove_file(file_));
    run_for(3s);
    EXPECT_TRUE(grant_ordinal());
    restart_after_power_loss();
    EXPECT_TRUE(find_record(file_.key).state.is_removed());
  }

  TestFile file_ = make_test_file("file", 2'000'000);
  std::uint64_t grant_count_ = 0;
};

TEST_F(FullDiskTest, GrantsLeaveTheReserveForARemoval) {
  fill_disk();
  for (int count = 0; count < 100; ++count) grant_ordinal();
  EXPECT_EQ(grant_ordinal().error().cause, ErrorCause::kNoSpace);
  expect_removal_to_end_the_refusals();
}

TEST_F(FullDiskTest, RestartsAndScrubsLeaveTheReserveForARemoval) {
  fill_disk();
  for (int count = 0; count < 4; ++count) {
    restart_after_power_loss();
    run_for(15min);
    fill_disk();
  }
  expect_removal_to_end_the_refusals();
}

TEST_F(FullDiskTest, AllocatesAReserveThatACopyMadeSparse) {
  const auto reserve =
      get_disk().get_file_system().open_file(std::string(kReserveFileName)).value();
  ASSERT_TRUE(reserve->punch_hole(0, reserve->get_size().value()) && reserve->sync());
  restart_after_power_loss();
  fill_disk();
  expect_removal_to_end_the_refusals();
}

}  // namespace
}  // namespace haul::storage::testing
