// Followed logs, through renames, deletions and changes of their rule.
#include <fstream>

#include "truck/agent/io/testing/faulty_spool.h"
#include "truck/agent/io/testing/follow_fixture.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

TEST_F(FollowTest, AppendToAnOpenLogIsCommittedWithinASecond) {
  std::ofstream writer(path_);
  start_agent();
  for (std::uint64_t size = 5; size < 100; size += 5) {
    writer << "line\n" << std::flush;
    const Duration start_time = get_time();
    run_until_committed(size);
    EXPECT_LT(get_time() - start_time, 1s);
    run_agent(size * 7ms);
  }
}

TEST_F(FollowTest, OpenLogWithTheHeaderOfAnotherIsSoonCommitted) {
  const std::string header(2000, 'h');
  start_agent();
  append_line(header + "first engine");
  std::ofstream writer(spool_.directory / "engine-2.log");
  writer << header << "second" << std::flush;
  EXPECT_TRUE(run_agent(3s, [&] { return get_ingest().contents.size() == 2; }));
}

TEST_F(FollowTest, IdleOpenLogNeitherFailsNorCompletesNorBlocks) {
  std::ofstream writer(path_);
  writer << "first" << std::flush;
  start_agent();
  run_agent(5min);
  spool_.write_file("video", "content");
  run_until_removed("video");
  EXPECT_EQ(agent_->get_status().last_error, "");
  EXPECT_THAT(list_complete_versions("engine.log"), IsEmpty());
  writer << " second";
  writer.close();
  run_until_removed("engine.log");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("first second"));
}

TEST_F(FollowTest, RenamedLogCompletesOnlyAfterItsWriterHasClosedIt) {
  std::ofstream writer = start_with_open_log();
  rotate_by_rename();
  append_line("next");
  rotate_by_rename();
  run_agent(10s);
  EXPECT_THAT(list_complete_versions("engine.log"), IsEmpty());
  writer << " two";
  writer.close();
  expect_versions({"one two", "next"});
  EXPECT_LT(get_time(), 20s);
}

TEST_F(FollowTest, DeletedLogIsSavedToItsEnd) {
  start_agent();
  append_line("one");
  spool_.append_to_file("engine.log", " two");
  remove(path_);
  append_line("next");
  expect_versions({"one two", "next"});
}

TEST_F(FollowTest, QuickRotationsKeepTheirOrder) {
  start_agent();
  run_agent(1s);
  std::vector<std::string> versions;
  for (int index = 1; index < 10; ++index) {
    spool_.write_file("engine.log", versions.emplace_back(std::to_string(index)));
    run_agent(4ms);  // The file is observed, but not yet open.
    rename(path_, get_path(index));
  }
  expect_versions(versions);
}

TEST_F(FollowTest, FirstBytesOfAnEmptyLogTakeANewOrdinal) {
  start_agent();
  append_line("");
  run_agent(5s);
  spool_.write_file("video", "content");
  run_until_removed("video");
  const upload::Ordinal video_ordinal = agent_events_.back().ordinal;
  append_line("first");
  EXPECT_GT(agent_events_.back().ordinal, video_ordinal);
}

TEST_F(FollowTest, LogThatIsRewrittenAndDeletedBeforeItsFirstSyncKeepsItsPosition) {
  start_agent();
  run_agent(1s);
  state_disk_.get_conditions().is_blocked = true;
  append_line("draft");
  spool_.write_file("engine.log", "first");
  remove(path_);
  append_line("second");
  state_disk_.get_conditions().is_blocked = false;
  expect_versions({"draft", "first", "second"});
}

struct RotationCase {
  bool copies = false;
  bool is_offline = false;
  bool restarts = false;
  bool follows_rotated_names = false;
};

class RotationTest : public FollowTest, public testing::WithParamInterface<int> {
 protected:
  RotationCase case_{(GetParam() & 1) != 0, (GetParam() & 2) != 0, (GetParam() & 4) != 0,
                     (GetParam() & 8) != 0};
};

