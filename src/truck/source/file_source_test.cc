#include "truck/source/file_source.h"

#include <gmock/gmock.h>
#include <sys/stat.h>

#include <deque>
#include <filesystem>
#include <fstream>

#include "base/random.h"

namespace haul::upload {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

constexpr std::size_t kBlockSize = 256 * kKibibyte;

class FileSourceTest : public testing::Test {
 protected:
  FileSourceTest() {
    std::string pattern = testing::TempDir() + "file_source_XXXXXX";
    directory_ = ::mkdtemp(pattern.data());
    path_ = directory_ / "file";
  }
  ~FileSourceTest() override { fs::remove_all(directory_); }

  Buffer write_file(std::size_t size) {
    Buffer content(size);
    SeededRandom(size).fill_bytes(content);
    std::ofstream(path_, std::ios::binary) << to_string_view(content);
    return content;
  }

  void run_jobs() {
    for (; !jobs_.empty(); jobs_.pop_front()) {
      jobs_.front().first();
      jobs_.front().second();
    }
  }

  Expected<std::shared_ptr<SealedSource>> open_file(const FileSourceOptions& options) {
    Expected<std::shared_ptr<SealedSource>> result;
    open_file_source(
        options, [this](auto work, auto completion) { jobs_.emplace_back(work, completion); },
        [&](Expected<std::shared_ptr<SealedSource>> file) { result = std::move(file); });
    run_jobs();
    return result;
  }

  // Appends to `output` until the end of the source or an error.
  Expected<> read_source(Source& source, Buffer& output) {
    while (output.size() < source.get_available_size()) {
      const Expected<Bytes> bytes = source.read(output.size());
      HAUL_TRY(bytes);
      output.insert(output.end(), bytes->begin(), bytes->end());
      if (bytes->empty()) run_jobs();
    }
    return {};
  }

  fs::path directory_;
  fs::path path_;
  std::deque<std::pair<std::function<void()>, std::function<void()>>> jobs_;
};

TEST_F(FileSourceTest, ReturnsTheContentAndItsHashAtBlockBoundaries) {
  for (const std::size_t size : {0UL, 1UL, kBlockSize, kBlockSize + 1, 65 * kBlockSize - 1}) {
    const Buffer content = write_file(size);
    const auto source = open_file({path_, "name"}).value();
    EXPECT_EQ(source->get_seal().sha256, compute_sha256(content));
    Buffer output;
    ASSERT_TRUE(read_source(*source, output));
    EXPECT_TRUE(output == content) << "size=" << size;
  }
}

TEST_F(FileSourceTest, ReadsABoundedDistanceAheadAndSignalsTheReader) {
  write_file(40 * kBlockSize);
  const auto source = open_file({path_, "name"}).value();
  bool is_ready = false;
  source->set_ready_handler([&] { is_ready = true; });
  EXPECT_TRUE(source->read(kBlockSize + 5)->empty());
  EXPECT_EQ(jobs_.size(), 9U);
  run_jobs();
  EXPECT_TRUE(is_ready);
  EXPECT_EQ(source->read(kBlockSize + 5)->size(), kBlockSize - 5);
}

TEST_F(FileSourceTest, WithholdsABlockThatChangedUnderTheSameModificationTime) {
  for (const std::size_t block_index : {1, 2}) {
    const Buffer content = write_file(3 * kBlockSize - 7);
    const auto source = open_file({path_, "name"}).value();
    const auto modification_time = fs::last_write_time(path_);
    const std::size_t offset = block_index * kBlockSize + 100;
    std::fstream(path_).seekp(offset).put(static_cast<char>(~content[offset]));
    fs::last_write_time(path_, modification_time);
    Buffer output;
    EXPECT_THAT(read_source(*source, output).error().message, HasSubstr("another SHA-256"));
    EXPECT_EQ(output.size(), block_index * kBlockSize);
  }
}

TEST_F(FileSourceTest, NamesEachKindOfChange) {
  const std::vector<std::pair<std::function<void()>, std::string>> changes{
      {[&] { fs::resize_file(path_, 2000); }, "size=2000, expected 1000"},
      {[&] { fs::resize_file(path_, 10); }, "size=10, expected 1000"},
      {[&] { fs::remove(path_); }, "renamed or deleted"},
      {[&] { fs::rename(path_, directory_ / "renamed"); }, "renamed or deleted"},
      {[&] {
         fs::copy_file(path_, directory_ / "copy");
         fs::rename(directory_ / "copy", path_);
       },
       "it was replaced"}};
  for (const auto& [change, expected_message] : changes) {
    write_file(1000);
    const auto source = open_file({path_, "name"}).value();
    change();
    Buffer output;
    const Error error = read_source(*source, output).error();
    EXPECT_EQ(error.cause, ErrorCause::kContentMismatch);
    EXPECT_THAT(error.message, HasSubstr(expected_message));
  }
}

TEST_F(FileSourceTest, RefusesMissingFilesDirectoriesAndFifos) {
  EXPECT_EQ(open_file({path_, "name"}).error().cause, ErrorCause::kNotFound);
  EXPECT_THAT(open_file({directory_, "name"}).error().message, HasSubstr("not a regular file"));
  ASSERT_EQ(::mkfifo(path_.c_str(), 0600), 0);
  EXPECT_THAT(open_file({path_, "name"}).error().message, HasSubstr("not a regular file"));
}

// Hashing 4 TiB takes an hour; benchmarks/size_limit.py does that.
TEST_F(FileSourceTest, StartsHashingAtTheSizeLimitAndRefusesOneMoreByte) {
  constexpr std::uint64_t kLimit = std::uint64_t{4096} * kGibibyte;
  write_file(0);
  std::error_code error;
  fs::resize_file(path_, kLimit + 1, error);
  if (error) GTEST_SKIP() << "cannot create a sparse file of 4 TiB: " << error.message();
  const Expected<std::shared_ptr<SealedSource>> refused = open_file({path_, "file"});
  ASSERT_FALSE(refused);
  EXPECT_EQ(refused.error().cause, ErrorCause::kLimitExceeded);
  EXPECT_THAT(refused.error().message, HasSubstr("size=4398046511105, above the limit"));

  fs::resize_file(path_, kLimit);
  open_file_source(
      {path_, "file"}, [this](auto work, auto completion) { jobs_.emplace_back(work, completion); },
      [](const Expected<std::shared_ptr<SealedSource>>&) {
        ADD_FAILURE() << "the hashing pass ended at its start";
      });
  jobs_.front().first();
  jobs_.front().second();
  EXPECT_EQ(jobs_.size(), 2U);
}

}  // namespace
}  // namespace haul::upload
