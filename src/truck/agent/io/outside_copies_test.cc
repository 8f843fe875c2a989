#include "truck/agent/io/outside_copies.h"

#include <fcntl.h>
#include <gtest/gtest-spi.h>

#include <set>
#include <tuple>

#include "base/file.h"
#include "base/rotated_name.h"
#include "truck/agent/io/testing/follow_fixture.h"

namespace haul::agent {
namespace {

// The spool has a parent of its own, so that the search finds no file of another test.
class OutsideCopyTest : public FollowTest {
 protected:
  OutsideCopyTest() {
    create_directory(near_.directory / "spool");
    config_.find_copies =
        CopySearch{{near_.directory / "spool", [](FileDescriptor) {}}, {far_.directory / "conf.d"}};
    start_agent();
    append_line("sent");
    stop_agent();
  }

  void expect_version(const std::string& expected) {
    remove(path_);
    start_agent();
    expect_versions({expected});
  }

  TemporarySpool near_;
  TemporarySpool far_;
};

TEST_F(OutsideCopyTest, CopyInTheOlddirOfLogrotateContinuesTheLog) {
  far_.write_file("conf.d/engine", fmt::format("engine.log {{\r\n  olddir \"{}/old logs\" \r\n}}",
                                               far_.directory.native()));
  far_.write_file("old logs/engine.log-20270110", "sent unsent");
  expect_version("sent unsent");
  EXPECT_TRUE(far_.has_file("old logs/engine.log-20270110"));
}

TEST_F(OutsideCopyTest, CopyNearTheSpoolContinuesTheLog) {
  near_.write_file("archive/engine/engine.1.log", "sent unsent");
  expect_version("sent unsent");
}

TEST_F(OutsideCopyTest, CopyThatTheNextRotationReplacesStartsNoVersion) {
  near_.write_file("old/engine.log.1", "sent unsent");
  remove(path_);
  start_agent();
  agent_->set_paused(true);
  run_agent(10s);
  near_.write_file("old/engine.log.1", "a later generation");
  run_agent(10s);
  agent_->set_paused(false);
  expect_versions({"sent unsent"});
}

TEST_F(OutsideCopyTest, OtherFilesAreNotUploaded) {
  near_.write_file("old/engine.log.1", "other bytes");
  near_.write_file("old/engine-2.log.1", "sent by another log");
  near_.write_file("spool/other/engine.log.1", "sent by another log in the spool");
  near_.write_file("old/engine.log.2", "sent by an earlier generation");
  last_write_time(near_.directory / "old/engine.log.2", last_write_time(path_) - 1s);
  near_.write_file("old/engine.log.3.gz", "\x1f\x8b damaged");
  expect_version("sent");
}

TEST_F(OutsideCopyTest, CopyThatMayBelongToAnUnfollowedLogKeepsItsName) {
  config_.spool.rules.rules.insert(config_.spool.rules.rules.begin(), {.pattern = "other/*"});
  spool_.write_file("other/engine.log", "");
  const FileDescriptor writer(
      ::open((spool_.directory / "other/engine.log").c_str(), O_WRONLY | O_CLOEXEC));
  spool_.write_file("old/engine.log.1", "sent by an unfollowed log");
  remove(path_);
  start_agent();
  run_agent(5min);
  EXPECT_THAT(list_complete_versions("engine.log"), testing::ElementsAre("sent"));
  EXPECT_THAT(list_complete_versions("old/engine.log.1"),
              testing::ElementsAre("sent by an unfollowed log"));
}

TEST_F(OutsideCopyTest, CopyOfTheLogOfAnotherProgramIsNotUploaded) {
  near_.write_file("other/engine.log", "");
  near_.write_file("other/engine.log.1", "sent by an adjacent log");
  far_.write_file("logs/engine.log", "");
  far_.write_file("conf.d/other", fmt::format("{}/logs/*.log\n{{\nolddir {}/old/\n}}",
                                              far_.directory.native(), near_.directory.native()));
  near_.write_file("old/engine.log.1", "sent by a configured log");
  expect_version("sent");
}

class UnreadCopyTest : public OutsideCopyTest {
 protected:
  // Each generation is saved once, also after further starts.
  void expect_unread_copies(const std::vector<std::string>& expected_contents) {
    for (const Duration run_time : {Duration(1ms), Duration(20ms), Duration(30s), Duration(5min)}) {
      start_agent();
      run_agent(run_time);
    }
    std::vector<std::string> contents;
    std::set<std::string> names;  // Copies with one modification time are versions of one name.
    for (const auto& [key, content] : get_ingest().contents) {
      if (remove_rotation_time(key.name) == "engine.log" && names.insert(key.name).second)
        std::ranges::copy(list_complete_versions(key.name), std::back_inserter(contents));
    }
    EXPECT_THAT(contents, testing::UnorderedElementsAreArray(expected_contents));
  }
};

TEST_F(UnreadCopyTest, LaterCopiesAreSavedUnderDatedNames) {
  near_.write_file("old/engine.log.3", "sent unsent");
  near_.write_file("old/engine.log.2", "second");
  near_.write_file("other/engine.log.2", "of an unknown log");
  near_.write_file("old/engine.log.1", "sent third");
  spool_.write_file("engine.log", "latest");
  expect_unread_copies({"second", "sent third"});
  EXPECT_THAT(list_complete_versions("engine.log"), testing::ElementsAre("sent unsent", "latest"));
}

TEST_F(UnreadCopyTest, CopyWithTheModificationTimeOfItsPredecessorIsSaved) {
  near_.write_file("old/engine.log.2", "sent unsent");
  near_.write_file("old/engine.log.1", "second");
  last_write_time(near_.directory / "old/engine.log.2",
                  last_write_time(near_.directory / "old/engine.log.1"));
  spool_.write_file("engine.log", "latest");
  expect_unread_copies({"second"});
}

TEST_F(UnreadCopyTest, CopyThatIsDatedAfterTheNextLogIsSaved) {
  near_.write_file("old/engine.log.2", "sent unsent");
  spool_.write_file("engine.log", "latest");
  near_.write_file("old/engine.log.1", "second");
  last_write_time(near_.directory / "old/engine.log.1", last_write_time(path_) + 1s);
  expect_unread_copies({"second"});
}

TEST_F(UnreadCopyTest, ConfigurationIdentifiesACopyWithoutItsPredecessor) {
  far_.write_file("conf.d/engine", fmt::format("{}/spool/*.log {{\nolddir {}/old\n}}",
                                               near_.directory.native(), far_.directory.native()));
  far_.write_file("old/engine.log.1", "second");
  remove(path_);
  expect_unread_copies({"second"});
}

TEST_F(UnreadCopyTest, CopyOfALogThatWasEmptyIsSaved) {
  start_agent();
  run_agent(1s);
  near_.write_file("old/engine.log.2", "sent");
  resize_file(path_, 0);
  run_agent(10s);
  stop_agent();
  near_.write_file("old/engine.log.1", "second");
  spool_.write_file("engine.log", "");
  expect_unread_copies({"second"});
}

TEST_F(UnreadCopyTest, CopiesOfCapturedGenerationsAreNotSavedAgain) {
  start_agent();
  run_agent(1s);
  for (const auto& [copy, next_content] :
       {std::pair("old/engine.log.2", "second"), {"old/engine.log.1", "third"}}) {
    near_.write_file(copy, read_file(path_, kKibibyte).value());
    spool_.write_file("engine.log", next_content);
    run_agent(1s);
  }
  run_agent(10s);
  expect_unread_copies({});
  EXPECT_THAT(list_complete_versions("engine.log"),
              testing::ElementsAre("sent", "second", "third"));
}

// The agent is suspended whenever run_agent() does not run. Each date is set, so no result depends
// on the real clock. The parameters are whether a rotation copies the renamed log, as `renamecopy`
// does, and the interval between the modification times of the generations.
class SuspendedAgentTest : public UnreadCopyTest,
                           public testing::WithParamInterface<std::tuple<bool, Duration>> {
 protected:
  SuspendedAgentTest() {
    create_directory(near_.directory / "old");
    config_.find_copies = [this, find_copies = config_.find_copies](const CopyQuery& query,
                                                                    const CopyVisitor& visitor) {
      ++search_count_;
      find_copies(query, visitor);
    };
    start_agent();
    run_agent(1s);
  }

  void rotate_log(const std::string& next_content) {
    const auto [makes_copy, interval] = GetParam();
    const auto time = last_write_time(path_);
    // A later copy has a lower index, as with logrotate.
    const auto copy_path = near_.directory / fmt::format("old/engine.log.{}", next_index_--);
    const auto new_path = makes_copy ? spool_.directory / "engine.log.tmp" : copy_path;
    rename(path_, new_path);
    if (makes_copy) {
      copy_file(new_path, copy_path);
      last_write_time(copy_path, time);
      remove(new_path);
    }
    spool_.write_file("engine.log", next_content);
    last_write_time(path_, time + interval);
  }

  int search_count_ = 0;
  int next_index_ = 9;
};

TEST_P(SuspendedAgentTest, GenerationsBetweenRotationsAreSavedOnce) {
  for (const std::string content : {"sent second", "third", "latest"}) rotate_log(content);
  run_agent(5min);
  expect_unread_copies({"sent second", "third"});
  EXPECT_THAT(list_complete_versions("engine.log"), testing::ElementsAre("sent", "latest"));
}

TEST_P(SuspendedAgentTest, GenerationBetweenTwoDeletionsIsSaved) {
  for (const std::string content : {"second", "latest"}) {
    const auto time = last_write_time(path_);
    const auto copy_path = near_.directory / fmt::format("old/engine.log.{}", next_index_--);
    copy_file(path_, copy_path);
    last_write_time(copy_path, time);
    remove(path_);
    spool_.write_file("engine.log", content);
    last_write_time(path_, time + std::get<Duration>(GetParam()));
  }
  run_agent(1min);
  expect_unread_copies({"second"});
}

TEST_P(SuspendedAgentTest, RestartAfterTheSearchSavesNoGenerationAgain) {
  std::ofstream writer(path_, std::ios::app);  // It keeps the first generation incomplete.
  for (const std::string content : {"second", "latest"}) rotate_log(content);
  run_agent(1min);
  EXPECT_GT(search_count_, 0);
  stop_agent();
  writer.close();
  expect_unread_copies({"second"});
}

TEST_P(SuspendedAgentTest, CopyThatExtendsTheNextLogIsSaved) {
  for (const std::string content : {"header second", "header"}) rotate_log(content);
  last_write_time(near_.directory / "old/engine.log.8", last_write_time(path_));
  run_agent(1min);
  expect_unread_copies({"header second"});
}

TEST_P(SuspendedAgentTest, StopIncludesTheSearch) {
  for (const std::string content : {"second", "latest"}) rotate_log(content);
  agent_->prepare_stop();
  ASSERT_TRUE(run_agent(1min, [&] { return agent_->has_flushed_captures(); }));
  EXPECT_EQ(search_count_, 1);
  stop_agent();
  expect_unread_copies({"second"});
}

TEST_P(SuspendedAgentTest, ObservedRotationsStartNoSearch) {
  const std::ofstream writer(path_, std::ios::app);
  for (const std::string content : {"second", "third", "latest"}) {
    rotate_log(content);
    run_agent(content == "second" ? 500ms : 10s);
  }
  EXPECT_EQ(search_count_, 0);
}

INSTANTIATE_TEST_SUITE_P(Rotations, SuspendedAgentTest,
                         testing::Combine(testing::Bool(),
                                          testing::Values(Duration(0s), Duration(1s))));

// Two logs have one base name and one header, and only can0 has a frame in its copy.
class CommonHeaderTest : public OutsideCopyTest {
 protected:
  CommonHeaderTest() {
    start_agent();
    for (const std::string bus : {"can1", "can0"}) {
      spool_.write_file(bus + "/frames.log", "header");
      run_agent(2s);
    }
    stop_agent();
    for (const std::string bus : {"can0", "can1"}) remove_all(spool_.directory / bus);
  }