TEST_P(RotationTest, VersionsJoinToWhatWasWritten) {
  if (case_.is_offline) network_->add_outage(0, {0s, 100s});
  if (case_.follows_rotated_names) config_.spool.rules.rules[0].pattern = "*";
  start_agent();
  std::vector<std::string> versions;
  for (int index = 0; index < 4; ++index) {
    append_line(fmt::format("start {},", index));
    append_line("middle,");
    run_agent(5s);
    if (case_.restarts) stop_agent();
    spool_.append_to_file("engine.log", "unseen");
    case_.copies ? rotate_by_copy() : rotate_by_rename();
    if (case_.restarts) start_agent();
    versions.push_back(fmt::format("start {},middle,unseen", index));
  }
  append_line("last");
  versions.emplace_back("last");
  expect_versions(versions);
}

INSTANTIATE_TEST_SUITE_P(All, RotationTest, testing::Range(0, 16));

TEST_F(FollowTest, PreallocatedLogWaitsUntilItIsClosed) {
  std::string content(100'000, '\0');
  std::ofstream writer(path_);
  writer << content << std::flush;
  start_agent();
  for (std::size_t offset = 5000; offset < content.size(); offset += 5000) {
    run_agent(1s);
    content[offset] = 'x';
    spool_.overwrite_start("engine.log", content);
  }
  EXPECT_THAT(get_ingest().contents, SizeIs(1));
  writer.close();
  run_until_removed("engine.log");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre(content));
}

TEST_F(FollowTest, DeletedLogSurvivesAReload) {
  network_->add_outage(0, {0s, 10s});
  start_agent();
  append_line("one");
  remove(path_);
  append_line("next");
  for (int count = 0; count < 2; ++count) agent_->set_config(now_, config_);
  expect_versions({"one", "next"});
}

TEST_F(FollowTest, DeletedLogSurvivesTheReplacementOfTheAgent) {
  network_->add_outage(0, {0s, 10s});
  start_agent();
  append_line("one");
  remove(path_);
  append_line("next");
  start_agent(agent_->make_handover());
  expect_versions({"one", "next"});
}

TEST_F(FollowTest, DeletedLogSurvivesAReadError) {
  const auto file_system = std::make_shared<FaultySpool>(spool_.file_system);
  config_.file_system = file_system;
  network_->add_outage(0, {0s, 10s});
  start_agent();
  append_line("one");
  remove(path_);
  run_agent(1s);
  file_system->faults->fails_reads = true;
  run_agent(1s);
  file_system->faults->fails_reads = false;
  run_agent(1min);
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("one"));
}

TEST_F(FollowTest, PreallocatedLogThatIsWrittenAndRotatedWhileTheAgentIsStoppedIsReadAgain) {
  std::string content = generate_content(4'000'000);
  spool_.write_file("engine.log", content);
  start_agent();
  run_until_committed(content.size());
  // After a rewrite the log is read only once it is closed and stable, so its stat is a proof.
  content[100'000] ^= 1;
  spool_.overwrite_start("engine.log", content);
  run_agent(20s);
  stop_agent();
  content[200'000] ^= 1;
  spool_.overwrite_start("engine.log", content);
  rotate_by_rename();
  start_agent();
  run_until_removed("engine.log.1");
  EXPECT_TRUE(list_complete_versions("engine.log.1") == std::vector{content});
}

TEST_F(FollowTest, FileInAnotherDirectoryContinuesALogOnlyWithItsBytes) {
  const std::string header(2000, 'h');
  start_agent();
  append_line(header + "log");
  spool_.write_file("other/engine.log.1", header + "other");
  spool_.write_file("engine.log", "");
  run_until_removed("other/engine.log.1");
  EXPECT_THAT(list_complete_versions("other/engine.log.1"), ElementsAre(header + "other"));
  append_line("next");
  create_directory(spool_.directory / "old");
  copy_file(path_, spool_.directory / "old/engine.log.1");
  resize_file(path_, 0);
  run_until_removed("old/engine.log.1");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre(header + "log", "next"));
}

TEST_F(FollowTest, ReusedFileIsTheLatestVersion) {
  network_->add_outage(0, {0s, 20s});
  start_agent();
  append_line("generation 1");
  rotate_by_rename();
  append_line("generation 2");
  rename(path_, get_path(2));
  rename(get_path(1), path_);
  spool_.write_file("engine.log", "generation 3");
  expect_versions({"generation 1", "generation 2", "generation 3"});
}

TEST_F(FollowTest, RotatedLogThatStaysOpenBlocksNoLaterVersion) {
  std::ofstream writer = start_with_open_log();
  rotate_by_rename();
  append_line("next");
  rotate_by_rename();
  run_until_removed("engine.log.1");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("next"));
  writer << " two";
  writer.close();
  expect_versions({"one two", "next"});
}

