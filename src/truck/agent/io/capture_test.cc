// Captures after a reboot, without a truncation token, and what they cost.
#include <fstream>

#include "truck/agent/io/testing/faulty_spool.h"
#include "truck/agent/io/testing/follow_fixture.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class CaptureTest : public FollowTest {
 protected:
  // The log and its capture keep `log_size` and `capture_size` bytes.
  void lose_power(std::uint64_t log_size, std::uint64_t capture_size) {
    stop_agent();
    boot_id_ += "later";
    resize_file(path_, log_size);
    for (const auto& entry :
         std::filesystem::directory_iterator(spool_.directory / kCaptureDirectory)) {
      if (entry.path().filename() != "journal")
        resize_file(entry.path(), 48 * kKibibyte + capture_size);
    }
  }
};

TEST_F(CaptureTest, JournalRestoresTheSentBytesAndTheNextVersionStartsAtTheCut) {
  start_agent();
  append_line("old,");
  for (int count = 0; count < 3; ++count) {
    run_agent(50s);
    append_line("line,");
  }
  append_line("unsynced");
  lose_power(/*log_size=*/14, /*capture_size=*/4);
  append_line("after the reboot");
  start_agent();
  expect_versions({"old,line,line,line,unsynced", "after the reboot"});
  EXPECT_THAT(list_complete_versions("engine.log.gap"),
              ElementsAre("{\"size\":27,\"cause\":\"reboot\"}\n"));
}

TEST_F(CaptureTest, LogThatIsCutAndThenRotatedIsSavedOnce) {
  start_agent();
  append_line("first,");
  append_line("unsynced");
  lose_power(/*log_size=*/6, /*capture_size=*/6);
  rotate_by_rename();
  start_agent();
  expect_versions({"first,unsynced"});
}

TEST_F(CaptureTest, IntactLogContinuesItsUploadAfterAReboot) {
  start_agent();
  append_line("first,");
  append_line("second,");
  lose_power(/*log_size=*/13, /*capture_size=*/6);
  append_line("third");
  start_agent();
  expect_versions({"first,second,third"});
  EXPECT_THAT(list_complete_versions("engine.log.gap"), IsEmpty());
}

TEST_F(CaptureTest, AppendsSyncNeitherTheLogNorTheState) {
  const auto file_system = std::make_shared<FaultySpool>(spool_.file_system);
  config_.file_system = file_system;
  start_agent();
  append_line("first");
  run_agent(3s);
  const FileRecord record = agent_->get_state().records.begin()->second;
  for (int count = 0; count < 10; ++count) append_line("line,");
  EXPECT_EQ(agent_events_.back().committed_offset, 55U);
  EXPECT_EQ(agent_->get_state().records.begin()->second, record);
  EXPECT_THAT(file_system->faults->synced_paths, IsEmpty());
}

TEST_F(CaptureTest, CopyOfAPreallocatedLogThatLacksTheLastLineIsNotUploaded) {
  start_agent();
  append_line("copied" + std::string(100'000, '\0'));
  copy_file(path_, get_path(1));
  spool_.overwrite_start("engine.log", "copied, and later");
  run_agent(20ms);
  resize_file(path_, 0);
  run_until_removed("engine.log.1");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("copied, and later"));
  EXPECT_EQ(count_uploads(), 1U);
}

TEST_F(CaptureTest, CommittedBytesAreNoBacklog) {
  start_agent();
  append_line("committed");
  EXPECT_EQ(agent_->get_status().backlog_bytes, 0U);
  agent_->set_paused(true);
  append_line("unsent");
  EXPECT_EQ(agent_->get_status().backlog_bytes, 6U);
}

TEST_F(CaptureTest, CaptureKeepsTheRuleOfItsLog) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules[0].upload_class.link_policy = LinkPolicy::kUnmeteredOnly;
  start_agent();
  append_line("first");
  resize_file(path_, 0);
  run_agent(10s);
  start_agent();
  run_agent(10s);
  EXPECT_THAT(get_ingest().contents, IsEmpty());
}

