// What the store delays while many uploads are being written.
#include <gtest/gtest.h>

#include <memory>
#include <string>
#include <vector>

#include "server/storage/testing/store_harness.h"

namespace haul::storage::testing {
namespace {

constexpr std::size_t kWriterCount = 64;
constexpr std::size_t kPieceSize = 8 * kKibibyte;

class SharedBatchTest : public ::testing::Test {
 protected:
  SharedBatchTest() {
    for (std::size_t index = 0; index < kWriterCount; ++index) {
      const TestFile& file =
          files_.emplace_back(make_test_file(std::to_string(index), 4 * kPieceSize, index));
      writers_.push_back(harness_.get_store().open_writer(
          file.key, file.make_open_state(), [](const WriterEvent&) {}, WriterPurpose::kUpload));
    }
    harness_.run_for(1s);
  }

  // The flushes are 1 ms apart, as those from different entry servers.
  void flush_pieces(std::uint64_t offset) {
    for (std::size_t index = 0; index < kWriterCount; ++index) {
      writers_[index]->append_data(offset, files_[index].content.slice(offset, kPieceSize), {});
      writers_[index]->flush_data();
      harness_.run_for(1ms);
    }
    harness_.run_for(60ms);
  }

  StorageStatistics get_statistics() { return harness_.get_store().get_statistics(); }

  // Returns the time until the file's space is free.
  Duration measure_removal(const TestFile& file) {
    const std::uint64_t used_bytes = harness_.get_disk().get_used_bytes();
    const TimePoint start_time = harness_.get_time();
    EXPECT_TRUE(harness_.remove_file(file));
    EXPECT_TRUE(harness_.run_until(
        [&] { return harness_.get_disk().get_used_bytes() < used_bytes - file.seal.size / 2; }));
    return harness_.get_time() - start_time;
  }

  // That of the second of two removals beside the writers.
  Duration measure_reclaim_interval() {
    const TestFile first_file = make_test_file("first", 8 * kMebibyte);
    const TestFile second_file = make_test_file("second", 8 * kMebibyte);
    EXPECT_TRUE(harness_.upload_file(first_file).is_completed);
    EXPECT_TRUE(harness_.upload_file(second_file).is_completed);
    flush_pieces(0);
    EXPECT_LT(measure_removal(first_file), 1s);
    return measure_removal(second_file);
  }

  StoreHarness harness_{1, {.scrub_bytes_per_second = 0}};
  std::vector<TestFile> files_;
  std::vector<std::unique_ptr<CopyWriter>> writers_;
};

TEST_F(SharedBatchTest, FlushesWithinFilesShareBatches) {
  flush_pieces(0);
  EXPECT_EQ(get_statistics().committed_byte_count, kWriterCount * kPieceSize);
  EXPECT_LE(get_statistics().batch_count, 3);
}

TEST_F(SharedBatchTest, LastBytesDoNotWait) {
  for (std::size_t index = 0; index < 4; ++index) {
    writers_[index]->append_data(0, files_[index].content, {});
    writers_[index]->flush_data();
    harness_.run_for(1ms);
    EXPECT_EQ(get_statistics().batch_count, index + 1);
    harness_.run_for(40ms);
  }
}

TEST_F(SharedBatchTest, FreesSpaceEveryFewSeconds) {
  const Duration interval = measure_reclaim_interval();
  EXPECT_GT(interval, 1s);
  EXPECT_LT(interval, 5s);
}

TEST_F(SharedBatchTest, FreesSpaceAtOnceOnASmallDisk) {
  harness_.get_disk().get_conditions().capacity_bytes = 256 * kMebibyte;
  EXPECT_LT(measure_reclaim_interval(), 1s);
}

}  // namespace
}  // namespace haul::storage::testing
