#include "os/runtime/thread_disk.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <filesystem>
#include <memory>
#include <string>
#include <vector>

namespace haul::runtime {
namespace {

constexpr std::size_t kFileCount = 3;
constexpr std::size_t kBlockCount = 90;

struct alignas(kDiskBlockSize) Block {
  std::array<std::uint8_t, kDiskBlockSize> bytes{};
  bool operator==(const Block&) const = default;
};

// Block N is filled with N + 1, and consecutive blocks are in different files.
class ReadFilesTest : public ::testing::Test {
 protected:
  void SetUp() override {
    disk_ = open_thread_disk(loop_, directory_).value();
    std::vector<std::shared_ptr<File>> files;
    for (std::size_t index = 0; index < kBlockCount; ++index) {
      reads_.push_back({std::to_string(index % kFileCount), index / kFileCount * kDiskBlockSize,
                        actual_blocks_[index].bytes});
      if (index < kFileCount) {
        files.push_back(disk_->get_file_system().create_file(reads_[index].file_name).value());
      }
      expected_blocks_[index].bytes.fill(static_cast<std::uint8_t>(index + 1));
      ASSERT_TRUE(
          files[index % kFileCount]->write(reads_[index].offset, expected_blocks_[index].bytes));
    }
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  const std::filesystem::path directory_ =
      ::testing::TempDir() + "haul-read-files-" + std::to_string(::getpid());
  EventLoop loop_;
  std::unique_ptr<Disk> disk_;
  std::vector<Block> expected_blocks_{kBlockCount};
  std::vector<Block> actual_blocks_{kBlockCount};
  std::vector<FileRead> reads_;
};

TEST_F(ReadFilesTest, FillsEveryOutput) {
  ASSERT_TRUE(disk_->get_file_system().read_files(reads_));
  EXPECT_TRUE(actual_blocks_ == expected_blocks_);
}

TEST_F(ReadFilesTest, ReportsAFailureAtAnyIndex) {
  for (std::size_t index = 0; index < kBlockCount; ++index) {
    std::vector<FileRead> reads = reads_;
    reads[index].offset = kBlockCount * kDiskBlockSize;
    const Expected<> short_result = disk_->get_file_system().read_files(reads);
    ASSERT_FALSE(short_result) << index;
    EXPECT_EQ(short_result.error().cause, ErrorCause::kDamaged);
    reads[index].file_name = "missing";
    const Expected<> missing_result = disk_->get_file_system().read_files(reads);
    ASSERT_FALSE(missing_result) << index;
    EXPECT_EQ(missing_result.error().cause, ErrorCause::kNotFound);
  }
}

}  // namespace
}  // namespace haul::runtime
