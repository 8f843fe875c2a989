// What the index costs as uploads accumulate.
#include <gtest/gtest.h>

#include "server/storage/file_names.h"
#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

constexpr std::uint64_t kMaxMergeBytes = 512 * kKibibyte;

class IndexGrowthTest : public ::testing::Test, public StoreHarness {
 protected:
  IndexGrowthTest()
      : StoreHarness(1, {.minimum_free_bytes = 0,
                         .segment_bytes = 1,
                         .journal_bytes = 128 * kKibibyte,
                         .max_merge_bytes = kMaxMergeBytes}) {}

  static upload::VersionKey make_version_key(int number) {
    return {"truck", std::to_string(number) + std::string(1000, 'n')};
  }
  // Each takes about 4 kB of the index.
  void add_tombstones(int count) {
    for (int number = 0; number < count; ++number) {
      ASSERT_TRUE(merge_state(make_version_key(number), {.removed_attempt = {{1}}}));
    }
    run_for(1s);
  }
  std::uint64_t get_index_bytes() { return get_store().get_statistics().index_bytes; }
  std::uint64_t get_largest_table_size() {
    FileSystem& file_system = get_disk().get_file_system();
    std::uint64_t size = 0;
    const std::vector<std::string> names = file_system.list_files().value();
    for (const std::string& name : names) {
      if (!name.starts_with(kTablePrefix)) continue;
      size = std::max(size, file_system.open_file(name).value()->get_size().value());
    }
    return size;
  }
};

TEST_F(IndexGrowthTest, NoMergeExceedsTheLimitAndEveryRecordStays) {
  add_tombstones(750);
  EXPECT_GT(get_index_bytes(), 5 * kMaxMergeBytes);
  ASSERT_TRUE(get_disk().flip_bit("index-table-"));
  run_for(2min);
  EXPECT_EQ(get_store().get_statistics().checksum_failure_count, 1U);
  // The margin is for the summary frame.
  EXPECT_LT(get_largest_table_size(), kMaxMergeBytes + 64 * kKibibyte);
  restart_after_power_loss();
  EXPECT_EQ(scan_records({}).size(), 750U);
}

TEST(IndexCacheTest, FindsAndScansRecordsInManyPartitionsWithoutMemory) {
  StoreHarness harness(1, {.index_cache_bytes = 0});
  const auto make_version_key = [](int number) {
    return upload::VersionKey{"truck", fmt::format("{:0300}", number)};
  };
  const UploadState tombstone{.removed_attempt = {{1}}};
  for (int number = 0; number < 20'000; number += 2) {
    harness.get_store().merge_state(make_version_key(number), tombstone, [](const auto&) {});
  }
  harness.run_for(1s);
  const std::uint64_t cursor = harness.get_store().get_change_sequence();
  harness.merge_state(make_version_key(12'000), {.removed_attempt = {{2}}});
  harness.run_for(2min);
  EXPECT_GT(harness.get_store().get_statistics().index_bytes, 12 * kMebibyte);
  EXPECT_EQ(harness.get_store().get_statistics().checksum_failure_count, 0U);
  harness.restart_after_power_loss();
  for (int number = 0; number < 20'000; number += 7) {
    ASSERT_EQ(harness.find_record(make_version_key(number)).state.is_removed(), number % 2 == 0);
  }
  EXPECT_EQ(harness.scan_records({}).size(), 10'000U);
  EXPECT_EQ(harness.scan_records({.changed_after = cursor}).size(), 1U);
}

TEST_F(IndexGrowthTest, AdmissionKeepsTheSpaceOfOneMergeFree) {
  add_tombstones(750);
  const TestFile file = make_test_file("file", 100'000, 1, "other");
  const auto set_free_bytes = [&](std::uint64_t byte_count) {
    get_disk().get_conditions().capacity_bytes = get_disk().get_used_bytes() + byte_count;
    run_for(2s);
  };
  set_free_bytes(kMaxMergeBytes + 90'000);
  EXPECT_TRUE(upload_file(file).failure);
  set_free_bytes(kMaxMergeBytes + 110'000);
  EXPECT_TRUE(upload_file(file).is_completed);
}

TEST_F(IndexGrowthTest, ErasedKeysTakeNoSpaceAboveAnOlderTable) {
  add_tombstones(200);
  run_for(2min);  // The scrub replaces the journal by a table.
  const std::uint64_t index_bytes = get_index_bytes();
  for (int number = 1000; number < 1300; ++number) {
    ASSERT_TRUE(merge_state(make_version_key(number), {.removed_attempt = {{1}}}));
    ASSERT_TRUE(wait_for_result<void>([&](const auto& callback) {
      get_store().erase_record(make_version_key(number), callback);
    }));
  }
  run_for(11min);
  EXPECT_LT(get_index_bytes(), index_bytes + 200'000);
}

TEST_F(IndexGrowthTest, AnErasedKeyStillHidesTheValueInAnOlderTable) {
  add_tombstones(300);
  for (int number = 0; number < 300; number += 2) {
    ASSERT_TRUE(wait_for_result<void>([&](const auto& callback) {
      get_store().erase_record(make_version_key(number), callback);
    }));
  }
  run_for(2min);
  restart_after_power_loss();
  for (int number = 0; number < 300; ++number) {
    EXPECT_EQ(find_record(make_version_key(number)).state.is_removed(), number % 2 == 1) << number;
  }
}

}  // namespace
}  // namespace haul::storage::testing
