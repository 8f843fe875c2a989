#include "server/exporter/io/directory_target.h"

#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <sys/stat.h>

#include <fstream>
#include <thread>

namespace haul::exporter {
namespace {

namespace fs = std::filesystem;

class DirectoryTargetTest : public ::testing::Test {
 protected:
  ~DirectoryTargetTest() override {
    target_.reset();
    fs::remove_all(root_);
  }

  template <typename Value, typename Method, typename... Arguments>
  Expected<Value> run_request(Method method, Arguments... arguments) {
    std::optional<Expected<Value>> result;
    std::invoke(method, *target_, arguments..., [&](Expected<Value> value) { result = value; });
    loop_.run_until([&] { return result.has_value(); });
    return *result;
  }

  WriteResult put_object(const ObjectHeader& header, Buffer content) {
    return run_request<WriteResult>(&Target::put_object, header,
                                    Payload::create(std::move(content)))
        .value();
  }

  Expected<ObjectRange> get_object(const std::string& key, std::uint64_t offset) {
    return run_request<ObjectRange>(&Target::get_object, key, offset, 100);
  }

  fs::path root_ = fs::temp_directory_path() / fmt::format("haul-directory-target-{}", ::getpid());
  runtime::EventLoop loop_;
  std::unique_ptr<Target> target_ = open_directory_target(loop_, {root_, root_, true}).value();
};

TEST_F(DirectoryTargetTest, APlainDirectoryWithoutAnArchiveAnswersNothing) {
  target_ = open_directory_target(loop_, {root_, root_}).value();
  EXPECT_EQ(get_object("key", 0).error().cause, ErrorCause::kUnavailable);
  fs::create_directory(root_ / ".haul");
  EXPECT_EQ(get_object("key", 0).error().cause, ErrorCause::kNotFound);
}

TEST_F(DirectoryTargetTest, WritesOnlyUnderItsCondition) {
  EXPECT_FALSE(put_object({"a/b/c", "tag"}, {1}));
  const std::string tag = put_object({"a/b/c"}, {1}).value().tag;
  EXPECT_FALSE(put_object({"a/b/c"}, {2}));
  EXPECT_TRUE(put_object({"a/b/c", tag}, {3, 4}));
  EXPECT_FALSE(put_object({"a/b/c", tag}, {5}));
  EXPECT_EQ(to_hex(get_object("a/b/c", 0)->bytes.view), "0304");
  EXPECT_EQ(get_object("a/b/c", 2).error().cause, ErrorCause::kDamaged);
  EXPECT_TRUE(fs::is_empty(root_ / ".haul/tmp"));
}

// Symbolic links emulate a case-insensitive file system.
class CaseInsensitiveDirectoryTest : public DirectoryTargetTest {
 protected:
  CaseInsensitiveDirectoryTest() {
    fs::create_directory_symlink(".haul", root_ / ".HAUL");
    fs::create_directory_symlink("truck", root_ / "TRUCK");
    put_object({kFirstKey}, {1});
  }

  static constexpr const char* kFirstKey = "truck/clip@00";
  static constexpr const char* kSecondKey = "TRUCK/clip@00";
};

TEST_F(CaseInsensitiveDirectoryTest, DeletesASharedFileWithItsLastKey) {
  EXPECT_FALSE(put_object({kSecondKey}, {1}));
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(run_request<void>(&Target::delete_object, kFirstKey));
    EXPECT_TRUE(get_object(kSecondKey, 0));
  }
  EXPECT_TRUE(run_request<void>(&Target::delete_object, kSecondKey));
  for (const fs::directory_entry& entry : fs::recursive_directory_iterator(root_)) {
    EXPECT_FALSE(entry.is_regular_file()) << entry.path();
  }
}

TEST_F(CaseInsensitiveDirectoryTest, KeepsAFileThatAnotherKeyHasOnlyVerified) {
  EXPECT_TRUE(run_request<ObjectInfo>(&Target::head_object, kSecondKey));
  EXPECT_TRUE(run_request<void>(&Target::delete_object, kFirstKey));
  EXPECT_TRUE(get_object(kSecondKey, 0));
}

// An expected failure: journal/bugs/case_insensitive_archive_shares_objects.md.
TEST_F(CaseInsensitiveDirectoryTest, KeepsASharedFileFromBeforeTheReferences) {
  EXPECT_FALSE(put_object({kSecondKey}, {1}));
  fs::remove_all(root_ / ".haul/references");
  std::ignore = run_request<void>(&Target::delete_object, kFirstKey);
  const bool is_kept = get_object(kSecondKey, 0).has_value();
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(is_kept), "is_kept");
}