TEST_F(CaptureTest, CaptureOfATruncatedLogIsExpendableOnlyIfItsLogIs) {
  network_->add_outage(0, {0s, 1h});
  config_.spool.rules.rules = {
      {.pattern = "debug.log", .settle_time = 1h, .follows = true, .is_expendable = true},
      {.pattern = "*.log", .settle_time = 1h, .follows = true}};
  start_agent();
  for (const char* name : {"debug.log", "engine.log"}) {
    spool_.write_file(name, "content");
    run_agent(1s);
    spool_.write_file(name, "");
  }
  config_.spool.min_free_bytes = UINT64_MAX;
  agent_->set_config(now_, config_);
  run_agent(20s);
  EXPECT_EQ(agent_->get_status().dropped_file_count, 1U);
  EXPECT_EQ(agent_->get_status().dropped_bytes, 7U);
  // Both empty logs, and the truncated engine.log with its gap record.
  EXPECT_EQ(agent_->get_status().backlog_file_count, 4U);
}

TEST_F(CaptureTest, WithoutATokenAChangedEndStartsAVersionButAChangedHeaderDoesNot) {
  config_.capture_file_system = spool_.captures = make_posix_captures(
      spool_.directory, [](FileDescriptor) {}, /*uses_token=*/false);
  const std::string banner(5000, 'b');
  start_agent();
  append_line(banner + "first");
  spool_.write_file("engine.log", banner + "second");
  run_agent(1s);
  spool_.overwrite_start("engine.log", "B");
  ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  EXPECT_TRUE(list_complete_versions("engine.log") ==
              (std::vector{banner + "first", 'B' + banner.substr(1) + "second"}));
}

TEST_F(CaptureTest, LowSpaceKeepsTheCaptureOfADeletedLog) {
  network_->add_outage(0, {0s, 1min});
  start_agent();
  append_line("unsent");
  remove(path_);
  config_.spool.min_free_bytes = UINT64_MAX;
  agent_->set_config(now_, config_);
  run_agent(10s);
  start_agent();
  expect_versions({"unsent"});
}

TEST_F(CaptureTest, LinesAfterManyWrittenZerosSurviveATruncation) {
  network_->add_outage(0, {0s, 1min});
  const std::string zeros(5 * kMebibyte, '\0');
  start_agent();
  for (const std::string& text : {std::string("first"), zeros, std::string("second")})
    append_line(text);
  append_line(zeros + "third" + zeros);
  run_agent(2s);
  resize_file(path_, 0);
  ASSERT_TRUE(run_agent(10min, [&] { return !list_complete_versions("engine.log").empty(); }));
  EXPECT_TRUE(list_complete_versions("engine.log") ==
              std::vector{"first" + zeros + "second" + zeros + "third"});
}

TEST_F(CaptureTest, GapRecordCountsUncapturedBytes) {
  config_.spool.rules.rules[0].captures = false;
  start_agent();
  append_line("uncaptured");
  resize_file(path_, 0);
  run_agent(20s);
  EXPECT_THAT(list_complete_versions("engine.log.gap"),
              ElementsAre("{\"size\":10,\"cause\":\"truncation\"}\n"));
}

TEST_F(FollowTest, CaptureThatOneRunCannotLoadStaysBehindItsSuccessor) {
  const auto file_system = std::make_shared<FaultySpool>(spool_.file_system);
  config_.file_system = file_system;
  start_agent();
  agent_->set_paused(true);
  append_line("first");
  remove(path_);
  run_agent(10s);
  file_system->faults->unreadable_directory = kCaptureDirectory;
  start_agent();
  agent_->set_paused(false);
  append_line("second");
  run_until_removed("engine.log");
  run_agent(10s);
  EXPECT_FALSE(agent_->report_outcome());
  file_system->faults->unreadable_directory.reset();
  start_agent();
  ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  EXPECT_EQ(list_complete_versions("engine.log").back(), "second");
  EXPECT_EQ(count_uploads(), 2U);
}

}  // namespace
}  // namespace haul::agent