TEST_F(FollowTest, DeletedLogThatWasOvertakenSurvivesAReload) {
  std::ofstream writer = start_with_open_log();
  remove(path_);
  append_line("next");
  run_until_removed("engine.log");
  agent_->set_config(now_, config_);
  writer << " two";
  writer.close();
  run_agent(10s);
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("one two", "next"));
}

TEST_F(FollowTest, RefusedLogBlocksNoLaterVersion) {
  get_ingest().max_upload_size = 10;
  start_agent();
  append_line("above the limit");
  rotate_by_rename();
  append_line("next");
  rotate_by_rename();
  run_until_removed("engine.log.1");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("next"));
  EXPECT_TRUE(spool_.has_file("engine.log.2"));
}

TEST_F(FollowTest, HardLinkIsAFileOfItsOwn) {
  start_agent();
  append_line("one");
  create_hard_link(path_, spool_.directory / "incident");
  run_agent(10s);
  remove(path_);
  run_agent(10s);
  EXPECT_THAT(list_complete_versions("incident"), ElementsAre("one"));
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("one"));
}

TEST_F(FollowTest, LogIsHeldOnceItsRuleIsOnRequest) {
  for (const bool restarts : {false, true}) {
    config_.spool.rules.rules = {{.pattern = "*.log", .settle_time = 2min, .follows = true}};
    start_agent();
    append_line("sent");
    run_agent(2s);
    config_.spool.rules.rules = {{.pattern = "*.log", .is_on_request = true}};
    restarts ? start_agent() : agent_->set_config(now_, config_);
    agent_events_.clear();
    append_line("held");
    run_agent(5s);
    EXPECT_THAT(agent_events_, IsEmpty());
    EXPECT_EQ(agent_->get_status().on_request_file_count, 1U);
  }
}

TEST_F(FollowTest, MovedLogTakesTheRuleOfItsNewPath) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules = {
      {.pattern = "incidents/*"},
      {.pattern = "*.log", .upload_class = {0, LinkPolicy::kUnmeteredOnly}, .follows = true}};
  create_directory(spool_.directory / "incidents");
  std::ofstream writer(path_);
  writer << "one" << std::flush;
  start_agent();
  run_agent(2s);
  rename(path_, spool_.directory / "incidents/engine.log");
  writer.close();
  run_until_removed("incidents/engine.log");
}

TEST_F(FollowTest, LogThatIsDeletedDuringABackoffIsSaved) {
  const auto file_system = std::make_shared<FaultySpool>(spool_.file_system);
  config_.file_system = file_system;
  start_agent();
  append_line("one");
  file_system->faults->fails_reads = true;
  append_line(" two");
  remove(path_);
  file_system->faults->fails_reads = false;
  run_agent(1min);
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("one two"));
}

TEST_F(FollowTest, GrowingLogReachesItsDeadlineAcrossARestart) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules[0] = {.pattern = "*.log",
                                  .upload_class = {0, LinkPolicy::kUnmeteredOnly},
                                  .deadline = 2h,
                                  .settle_time = 1h,
                                  .follows = true};
  append_line("one");
  start_agent();
  run_agent(5s);
  stop_agent();
  clock_offset_ = 3h;
  append_line(" two");
  last_write_time(path_, std::chrono::file_clock::now() + clock_offset_);
  start_agent();
  run_until_committed(7);
}