TEST_F(CaseInsensitiveDirectoryTest, ARepeatedDeletionRestoresAFileThatHasGainedAReference) {
  const std::string hash = to_hex(compute_sha256(to_bytes(std::string(kFirstKey))));
  fs::rename(root_ / kFirstKey,
             root_ / ".haul/references" / hash.substr(0, 3) / (hash.substr(0, 32) + ".deleted-0"));
  EXPECT_TRUE(run_request<void>(&Target::delete_object, kSecondKey));
  EXPECT_TRUE(get_object(kFirstKey, 0));
}

TEST_F(DirectoryTargetTest, DeletesAnObjectWithItsEmptyDirectories) {
  put_object({"a/b/c"}, {1});
  put_object({"a/d"}, {1});
  for (int count = 0; count < 2; ++count) {
    EXPECT_TRUE(run_request<void>(&Target::delete_object, "a/b/c"));
  }
  EXPECT_EQ(get_object("a/b/c", 0).error().cause, ErrorCause::kNotFound);
  EXPECT_FALSE(fs::exists(root_ / "a/b"));
  EXPECT_TRUE(get_object("a/d", 0));
}

TEST_F(DirectoryTargetTest, ListsAPrefixInByteOrderAcrossPages) {
  std::set<std::string> expected_keys;
  for (const std::string directory : {"p/a", "p/a-", "p/a/x", "p/a0", "p/b"}) {
    fs::create_directories(root_ / directory);
    for (int index = 0; index < 500; ++index) {
      const std::string key = fmt::format("{}/{}", directory, index);
      std::ofstream(root_ / key) << index;
      if (directory != "p/b") expected_keys.insert(key);
    }
  }
  std::vector<std::string> keys;
  for (KeyPage page{.is_truncated = true}; page.is_truncated;) {
    page =
        run_request<KeyPage>(&Target::list_objects, "p/a", keys.empty() ? "" : keys.back()).value();
    keys.insert(keys.end(), page.keys.begin(), page.keys.end());
  }
  EXPECT_THAT(keys, ::testing::ElementsAreArray(expected_keys));
}

// Opening a FIFO blocks as a call on a hung mount does.
TEST_F(DirectoryTargetTest, EndsARequestThatBlocks) {
  target_ = open_directory_target(loop_,
                                  {.directory = root_, .is_trusted = true, .request_timeout = 50ms})
                .value();
  ASSERT_EQ(::mkfifo((root_ / "fifo").c_str(), 0600), 0);
  EXPECT_EQ(get_object("fifo", 0).error().cause, ErrorCause::kTimeout);
  const FileDescriptor writer(::open((root_ / "fifo").c_str(), O_RDWR));
  target_.reset();
}

// A FIFO blocks the request after its check. Replacing the directory emulates a lazy unmount.
TEST_F(DirectoryTargetTest, FinishesARequestInTheDirectoryThatItChecked) {
  const fs::path mount_point = root_ / "archive";
  fs::create_directories(mount_point / ".haul/tmp");
  target_ = open_directory_target(loop_, {mount_point, root_}).value();
  const std::string key = ".haul/fifo";
  ASSERT_EQ(::mkfifo((mount_point / key).c_str(), 0600), 0);
  FileDescriptor writer(::open((mount_point / key).c_str(), O_RDWR));
  const std::string tag = run_request<ObjectInfo>(&Target::head_object, key).value().tag;
  writer = FileDescriptor();

  std::optional<Expected<WriteResult>> result;
  target_->put_object({key, tag}, Payload::create({1}), [&](const auto& value) { result = value; });
  while (fs::is_empty(mount_point / ".haul/tmp")) std::this_thread::sleep_for(1ms);
  fs::rename(mount_point, root_ / "detached");
  fs::create_directory(mount_point);
  writer = FileDescriptor(::open((root_ / "detached" / key).c_str(), O_RDWR));
  loop_.run_until([&] { return result.has_value(); });
  EXPECT_TRUE(fs::is_empty(mount_point));
  EXPECT_TRUE(fs::is_regular_file(root_ / "detached" / key));
}

TEST_F(DirectoryTargetTest, ErrorsNameTheConfiguredPath) {
  EXPECT_THAT(get_object("key", 0).error().message, ::testing::HasSubstr((root_ / "key").native()));
}

}  // namespace
}  // namespace haul::exporter
