#include "base/file.h"

#include <gtest/gtest.h>

namespace haul {
namespace {

class FileTest : public ::testing::Test {
 protected:
  void SetUp() override {
    std::string pattern = ::testing::TempDir() + "haul-XXXXXX";
    ASSERT_NE(::mkdtemp(pattern.data()), nullptr);
    directory_ = pattern;
  }
  void TearDown() override { std::filesystem::remove_all(directory_); }

  std::filesystem::path directory_;
};

TEST_F(FileTest, ReplacesAFileAndReadsItUpToTheLimit) {
  const std::filesystem::path path = directory_ / "file";
  EXPECT_EQ(read_file(path, 3).error().cause, ErrorCause::kNotFound);
  ASSERT_TRUE(write_file_atomically(path, "older"));
  ASSERT_TRUE(write_file_atomically(path, "new"));
  EXPECT_EQ(read_file(path, 3).value(), "new");
  EXPECT_EQ(read_file(path, 2).error().cause, ErrorCause::kFailed);
}

TEST_F(FileTest, LocksADirectoryUntilItsDescriptorIsClosed) {
  Expected<FileDescriptor> lock = lock_directory(directory_, "spool", "agent");
  ASSERT_TRUE(lock);
  EXPECT_TRUE(
      lock_directory(directory_, "spool", "agent").error().message.starts_with("another agent"));
  lock->reset();
  EXPECT_TRUE(lock_directory(directory_, "spool", "agent"));
}

}  // namespace
}  // namespace haul
