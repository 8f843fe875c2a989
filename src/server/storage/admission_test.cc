// How trucks share the disk.
#include <gmock/gmock.h>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

class AdmissionTest : public ::testing::Test, public StoreHarness {
 protected:
  void expect_refusal(const TestFile& file, ErrorCause cause, const std::string& text) {
    const Error failure = upload_file(file).failure.value_or(Error());
    EXPECT_EQ(failure.cause, cause);
    EXPECT_THAT(failure.message, ::testing::HasSubstr(text));
  }
  void set_capacity(std::uint64_t byte_count) {
    get_disk().get_conditions().capacity_bytes = byte_count;
    run_for(2s);
  }
};

TEST_F(AdmissionTest, KeepsSpaceFreeForAMergeOfTheIndex) {
  for (int index = 0; index < 100; ++index) {
    upload_file(make_test_file(std::to_string(index) + std::string(3000, 'n'), 1));
  }
  run_for(2min);  // The scrub writes the entries to a table of 2 MB.
  get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes() + 3'500'000;
  expect_refusal(make_test_file("large", 2'000'000), ErrorCause::kNoSpace, "disk is full");
  EXPECT_TRUE(upload_file(make_test_file("small", 100'000)).is_completed);
}

TEST_F(AdmissionTest, SurvivesADiskThatAnotherProgramFills) {
  const TestFile file = make_test_file("file", 3'000'000);
  upload_prefix(file, 1'000'000);
  get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes();
  expect_refusal(file, ErrorCause::kNoSpace, "No space left");
  restart_after_power_loss();
  EXPECT_TRUE(is_prefix(read_file(file), file, 1'000'000));
  expect_refusal(file, ErrorCause::kNoSpace, "No space left");
  get_disk().get_conditions().capacity_bytes = 10'000'000;
  run_for(1s);
  EXPECT_TRUE(upload_file(file).is_completed);
  EXPECT_TRUE(is_content(read_file(file), file));
}

TEST_F(AdmissionTest, AppliesTheQuotaToEachTruckAcrossRestarts) {
  upload_file(make_test_file("first", 6000));
  restart_after_power_loss();
  get_store().reload_config({.max_upload_bytes = 20'000, .truck_quota_bytes = 10'000});
  expect_refusal(make_test_file("second", 6000), ErrorCause::kQuotaExceeded, "truck_quota=10000");
  expect_refusal(make_test_file("large", 20'001), ErrorCause::kLimitExceeded,
                 "max_upload_size=20000");
  expect_refusal(make_test_file(std::string(5000, 'n'), 1), ErrorCause::kLimitExceeded,
                 "5000 bytes");
  EXPECT_TRUE(upload_file(make_test_file("second", 6000, 1, "other")).is_completed);
}

TEST_F(AdmissionTest, AnActiveReservationKeepsANewUploadOutAndAnIdleOneYields) {
  set_capacity(16'000'000);
  upload_file(make_test_file("filler", 14'000'000));
  const TestFile reserved = make_test_file("reserved", 900'000);
  const TestFile other = make_test_file("other", 900'000, 1, "other");
  const WriterId writer_id = open_writer(reserved);
  for (std::uint64_t offset = 0; offset < 10; ++offset) {
    append_range(writer_id, reserved, offset, offset + 1);
    run_for(1s);
  }
  expect_refusal(other, ErrorCause::kNoSpace, "disk is full");
  run_for(6s);
  EXPECT_TRUE(upload_file(other).is_completed);
}

TEST_F(AdmissionTest, OneTruckCannotReserveTheDisk) {
  set_capacity(16'000'000);
  TestFile file = make_test_file("", 1'000'000);
  for (int index = 0; index < 100; ++index) {
    file.key.name = std::to_string(index);
    append_range(open_writer(file), file, 0, 1);
  }
  run_for(1s);
  EXPECT_EQ(get_store().get_statistics().active_upload_count, 15U);  // Only those that can finish.
  EXPECT_LE(get_store().get_statistics().reserved_bytes, 8'000'000U);
  EXPECT_TRUE(upload_file(make_test_file("file", 7'000'000, 1, "other")).is_completed);
}

TEST_F(AdmissionTest, TheQuotaHoldsAfterReservationsExpireUnderOpenWriters) {
  get_store().reload_config({.truck_quota_bytes = 100'000});
  std::vector<std::pair<WriterId, TestFile>> uploads;
  for (int index = 0; index < 5; ++index) {
    const TestFile file = make_test_file(std::to_string(index), 90'000);
    uploads.emplace_back(open_writer(file), file);
    run_for(1s);
    EXPECT_EQ(get_store().get_statistics().reserved_bytes, 90'000U);
    run_for(15min);
  }
  for (const auto& [writer_id, file] : uploads) append_range(writer_id, file, 0, 90'000);
  run_for(1s);
  EXPECT_EQ(get_store().get_statistics().stored_bytes, 90'000U);
  EXPECT_EQ(get_log(uploads.back().first).failure.value_or(Error()).cause,
            ErrorCause::kQuotaExceeded);
}

TEST_F(AdmissionTest, LimitsAnUploadThatDeclaresNoSize) {
  get_store().reload_config({.max_upload_bytes = 250'000});
  TestFile file = make_test_file("file", 400'000);
  file.seal.size = 0;
  const WriteLog log = upload_prefix(file, 400'000);
  EXPECT_EQ(log.failure.value_or(Error()).cause, ErrorCause::kLimitExceeded);
  EXPECT_EQ(log.committed_offset, 200'000U);
  EXPECT_EQ(log.unreleased_bytes, 0U);
}

TEST_F(AdmissionTest, LimitsTheRecordsOfOneTruckWithAndWithoutAQuota) {
  set_capacity(8'000'000);
  int saved_count = 0;
  const auto save_empty_files = [&] {
    while (saved_count < 1000 &&
           upload_file(make_test_file(std::string(4000, 'n') + std::to_string(saved_count), 0))
               .is_completed) {
      ++saved_count;
    }
  };
  get_store().reload_config({.truck_quota_bytes = 100'000});
  save_empty_files();
  EXPECT_EQ(saved_count, 6);
  get_store().reload_config({});
  save_empty_files();
  EXPECT_LT(saved_count, 130);
  EXPECT_TRUE(upload_file(make_test_file("file", 1'000'000, 1, "other")).is_completed);
}

TEST_F(AdmissionTest, OneOfTwoUploadsCanFinishAfterARestartHasEndedTheReservations) {
  set_capacity(128'000'000);
  const TestFile first = make_test_file("file", 70'000'000);
  const TestFile second = make_test_file("file", 76'000'000, 2, "other");
  upload_prefix(first, 38'000'000);
  restart_after_power_loss();
  const WriterId second_writer_id = open_writer(second);
  run_for(6s);
  const WriterId first_writer_id = open_writer(first);
  run_for(1s);
  ASSERT_TRUE(get_log(first_writer_id).append_offset && get_log(second_writer_id).append_offset);
  append_range(first_writer_id, first, 38'000'000, 50'000'000);
  run_for(1s);
  append_range(second_writer_id, second, 0, second.seal.size);
  run_for(6s);
  EXPECT_EQ(get_log(second_writer_id).failure.value_or(Error()).cause, ErrorCause::kNoSpace);
  close_writer(first_writer_id);
  ASSERT_TRUE(upload_file(first).is_completed);
  ASSERT_TRUE(remove_file(first));
  run_for(2s);
  EXPECT_TRUE(upload_file(second).is_completed);
}

TEST_F(AdmissionTest, OnlyTheFreeSpaceLimitsARepair) {
  set_capacity(16'000'000);
  get_store().reload_config({.max_upload_bytes = 20'000, .truck_quota_bytes = 10'000});
  const TestFile file = make_test_file("file", 1'000'000);
  const WriterId writer_id = open_writer(file, WriterPurpose::kRepair);
  append_range(writer_id, file, 0, file.seal.size);
  const WriterId large_writer_id =
      open_writer(make_test_file("large", 16'000'000), WriterPurpose::kRepair);
  run_for(1s);
  EXPECT_TRUE(is_content(read_file(file), file));
  EXPECT_EQ(get_log(large_writer_id).failure.value_or(Error()).cause, ErrorCause::kNoSpace);
}

TEST_F(AdmissionTest, AdmitsNothingWhileTheFreeSpaceIsUnknown) {
  const TestFile file = make_test_file("file", 1000);
  run_for(2s);
  get_disk().get_conditions().fails_space_query = true;
  expect_refusal(file, ErrorCause::kIo, "cannot measure its free space");
  get_disk().get_conditions().fails_space_query = false;
  EXPECT_TRUE(upload_file(file).is_completed);
}

TEST_F(AdmissionTest, TheQuotaCountsThePaddingOfSmallCommits) {
  get_store().reload_config({.truck_quota_bytes = 100'000});
  const TestFile file = make_test_file("log", 10'000);
  std::uint64_t commit_count = 0;
  while (commit_count < 100 && !upload_prefix(file, 55 * (commit_count + 1)).failure)
    ++commit_count;
  EXPECT_GT(commit_count, 20U);
  EXPECT_LE(commit_count * kDiskBlockSize, 100'000U);
  ASSERT_TRUE(remove_file(file));
  EXPECT_TRUE(upload_file(make_test_file("file", 100'000)).is_completed);
}

TEST_F(AdmissionTest, OneTruckLeavesSpaceToTheOthersWithoutAQuota) {
  set_capacity(32'000'000);
  ASSERT_TRUE(upload_file(make_test_file("first", 1000, 1, "other")).is_completed);
  int saved_count = 0;
  while (upload_file(make_test_file(std::to_string(saved_count), 500'000)).is_completed)
    ++saved_count;
  EXPECT_GE(saved_count, 48);
  EXPECT_TRUE(upload_file(make_test_file("second", 3'000'000, 1, "other")).is_completed);
}

}  // namespace
}  // namespace haul::storage::testing
