// The state store and the spool directory, on a real file system.
#include <fcntl.h>
#include <gtest/gtest.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "base/file.h"
#include "base/sha256.h"
#include "truck/agent/io/spool_directory.h"
#include "truck/agent/io/state_store.h"

namespace haul::agent {
namespace {

class StoredFilesTest : public testing::Test {
 protected:
  ~StoredFilesTest() override { std::filesystem::remove_all(directory_); }

  static std::filesystem::path create_directory() {
    std::string path = testing::TempDir() + "agent-XXXXXX";
    HAUL_CHECK(::mkdtemp(path.data()) != nullptr);
    return path;
  }

  void write_file(const std::string& name, const std::string& content) const {
    std::ofstream(directory_ / name) << content;
  }

  TakenFile take_file(const std::string& name) const {
    return {1, name, spool_.observe_file(name).version.value()};
  }

  std::filesystem::path directory_ = create_directory();
  SpoolDirectory spool_{{.directory = directory_}};
  const AgentState state_{true, 1'800'000'000, {{"wwan0", 24'324, 123'456}}};
};

TEST_F(StoredFilesTest, StateSurvivesDamageToEitherCopy) {
  for (const std::string name : {"state.0", "state.1"}) {
    ASSERT_TRUE(StateStore(directory_).save_state(state_));
    std::string content = read_file(directory_ / name, kMebibyte).value();
    content[content.size() / 2] ^= 1;
    for (const std::string& damaged : {content, content.substr(0, 10), std::string()}) {
      write_file(name, damaged);
      EXPECT_EQ(StateStore(directory_).load_state(), state_);
    }
  }
  write_file("state.0", "");
  EXPECT_EQ(StateStore(directory_).load_state(), AgentState{});
}

TEST_F(StoredFilesTest, StateOfFormatVersion1Opens) {
  Buffer content{0,   0,   0, 1,    0,    0,    0, 0, 0,    0,    0, 7, 0, 0, 0, 38,  1,    0,
                 0,   0,   0, 0x6b, 0x49, 0xd2, 0, 0, 0,    0,    1, 0, 0, 0, 5, 'w', 'w',  'a',
                 'n', '0', 0, 0,    0,    0,    0, 0, 0x5f, 0x04, 0, 0, 0, 0, 0, 1,   0xe2, 0x40};
  content.resize(content.size() + sizeof(Sha256Digest));
  std::ranges::copy(compute_sha256(content), content.end() - sizeof(Sha256Digest));
  write_file("state.0", std::string(to_string_view(content)));
  EXPECT_EQ(StateStore(directory_).load_state(), state_);
}

TEST_F(StoredFilesTest, RemovalSparesAFileThatChangedOrIsOpenForWriting) {
  write_file("log", "old");
  const TakenFile old_file = take_file("log");
  write_file("log", "newer");
  EXPECT_EQ(spool_.remove_file(old_file).error().cause, ErrorCause::kUnavailable);
  FileDescriptor writer(::open((directory_ / "log").c_str(), O_WRONLY));
  EXPECT_EQ(spool_.remove_file(take_file("log")).error().cause, ErrorCause::kUnavailable);
  writer.reset();
  EXPECT_TRUE(spool_.remove_file(take_file("log")));
  spool_.delete_quarantines();
  EXPECT_TRUE(std::filesystem::is_empty(directory_));
}

TEST_F(StoredFilesTest, RemovalNeverDeletesAConcurrentReplacement) {
  SeededRandom random(1);
  for (int round = 0; round < 300; ++round) {
    write_file("log", "old");
    write_file("replacement", "replacement");
    const TakenFile file = take_file("log");
    std::atomic<bool> has_started = false;
    std::jthread writer([&, delay = Duration(random.draw_below(100'000))] {
      has_started = true;
      const auto end_time = std::chrono::steady_clock::now() + delay;
      while (std::chrono::steady_clock::now() < end_time) {
      }
      std::filesystem::rename(directory_ / "replacement", directory_ / "log");
    });
    while (!has_started) std::this_thread::yield();
    const Expected<> result = spool_.remove_file(file);
    writer.join();
    ASSERT_EQ(read_file(directory_ / "log", 100), "replacement") << result.has_value();
  }
}

TEST_F(StoredFilesTest, DirectoryThatBecomesALinkIsNotFollowed) {
  std::filesystem::create_directory(directory_ / "logs");
  write_file("logs/engine", "content");
  const TakenFile file = take_file("logs/engine");
  std::filesystem::rename(directory_ / "logs", directory_ / "moved");
  std::filesystem::create_directory_symlink("moved", directory_ / "logs");
  EXPECT_FALSE(spool_.remove_file(file));
  EXPECT_TRUE(std::filesystem::exists(directory_ / "moved/engine"));
}

}  // namespace
}  // namespace haul::agent
