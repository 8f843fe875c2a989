#include "truck/agent/io/unsent_backups.h"

#include <gmock/gmock.h>

#include "base/file.h"
#include "truck/agent/io/overflow_backups.h"
#include "truck/agent/io/testing/temporary_spool.h"
#include "truck/agent/state/backup_path.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

class UnsentBackupsTest : public testing::Test {
 protected:
  UnsentBackupsTest() { add_log("engine.log", "sent unsent", 4); }

  void add_log(const std::string& name, const std::string& content, std::uint64_t offset) {
    spool_.write_file(name, content);
    const std::uint64_t number = ++last_number_;
    snapshot_.logs.push_back({.file = spool_.file_system->open_file(name).value(),
                              .name = name,
                              .record_number = number});
    snapshot_.committed_offsets[number] = offset;
  }

  // Returns the contents of the backups after two updates.
  std::vector<std::string> update_backups(Duration interval = 3s,
                                          std::uint64_t min_free_bytes = 0) {
    for (OpenLog& log : snapshot_.logs) log.stat = log.file->read_stat().value();
    for (int count = 0; count < 2; ++count)
      backups_.update_backups(now_ += interval, snapshot_, min_free_bytes);
    return read_files(state_.directory);
  }

  // Returns the contents of the files that it adds to the spool.
  std::vector<std::string> lose_first_record(std::uint64_t min_free_bytes = 0) {
    snapshot_ = {};
    backups_.update_backups(
        now_, {.lost_records = {{.number = 1, .name = "engine.log", .is_truncated = true}}},
        min_free_bytes);
    return read_files(spool_.directory);
  }

  // Renames the first log, which gets `content`. Returns the other contents of the spool.
  std::vector<std::string> rotate_first_log(const std::string& content) {
    spool_.write_file("engine.log", content);
    rename(spool_.directory / "engine.log", spool_.directory / "old.log");
    const std::map<std::uint64_t, FileRecord> records{
        {1, {.number = 1, .name = "engine.log", .path = "old.log", .is_followed = true}}};
    OpenLog log = snapshot_.logs.at(0);
    log.stat = log.file->read_stat().value();
    // After a start, the first update precedes the opening of the log.
    for (const std::vector<OpenLog>& logs : {std::vector<OpenLog>{}, {log}})
      backups_.update_backups(now_, make_log_snapshot(records, logs, {}), 0);
    EXPECT_THAT(read_files(state_.directory), IsEmpty());
    return read_files(spool_.directory);
  }

  static std::vector<std::string> read_files(const std::filesystem::path& directory) {
    std::vector<std::string> contents;
    for (const auto& entry : std::filesystem::recursive_directory_iterator(directory)) {
      if (entry.is_regular_file() && entry.path().extension() != ".log")
        contents.push_back(read_file(entry.path(), kMebibyte).value());
    }
    return contents;
  }

  TemporarySpool spool_;
  TemporarySpool state_;
  UnsentBackups backups_{spool_.directory, state_.directory, "-1.deleted", /*budget_bytes=*/0};
  LogSnapshot snapshot_;
  std::uint64_t last_number_ = 0;
  TimePoint now_;
};

TEST_F(UnsentBackupsTest, LogHasABackupOnlyWhileItsCommitsLag) {
  EXPECT_THAT(update_backups(1s), IsEmpty());
  EXPECT_THAT(update_backups(), ElementsAre(" unsent"));
  spool_.append_to_file("engine.log", " more");
  EXPECT_THAT(update_backups(), ElementsAre(" unsent more"));
  snapshot_.committed_offsets[1] = snapshot_.logs[0].stat.size;
  EXPECT_THAT(update_backups(), IsEmpty());
}

TEST_F(UnsentBackupsTest, SpoolGetsOnlyTheUncommittedBytesFromBeforeTheTruncation) {
  update_backups();
  snapshot_.committed_offsets[1] = 5;
  spool_.write_file("engine.log", "the next log is longer");
  update_backups();
  EXPECT_THAT(lose_first_record(), ElementsAre("unsent"));
  EXPECT_THAT(update_backups(), IsEmpty());
}

TEST_F(UnsentBackupsTest, BackupOmitsTheHoleOfAnEarlierTruncation) {
  resize_file(spool_.directory / "engine.log", 0);
  resize_file(spool_.directory / "engine.log", 16 * kMebibyte);
  spool_.append_to_file("engine.log", "unsent");
  update_backups();
  spool_.write_file("engine.log", "");
  EXPECT_TRUE(lose_first_record() == std::vector<std::string>{"unsent"});
}

TEST_F(UnsentBackupsTest, LogThatIsTruncatedAndRotatedPublishesItsBackup) {
  update_backups();
  EXPECT_THAT(rotate_first_log(""), ElementsAre(" unsent"));
}

TEST_F(UnsentBackupsTest, LogThatRegrowsAndIsRotatedPublishesItsBackup) {
  update_backups();
  EXPECT_THAT(rotate_first_log("the next log is longer"), ElementsAre(" unsent"));
}

TEST_F(UnsentBackupsTest, RotationOfAnIntactPreallocatedLogAddsNoFile) {
  spool_.append_to_file("engine.log", std::string(5, '\0'));
  update_backups();
  EXPECT_THAT(rotate_first_log("head unsent more"), IsEmpty());
}

TEST_F(UnsentBackupsTest, LogThatShrinksUnderItsRecordPublishesItsBackup) {
  update_backups();
  spool_.write_file("engine.log", "next");
  update_backups();
  EXPECT_THAT(read_files(spool_.directory), ElementsAre(" unsent"));
}

