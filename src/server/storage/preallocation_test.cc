// The zeros that the store writes ahead of its journal and of small final batches.
#include <gtest/gtest.h>

#include <set>

#include "server/storage/file_names.h"
#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

constexpr StoreConfig kConfig{.scrub_bytes_per_second = 0};
constexpr std::size_t kWarmUpFileCount = 24;

TestFile make_small_file(std::size_t index) {
  return make_test_file(std::to_string(index), 20'000, index);
}

std::uint64_t sum_file_sizes(StoreHarness& harness, std::string_view prefix) {
  FileSystem& file_system = harness.get_disk().get_file_system();
  std::uint64_t byte_count = 0;
  for (const std::uint64_t number : find_file_numbers(*file_system.list_files(), prefix)) {
    byte_count += *(*file_system.open_file(make_file_name(prefix, number)))->get_size();
  }
  return byte_count;
}

void upload_small_files(StoreHarness& harness, std::size_t begin, std::size_t end) {
  for (std::size_t index = begin; index < end; ++index) {
    ASSERT_TRUE(harness.upload_file(make_small_file(index)).is_completed);
    harness.run_for(30ms);
  }
}

TEST(PreallocationTest, RarelyAllocatesBlocksForSmallFiles) {
  constexpr std::size_t kFileCount = 200;
  StoreHarness harness(1, kConfig);
  upload_small_files(harness, 0, kWarmUpFileCount);
  std::set<std::uint64_t> sizes;
  for (std::size_t index = kWarmUpFileCount; index < kFileCount; ++index) {
    upload_small_files(harness, index, index + 1);
    sizes.insert(harness.get_disk().get_used_bytes());
  }
  EXPECT_LT(sizes.size(), kFileCount / 10);
}

TEST(PreallocationTest, WritesNoZerosForLargeBatchesOrOnANearlyFullDisk) {
  StoreHarness large_harness(1, kConfig);
  for (std::size_t index = 0; index < 8; ++index) {
    large_harness.upload_file(make_test_file(std::to_string(index), kMebibyte, index));
  }
  large_harness.run_for(1s);
  EXPECT_EQ(sum_file_sizes(large_harness, kSegmentPrefix), 8 * kMebibyte);

  StoreHarness full_harness(1, kConfig);
  full_harness.get_disk().get_conditions().capacity_bytes = 100 * kMebibyte;
  upload_small_files(full_harness, 0, kWarmUpFileCount);
  EXPECT_EQ(sum_file_sizes(full_harness, kSegmentPrefix), kWarmUpFileCount * 5 * kDiskBlockSize);
}

TEST(PreallocationTest, FreesTheZerosOfAnIdleSegmentAndKeepsItsData) {
  StoreHarness harness(1, kConfig);
  std::size_t file_count = 0;
  for (int round = 0; round < 2; ++round) {
    upload_small_files(harness, file_count, file_count + kWarmUpFileCount);
    file_count += kWarmUpFileCount;
    harness.run_for(1s);
    const std::uint64_t zero_count =
        sum_file_sizes(harness, kSegmentPrefix) - file_count * 5 * kDiskBlockSize;
    ASSERT_GT(zero_count, 0U);
    const std::uint64_t used_bytes = harness.get_disk().get_used_bytes();
    harness.run_for(15s);
    EXPECT_EQ(harness.get_disk().get_used_bytes(), used_bytes - zero_count) << round;
  }
  harness.restart_after_power_loss();
  for (std::size_t index = 0; index < file_count; ++index) {
    const TestFile file = make_small_file(index);
    EXPECT_TRUE(is_content(harness.read_file(file), file)) << index;
  }
}

// Another program has filled the disk, and the remaining space holds records but not the zeros.
TEST(PreallocationTest, RemovesFilesOnADiskWithoutSpaceForZeros) {
  constexpr std::size_t kFileCount = 80;
  StoreHarness harness(1, kConfig);
  upload_small_files(harness, 0, kFileCount);
  for (std::size_t index = 0; index < kFileCount; index += 2) {
    harness.get_disk().get_conditions().capacity_bytes =
        harness.get_disk().get_used_bytes() + 64 * kKibibyte;
    ASSERT_TRUE(harness.remove_file(make_small_file(index))) << index;
    harness.run_for(100ms);
  }
  EXPECT_GT(harness.get_store().get_statistics().disk_error_count, 0U);
  harness.restart_after_power_loss();
  for (std::size_t index = 0; index < kFileCount; ++index) {
    const TestFile file = make_small_file(index);
    EXPECT_EQ(static_cast<bool>(is_content(harness.read_file(file), file)), index % 2 == 1)
        << index;
  }
}

TEST(PreallocationTest, LosesNoCompletionToFailedSyncsAndAPowerLoss) {
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    StoreHarness harness(seed, kConfig);
    SeededRandom random(seed);
    upload_small_files(harness, 0, kWarmUpFileCount);
    harness.get_disk().get_conditions().sync_failure_probability = seed % 2 == 0 ? 0.05 : 0;
    std::vector<StoreHarness::WriterId> writer_ids;
    for (std::uint64_t count = 5 + random.draw_below(40); count > 0; --count) {
      const TestFile file = make_small_file(kWarmUpFileCount + writer_ids.size());
      writer_ids.push_back(harness.open_writer(file));
      harness.append_range(writer_ids.back(), file, 0, file.seal.size);
      harness.seal_file(writer_ids.back(), file);
      harness.run_for(1us * random.draw_below(count == 1 ? 2000 : 20'000));
    }
    harness.get_disk().get_conditions() = {};
    harness.restart_after_power_loss();
    for (std::size_t index = 0; index < kWarmUpFileCount + writer_ids.size(); ++index) {
      const TestFile file = make_small_file(index);
      if (index >= kWarmUpFileCount &&
          !harness.get_log(writer_ids[index - kWarmUpFileCount]).is_completed) {
        ASSERT_TRUE(harness.upload_file(file).is_completed);
      }
      ASSERT_TRUE(is_content(harness.read_file(file), file)) << "seed " << seed;
    }
  }
}

}  // namespace
}  // namespace haul::storage::testing
