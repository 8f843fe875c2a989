// spool.min_free_space, on a truck without a link.
#include <gtest/gtest-spi.h>

#include <fstream>

#include "truck/agent/io/testing/agent_fixture.h"
#include "truck/agent/io/testing/faulty_spool.h"

namespace haul::agent {
namespace {

class SpaceTest : public AgentFixture {
 protected:
  SpaceTest() {
    network_->add_outage(0, {0s, 1h});
    config_.file_system = file_system_;
    config_.spool.min_free_bytes = kGibibyte;
    file_system_->faults->get_free_bytes = [this] {
      return kGibibyte - missing_bytes_ + agent_->get_status().dropped_file_count * 4096;
    };
  }

  std::uint64_t count_drops(std::uint64_t missing_bytes) {
    run_agent(10s);
    missing_bytes_ = missing_bytes;
    run_agent(5s);
    return agent_->get_status().dropped_file_count;
  }

  std::shared_ptr<FaultySpool> file_system_ = std::make_shared<FaultySpool>(spool_.file_system);
  std::uint64_t missing_bytes_ = 0;
};

TEST_F(SpaceTest, SmallFilesCountWithTheirBlocks) {
  config_.spool.rules.rules = {{.pattern = "*", .is_expendable = true}};
  for (int index = 0; index < 100; ++index)
    spool_.write_file(std::to_string(index), generate_content(200));
  start_agent();
  EXPECT_EQ(count_drops(5 * 4096), 5U);
}

// Open; see journal/bugs/truncation_without_space_loses_bytes.md.
TEST_F(SpaceTest, TruncationLosesNoByteOfALogWithoutACapture) {
  config_.spool.rules.rules = {{.pattern = "*.log", .settle_time = 1h, .follows = true}};
  missing_bytes_ = kMebibyte;
  spool_.write_file("engine.log", "line");
  start_agent();
  run_agent(10s);
  resize_file(spool_.directory / "engine.log", 0);
  run_agent(10s);
  run_until(1h);
  ASSERT_TRUE(run_agent(5min, [&] { return !list_complete_versions("engine.log.gap").empty(); }));
  run_agent(10s);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(list_complete_versions("engine.log"), testing::Contains("line")), "engine.log");
}

TEST_F(SpaceTest, LogThatIsMovedToAProtectedPathStays) {
  config_.spool.rules.rules = {
      {.pattern = "incidents/*"},
      {.pattern = "logs/*.log", .settle_time = 1h, .follows = true, .is_expendable = true}};
  const std::map<std::string, std::string> moves{{"logs/a.log", "incidents/a.log"},
                                                 {"logs/b.log", "incidents/b.log.1"},
                                                 {"logs/c.log", "kept"},
                                                 {"logs/d.log", "logs/d.log.1"}};
  create_directory(spool_.directory / "incidents");
  for (const auto& [name, path] : moves) spool_.write_file(name, name);
  start_agent();
  run_agent(1s);
  for (const auto& [name, path] : moves) rename(spool_.directory / name, spool_.directory / path);
  EXPECT_EQ(count_drops(kMebibyte), 1U);
  EXPECT_FALSE(spool_.has_file("logs/d.log.1"));
}

TEST_F(SpaceTest, CopyOfAProtectedLogStaysWhileItIsUnidentified) {
  config_.spool.rules.rules = {{.pattern = "*.log", .settle_time = 1h, .follows = true},
                               {.pattern = "*", .settle_time = 250ms, .is_expendable = true}};
  spool_.write_file("engine.log", "line");
  start_agent();
  EXPECT_EQ(count_drops(kMebibyte), 0U);
  copy_file(spool_.directory / "engine.log", spool_.directory / "engine.log.1");
  run_agent(2s);
  resize_file(spool_.directory / "engine.log", 0);
  EXPECT_EQ(count_drops(kMebibyte), 0U);
}

TEST_F(SpaceTest, DeletedExpendableLogIsReleased) {
  config_.spool.rules.rules = {
      {.pattern = "*.log", .settle_time = 1h, .follows = true, .is_expendable = true}};
  const TemporarySpool outside;
  for (const char* name : {"deleted.log", "moved.log"}) spool_.write_file(name, "line");
  start_agent();
  run_agent(1s);
  remove(spool_.directory / "deleted.log");
  rename(spool_.directory / "moved.log", outside.directory / "moved.log");
  EXPECT_EQ(count_drops(kMebibyte), 1U);
  EXPECT_EQ(agent_->get_status().backlog_file_count, 1U);
}

TEST_F(SpaceTest, BackupOfATruncatedLogIsExpendableOnlyIfItsLogIs) {
  config_.spool.rules.rules = {{.pattern = "debug.log", .follows = true, .is_expendable = true},
                               {.pattern = "engine.log", .follows = true},
                               {.pattern = "*.mp4", .is_expendable = true}};
  for (Duration age = 4h; const char* name : {"incomplete-engine.log.0-4-7.truncated",
                                              "incomplete-debug.log.0-4-7.truncated", "clip.mp4"}) {
    spool_.write_file(name, "content");
    last_write_time(spool_.directory / name, std::chrono::file_clock::now() - (age -= 1h));
  }
  start_agent();
  EXPECT_EQ(count_drops(4096), 1U);
  EXPECT_TRUE(spool_.has_file("clip.mp4"));
  EXPECT_EQ(count_drops(kMebibyte), 2U);
  EXPECT_TRUE(spool_.has_file("incomplete-engine.log.0-4-7.truncated"));
}

TEST_F(SpaceTest, LogIsCapturedWithin250MillisecondsOfTheReturnOfSpace) {
  config_.spool.rules.rules = {{.pattern = "*.log", .settle_time = 1h, .follows = true}};
  std::uint64_t free_bytes = 0;
  file_system_->faults->get_free_bytes = [&] { return free_bytes; };
  start_agent();
  // The return falls into each part of the 500 ms between two polls.
  for (const Duration delay : {0ms, 125ms, 250ms, 375ms}) {
    const std::string name = fmt::format("{}.log", delay / 1ms);
    free_bytes = 0;
    spool_.write_file(name, "line");
    run_agent(5s + delay);
    free_bytes = 100 * kGibibyte;
    run_agent(250ms);
    resize_file(spool_.directory / name, 0);
    run_agent(1s);
  }
  run_until(get_time() + 1h);  // The end of the outage.
  for (const char* name : {"0.log", "125.log", "250.log", "375.log"}) {
    EXPECT_TRUE(run_agent(2min, [&] { return !list_complete_versions(name).empty(); }));
    EXPECT_THAT(list_complete_versions(name), testing::Contains("line")) << name;
  }
}

TEST_F(SpaceTest, NewStateWaitsForItsOrders) {
  config_.spool.rules.rules = {{.pattern = "*", .is_expendable = true}};
  spool_.write_file("clip", "content");
  missing_bytes_ = 4096;
  start_agent();
  run_agent(9s);
  EXPECT_TRUE(spool_.has_file("clip"));
  run_agent(3s);
  EXPECT_FALSE(spool_.has_file("clip"));
}

TEST_F(SpaceTest, CopyThatLosesTheNameOfItsLogKeepsItsProtection) {
  config_.spool.rules.rules = {{.pattern = "*.log", .settle_time = 1h, .follows = true},
                               {.pattern = "*", .is_expendable = true}};
  spool_.write_file("engine.log", "line");
  start_agent();
  run_agent(1s);
  spool_.write_file("old/engine.log.1", "line");
  spool_.append_to_file("engine.log", " after the copy");
  run_agent(1s);
  spool_.write_file("engine.log", "");
  EXPECT_EQ(count_drops(kMebibyte), 0U);
}

TEST_F(SpaceTest, OldestLogsWithoutACaptureAreDeletedFirst) {
  config_.spool.rules.rules = {
      {.pattern = "*.log", .settle_time = 1s, .follows = true, .is_expendable = true}};
  start_agent();
  for (int index = 0; index < 8; ++index) {
    const std::string name = fmt::format("{}.log", index);
    spool_.write_file(name, "line");
    last_write_time(spool_.directory / name, std::chrono::file_clock::now() - 1h + index * 1s);
    run_agent(260ms);
  }
  EXPECT_EQ(count_drops(4 * 4096), 4U);
  for (int index = 0; index < 8; ++index)
    EXPECT_EQ(spool_.has_file(fmt::format("{}.log", index)), index >= 4) << index;
}

TEST_F(SpaceTest, FileOfAnUnsetClockIsAsOldAsItsDiscoveryAlsoAfterARestart) {
  config_.spool.rules.rules = {{.pattern = "*.mp4", .is_expendable = true}};
  clock_offset_ = std::chrono::seconds(config_.identity.not_before) -
                  std::chrono::system_clock::now().time_since_epoch();
  const auto write_clip = [&](const std::string& name, Duration age) {
    spool_.write_file(name, "content");
    last_write_time(spool_.directory / name, std::chrono::file_clock::now() + clock_offset_ - age);
  };
  write_clip("old.mp4", 7 * 24h);
  write_clip("undated.mp4", 50 * 365 * 24h);
  start_agent();
  run_agent(20min);
  write_clip("new.mp4", -10min);
  start_agent();
  EXPECT_EQ(count_drops(4096), 1U);
  EXPECT_FALSE(spool_.has_file("old.mp4"));
  EXPECT_EQ(count_drops(8192), 2U);
  EXPECT_TRUE(spool_.has_file("new.mp4"));
}

}  // namespace
}  // namespace haul::agent