  void expect_frames(const std::string& can0_content) {
    start_agent();
    run_agent(5min);
    EXPECT_EQ(list_complete_versions("can0/frames.log"), std::vector{can0_content});
    EXPECT_THAT(list_complete_versions("can1/frames.log"), testing::ElementsAre("header"));
  }
};

TEST_F(CommonHeaderTest, DirectoryIdentifiesTheCopy) {
  near_.write_file("old/can0/frames.log.1", "header frame");
  expect_frames("header frame");
}

TEST_F(CommonHeaderTest, DirectoryIdentifiesTheCopyInTheSpool) {
  spool_.write_file("can0/old/frames.log.1", "header frame");
  expect_frames("header frame");
}

TEST_F(CommonHeaderTest, ConfigurationIdentifiesTheCopy) {
  far_.write_file("conf.d/frames", fmt::format("'{}/spool/can0/*.log' {{\nolddir {}/old\n}}",
                                               near_.directory.native(), far_.directory.native()));
  far_.write_file("old/frames.log.1", "header frame");
  expect_frames("header frame");
}

TEST_F(CommonHeaderTest, AmbiguousCopyContinuesNoLog) {
  near_.write_file("old/frames.log.1", "header frame");
  expect_frames("header");
}

TEST_F(CommonHeaderTest, AmbiguousCopyInTheSpoolKeepsItsName) {
  spool_.write_file("old/frames.log.1", "header frame");
  expect_frames("header");
  EXPECT_THAT(list_complete_versions("old/frames.log.1"), testing::ElementsAre("header frame"));
}

// Its copies are dated after the agent's last search.
class AbsentLogTest : public UnreadCopyTest {
 protected:
  AbsentLogTest() {
    start_agent();
    run_until_removed("engine.log");
    run_agent(10s);
  }