TEST_F(FollowTest, OvertakenLogThatReturnsToTheSpoolKeepsItsNameAndOrder) {
  std::ofstream writer = start_with_open_log();
  const TemporarySpool outside;
  rename(path_, outside.directory / "log");
  append_line("next");
  run_until_removed("engine.log");
  agent_->set_config(now_, config_);
  run_agent(5s);
  rename(outside.directory / "log", get_path(7));
  writer.close();
  run_until_removed("engine.log.7");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("one", "next"));
}

TEST_F(FollowTest, OvertakenLogKeepsItsRuleUnderItsNewName) {
  config_.spool.rules.rules.push_back({.pattern = "*", .is_expendable = true});
  std::ofstream writer = start_with_open_log();
  rotate_by_rename();
  append_line("next");
  run_until_removed("engine.log");
  writer.close();
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules[0].upload_class.link_policy = LinkPolicy::kUnmeteredOnly;
  config_.spool.min_free_bytes = UINT64_MAX;
  for (int count = 0; count < 2; ++count) {
    start_agent();
    run_agent(20s);
    EXPECT_TRUE(spool_.has_file("engine.log.1"));
  }
}

TEST_F(FollowTest, LogThatWaitsForALinkBlocksNoLaterVersionWithAnotherRule) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules = {{.pattern = "incident"},
                               {.pattern = "*.log",
                                .upload_class = {0, LinkPolicy::kUnmeteredOnly},
                                .settle_time = 1h,
                                .follows = true}};
  start_agent();
  append_line("one");
  rotate_by_rename();
  append_line("next");
  rename(path_, spool_.directory / "incident");
  run_until_removed("incident");
}

TEST_F(FollowTest, SingleRunCompletesALogBehindAnOpenOne) {
  config_.runs_once = true;
  std::ofstream writer = start_with_open_log();
  rotate_by_rename();
  append_line("next");
  rotate_by_rename();
  run_agent(10ms);
  ASSERT_TRUE(run_agent(1min, [&] { return agent_->poll_drained(now_); }));
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("next"));
}

TEST_F(FollowTest, HardLinkStaysAFileOfItsOwnThroughAReload) {
  network_->add_outage(0, {0s, 20s});
  start_agent();
  append_line("one");
  create_hard_link(path_, spool_.directory / "incident");
  run_agent(6s);
  remove(path_);
  run_agent(3s);
  agent_->set_config(now_, config_);
  run_until_removed("incident");
  EXPECT_THAT(list_complete_versions("incident"), ElementsAre("one"));
}

TEST_F(FollowTest, DeadlineOfAnEmptyLogStartsWithItsFirstBytes) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules[0].upload_class.link_policy = LinkPolicy::kUnmeteredOnly;
  config_.spool.rules.rules[0].deadline = 20s;
  start_agent();
  append_line("");
  run_agent(25s);
  append_line("one");
  run_agent(5s);
  EXPECT_THAT(get_ingest().contents, IsEmpty());
}

TEST_F(FollowTest, DrainSavesAppendedZerosButNotPreallocatedOnes) {
  const std::string zeros(64 * kKibibyte, '\0');
  spool_.write_file("appended.log", "one" + zeros);
  spool_.write_file("filled.log", "one" + zeros);
  spool_.write_file("sparse.log", "one");
  resize_file(spool_.directory / "sparse.log", kMebibyte);
  start_agent();
  run_agent(2s);
  std::fstream(spool_.directory / "filled.log").seekp(3) << "two";
  run_agent(2s);
  agent_->handle_local_request(now_, control::DrainQuery{1}, [](const auto&) {});
  run_agent(10s);
  std::map<std::string, std::size_t> sizes;
  for (const auto& [key, content] : get_ingest().contents) sizes[key.name] = content.bytes.size();
  EXPECT_EQ(sizes, (decltype(sizes){
                       {"appended.log", 3 + zeros.size()}, {"filled.log", 6}, {"sparse.log", 3}}));
}

}  // namespace
}  // namespace haul::agent
