// The state and the removal of files, on a real file system.
#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <atomic>
#include <thread>

#include "base/file.h"
#include "base/random.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/io/elastic_executor.h"
#include "truck/agent/io/state_directory.h"
#include "truck/agent/io/testing/temporary_spool.h"
#include "truck/agent/state/quarantine.h"
#include "truck/agent/state/state_journal.h"

namespace haul::agent {
namespace {

Removal prepare_removal(const TemporarySpool& spool, const std::string& path) {
  const std::shared_ptr<SpoolFile> file = spool.file_system->open_file(path).value();
  return {path, read_version(*file).value(), file};
}

Expected<bool> remove_file(const TemporarySpool& spool, const Removal& removal) {
  return remove_files(*spool.file_system, get_directory(removal.path), {removal},
                      /*detects_writers=*/true, /*searches_directory=*/false)
      .results.at(0);
}

TEST(StoredFilesTest, StateOfFormatVersion1IsMigrated) {
  Buffer content{0,   0,   0, 1,    0,    0,    0, 0, 0,    0,    0, 7, 0, 0, 0, 38,  1,    0,
                 0,   0,   0, 0x6b, 0x49, 0xd2, 0, 0, 0,    0,    1, 0, 0, 0, 5, 'w', 'w',  'a',
                 'n', '0', 0, 0,    0,    0,    0, 0, 0x5f, 0x04, 0, 0, 0, 0, 0, 1,   0xe2, 0x40};
  content.resize(content.size() + sizeof(Sha256Digest));
  std::ranges::copy(compute_sha256(content), content.end() - sizeof(Sha256Digest));
  const TemporarySpool files;
  files.write_file("state.0", "damaged");
  files.write_file("state.1", to_string_view(content));
  runtime::EventLoop loop;
  ElasticExecutor executor(loop);
  const std::unique_ptr<Disk> disk = make_state_disk(files.directory, executor);
  const AgentState expected{{.is_paused = true,
                             .time_lower_bound = 1'800'000'000,
                             .link_usage = {{"wwan0", 24'324, 123'456}},
                             .format1_change_time_ns = INT64_MAX}};
  StateJournal journal(disk->get_file_system());
  EXPECT_EQ(journal.load_state(), expected);
  ASSERT_TRUE(journal.write_snapshot({expected.truck}, /*generation=*/1));
  EXPECT_FALSE(files.has_file("state.1"));
  EXPECT_EQ(StateJournal(disk->get_file_system()).load_state(), expected);
}

TEST(StoredFilesTest, RemovalSparesAFileThatChangedOrIsOpenForWriting) {
  const TemporarySpool spool;
  spool.write_file("log", "old");
  const Removal old_removal = prepare_removal(spool, "log");
  spool.write_file("log", "new");
  EXPECT_EQ(remove_file(spool, old_removal), false);
  FileDescriptor writer(::open((spool.directory / "log").c_str(), O_WRONLY));
  EXPECT_EQ(remove_file(spool, prepare_removal(spool, "log")), false);
  writer.reset();
  EXPECT_EQ(remove_file(spool, prepare_removal(spool, "log")), true);
  EXPECT_TRUE(is_empty(spool.directory));
}

TEST(StoredFilesTest, RemovalNoticesAMappedWriteOnTmpfs) {
  const TemporarySpool spool("/dev/shm/");
  spool.write_file("log", "old");
  const Removal removal = prepare_removal(spool, "log");
  FileDescriptor writer(::open((spool.directory / "log").c_str(), O_RDWR));
  void* mapping = ::mmap(nullptr, 1, PROT_READ | PROT_WRITE, MAP_SHARED, writer.get(), 0);
  writer.reset();
  // After a read, the write causes no fault, and thus no new modification time.
  auto* byte = static_cast<volatile char*>(mapping);
  *byte = static_cast<char>(*byte + 1);
  ::munmap(mapping, 1);
  EXPECT_EQ(remove_file(spool, removal), false);
}

TEST(StoredFilesTest, RemovalNeverDeletesAConcurrentReplacement) {
  const TemporarySpool spool("/dev/shm/");
  SeededRandom random(1);
  for (int round = 0; round < 300; ++round) {
    remove(spool.directory / "log");
    spool.write_file("log", "old");
    spool.write_file("replacement", "replacement");
    const Removal removal = prepare_removal(spool, "log");
    std::atomic<bool> has_started = false;
    std::jthread writer([&, delay = Duration(random.draw_below(100'000))] {
      has_started = true;
      const auto end_time = std::chrono::steady_clock::now() + delay;
      while (std::chrono::steady_clock::now() < end_time) {
      }
      std::filesystem::rename(spool.directory / "replacement", spool.directory / "log");
    });
    while (!has_started) std::this_thread::yield();
    const Expected<bool> result = remove_file(spool, removal);
    writer.join();
    ASSERT_EQ(read_file(spool.directory / "log", 100), "replacement") << result.value_or(false);
  }
}

TEST(StoredFilesTest, DirectoryThatBecomesALinkIsNotFollowed) {
  const TemporarySpool spool;
  spool.write_file("logs/engine", "content");
  const Removal removal = prepare_removal(spool, "logs/engine");
  std::filesystem::rename(spool.directory / "logs", spool.directory / "moved");
  std::filesystem::create_directory_symlink("moved", spool.directory / "logs");
  EXPECT_EQ(remove_file(spool, removal), false);
  EXPECT_TRUE(spool.has_file("moved/engine"));
}

}  // namespace
}  // namespace haul::agent