  void write_copy(const std::string& path, const std::string& content) {
    near_.write_file(path, content);
    last_write_time(near_.directory / path, std::chrono::file_clock::now() + 1s);
  }
};

TEST_F(AbsentLogTest, LogThatIsRotatedDuringAStopIsSavedOnce) {
  stop_agent();
  write_copy("old/engine.log.1", "second");
  write_copy("staging/engine_1.log", "of another program");
  near_.write_file("old/engine.log.2", "sent");
  last_write_time(near_.directory / "old/engine.log.2", std::chrono::file_clock::now() - 1h);
  spool_.write_file("engine.log", "");
  expect_unread_copies({"second"});
}

// Open; see journal/bugs/clock_ahead_disables_copy_search.md.
TEST_F(AbsentLogTest, LogOfAFastClockHidesNoLaterCopy) {
  spool_.write_file("engine.log", "second");
  last_write_time(path_, std::chrono::file_clock::now() + 2h);
  run_until_removed("engine.log");
  run_agent(10s);
  stop_agent();
  write_copy("old/engine.log.1", "third");
  start_agent();
  run_agent(5min);
  ASSERT_GE(count_uploads(), 2U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_uploads(), 3U), "count_uploads");
}

// Open, as is the next; see journal/copies-outside-the-spool.md.
TEST_F(AbsentLogTest, CopyOfALogThatWasNeverFollowedIsSaved) {
  stop_agent();
  write_copy("old/other.log.1", "first");
  spool_.write_file("other.log", "second");
  start_agent();
  run_until_removed("other.log");
  ASSERT_GE(count_uploads(), 2U);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(count_uploads(), 3U), "count_uploads");
}