TEST_F(UnsentBackupsTest, LogThatBecomesZerosUnderItsRecordPublishesItsBackupOnce) {
  snapshot_.logs[0].is_waiting = true;
  update_backups();
  spool_.write_file("engine.log", "header" + std::string(5, '\0') + "next");
  for (int count = 0; count < 10; ++count) update_backups();
  EXPECT_THAT(read_files(spool_.directory), ElementsAre(" unsent"));
}

TEST_F(UnsentBackupsTest, ZerosPublishTheBackupOfALogWhoseWaitHasEnded) {
  snapshot_.logs[0].is_waiting = true;
  update_backups();
  snapshot_.logs[0].is_waiting = false;
  update_backups();
  spool_.write_file("engine.log", std::string(11, '\0') + "next");
  update_backups();
  EXPECT_THAT(read_files(spool_.directory), ElementsAre(" unsent"));
}

TEST_F(UnsentBackupsTest, LogThatNeverWaitedKeepsItsBackupUntilItLosesItsRecord) {
  update_backups();
  spool_.write_file("engine.log", std::string(11, '\0') + "next");
  EXPECT_THAT(update_backups(), ElementsAre(" unsent"));
  EXPECT_THAT(read_files(spool_.directory), IsEmpty());
  EXPECT_THAT(lose_first_record(), ElementsAre(" unsent"));
}

// The copy may be deleted before it is saved.
TEST_F(UnsentBackupsTest, WaitingLogPublishesItsBackupDespiteACopyInTheSpool) {
  snapshot_.logs[0].is_waiting = true;
  spool_.write_file("engine.log.1.log", "head unsent more");
  update_backups();
  spool_.write_file("engine.log", "head" + std::string(12, '\0'));
  update_backups();
  EXPECT_THAT(read_files(spool_.directory), ElementsAre(" unsent"));
}

// After fallocate(), SEEK_HOLE may not report the hole that a truncation left.
TEST_F(UnsentBackupsTest, LargeLogPublishesItsBackupForZerosWithOrWithoutAHole) {
  constexpr std::size_t kSize = 256 * kKibibyte;
  for (const std::string name : {"allocated.log", "sparse.log"}) {
    add_log(name, std::string(kSize, name[0]), 0);
    snapshot_.logs.back().is_waiting = true;
  }
  for (int count = 0; count < 20; ++count) update_backups();
  spool_.overwrite_start("allocated.log", std::string(kSize, '\0'));
  resize_file(spool_.directory / "sparse.log", 0);
  resize_file(spool_.directory / "sparse.log", kSize);
  update_backups();
  const std::vector expected{std::string(kSize, 'a'), std::string(kSize, 's')};
  EXPECT_TRUE(std::ranges::is_permutation(read_files(spool_.directory), expected));
}

TEST_F(UnsentBackupsTest, UpdatedHeaderDoesNotStopTheExtensionOfASmallBackup) {
  add_log("video.log", "1 frames", 0);
  update_backups();
  spool_.write_file("video.log", "2 frames more");
  EXPECT_THAT(update_backups(), testing::Contains("1 frames more"));
}

TEST_F(UnsentBackupsTest, LogThatIsUpdatedInPlaceUnderItsRecordAddsNoFile) {
  snapshot_.logs[0].is_waiting = true;
  update_backups();
  spool_.write_file("engine.log", "updated" + std::string(3, '\0') + "bytes");
  for (int count = 0; count < 10; ++count) update_backups();
  EXPECT_THAT(read_files(spool_.directory), IsEmpty());
}

TEST_F(UnsentBackupsTest, PublicationKeepsTheMinimumOfFreeSpace) {
  update_backups();
  spool_.write_file("engine.log", "");
  EXPECT_THAT(lose_first_record(space(spool_.directory).capacity), IsEmpty());
  EXPECT_THAT(read_files(state_.directory), IsEmpty());
}

TEST_F(UnsentBackupsTest, StartRestoresABackupOnlyAboveTheMinimumOfFreeSpace) {
  const std::string name =
      make_hidden_backup_name("engine.log", ".0-0-7.truncated", BackupKind::kIncomplete);
  ASSERT_TRUE(write_overflow_backup(state_.directory, *snapshot_.logs[0].file, name, ".temporary"));
  restore_overflow_backups(state_.directory, spool_.directory, "-1.deleted",
                           space(spool_.directory).capacity);
  EXPECT_THAT(read_files(spool_.directory), IsEmpty());
  restore_overflow_backups(state_.directory, spool_.directory, "-1.deleted", 0);
  EXPECT_THAT(read_files(spool_.directory), ElementsAre("sent unsent"));
}

TEST_F(UnsentBackupsTest, RewrittenHeaderAddsNoFile) {
  update_backups();
  spool_.overwrite_start("engine.log", "head");
  EXPECT_THAT(lose_first_record(), IsEmpty());
}

TEST_F(UnsentBackupsTest, BackupIsRemovedNearTheMinimumOfFreeSpace) {
  EXPECT_THAT(update_backups(), SizeIs(1));
  EXPECT_THAT(update_backups(3s, space(spool_.directory).capacity), IsEmpty());
}

TEST_F(UnsentBackupsTest, BudgetLimitsOnlyFastLogsThatWereNeverTruncated) {
  const std::string content(500'000, 'x');
  add_log("video.log", content, 0);
  std::ranges::reverse(snapshot_.logs);
  EXPECT_THAT(update_backups(),
              testing::UnorderedElementsAre(
                  " unsent", SizeIs(testing::Le(2 * UnsentBackups::kBudgetBytesPerUpdate))));
  spool_.write_file("engine.log", "");
  lose_first_record();
  add_log("engine.log", content, 0);
  EXPECT_THAT(update_backups(), ElementsAre(SizeIs(content.size())));
}

}  // namespace
}  // namespace haul::agent