TEST_F(OutsideCopyTest, SearchVisitsEveryCopy) {
  constexpr int kCopyCount = 1025;
  far_.write_file("conf.d/engine", fmt::format("{}/spool/engine.log {{\nolddir {}/old\n}}",
                                               near_.directory.native(), far_.directory.native()));
  for (int index = 1; index <= kCopyCount; ++index)
    far_.write_file(fmt::format("old/engine.log.{}", index), "line");
  int visit_count = 0;
  config_.find_copies({"engine.log"}, [&](const OutsideCopy&) { return ++visit_count < 0; });
  ASSERT_GE(visit_count, 1024);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(visit_count, kCopyCount), "visit_count");
}

TEST_F(AbsentLogTest, CopyOfAnEmptyLogDuringASuspensionIsSavedOnce) {
  spool_.write_file("engine.log", "");
  run_agent(10s);
  write_copy("old/engine.log.1", "second");
  spool_.append_to_file("engine.log", "latest");
  run_agent(10s);
  EXPECT_EQ(count_uploads(), 3U);
  expect_unread_copies({"second"});
}

TEST_F(AbsentLogTest, LogThatIsRenamedDuringASuspensionIsSavedOnce) {
  spool_.write_file("engine.log", "second");
  write_copy("old/engine.log.1", "second");
  remove(path_);
  run_agent(10s);
  EXPECT_EQ(count_uploads(), 2U);
  expect_unread_copies({"second"});
}

TEST_F(UnreadCopyTest, LogThatRepeatsItsHeaderHidesNoTruncation) {
  near_.write_file("old/engine.log.1", "sent first");
  spool_.append_to_file("engine.log", " second");
  expect_unread_copies({});
  EXPECT_THAT(list_complete_versions("engine.log"),
              testing::ElementsAre("sent first", "sent second"));
}

TEST_F(UnreadCopyTest, CopyOfAnIntactLogEndsNoGeneration) {
  near_.write_file("old/engine.log.1", "sent first");
  spool_.append_to_file("engine.log", " first second");
  expect_unread_copies({});
  EXPECT_THAT(list_complete_versions("engine.log"), testing::ElementsAre("sent first second"));
}

TEST_F(UnreadCopyTest, LinesAfterTheEndOfAnUnsavedLogAreSaved) {
  start_agent();
  agent_->set_paused(true);
  run_agent(3min);
  stop_agent();
  near_.write_file("old/engine.log.1", "sent unsent");
  last_write_time(near_.directory / "old/engine.log.1", last_write_time(path_) + 1s);
  spool_.write_file("engine.log", "latest");
  start_agent();
  agent_->set_paused(false);
  run_agent(1min);
  expect_unread_copies({"sent unsent"});
}

TEST_F(UnreadCopyTest, KillAfterTheDeletionOfASavedLogHidesNoRotation) {
  start_agent();
  run_until_removed("engine.log");
  run_agent(20ms);
  stop_agent();
  near_.write_file("old/engine.log.1", "second");
  last_write_time(near_.directory / "old/engine.log.1", std::chrono::file_clock::now() + 1s);
  expect_unread_copies({"second"});
}

TEST_F(UnreadCopyTest, TwoGenerationsThatEndTogetherTakeEachCopyOnce) {
  const auto truncate_log = [&, time = std::chrono::file_clock::now()](
                                int index, const std::string& next_content) {
    const auto path = near_.directory / fmt::format("old/engine.log.{}", 9 - index);
    near_.write_file(path.lexically_relative(near_.directory), read_file(path_, kKibibyte).value());
    last_write_time(path, time + index * 1s);
    spool_.write_file("engine.log", next_content);
  };
  start_agent();
  run_agent(1s);
  truncate_log(1, "second");
  run_agent(2900ms);
  truncate_log(2, "third");
  truncate_log(3, "latest");
  run_until(get_time() + 1s);
  run_agent(1min);
  expect_unread_copies({"third"});
}

}  // namespace
}  // namespace haul::agent
