// Closed files: their ids, their reads and their removal.
#include <fcntl.h>

#include <fstream>

#include "truck/agent/io/descriptor_path.h"
#include "truck/agent/io/testing/agent_fixture.h"
#include "truck/agent/io/testing/faulty_spool.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::SizeIs;
using Versions = std::vector<std::string>;

class AgentTest : public AgentFixture {
 protected:
  static std::uint64_t count_read_bytes() {
    std::string label;
    std::uint64_t byte_count = 0;
    std::ifstream("/proc/self/io") >> label >> byte_count;
    return byte_count;
  }

  void start_upload() {
    spool_.write_file("video", content_);
    start_agent();
    run_until_committed(1'000'000);
  }

  void expect_only_version() {
    run_until_removed("video");
    EXPECT_TRUE(list_complete_versions("video") == Versions{content_});
  }

  std::string content_ = generate_content(4'000'000);
};

TEST_F(AgentTest, ReadsAFileOnceAndCommitsBeforeItHasReadAll) {
  content_ = generate_content(30'000'000);
  const std::uint64_t start_count = count_read_bytes();
  start_upload();
  EXPECT_LT(count_read_bytes() - start_count, 12'000'000);
  expect_only_version();
  EXPECT_NEAR(count_read_bytes() - start_count, 30'000'000, 100'000);
}

TEST_F(AgentTest, ResumesAfterAPowerLossWithoutReadingThePrefixAgain) {
  content_ = generate_content(30'000'000);
  start_upload();
  run_until_committed(20'000'000);
  const std::uint64_t start_count = count_read_bytes();
  start_agent();
  expect_only_version();
  EXPECT_LT(count_read_bytes() - start_count, 22'000'000);
  EXPECT_LT(get_ingest().appended_bytes, 31'000'000);
}

TEST_F(AgentTest, AnIdIsStoredOnlyAfterARestart) {
  spool_.write_file("video", content_);
  get_ingest().open_failure = ingest::FailedReply{{ErrorCause::kUnavailable, "no quorum"}};
  for (const ingest::IdOrigin origin : {ingest::IdOrigin::kOwn, ingest::IdOrigin::kStored}) {
    start_agent();
    get_ingest().open_requests.clear();
    ASSERT_TRUE(run_agent(1min, [&] { return get_ingest().open_requests.size() > 1; }));
    EXPECT_EQ(get_ingest().open_requests.back().id_origin, origin);
  }
}

TEST_F(AgentTest, ResendsFromTheStartIfTheServerHasLostThePrefix) {
  content_ = generate_content(14'000'000);
  start_upload();
  run_until_committed(7'000'000);
  stop_agent();
  upload::MemoryIngest::Content& content = get_ingest().contents.begin()->second;
  content.committed_offset = 1000;
  get_ingest().discard_unsynced_state();
  start_agent();
  expect_only_version();
  EXPECT_THAT(get_ingest().contents, SizeIs(1));
}

TEST_F(AgentTest, FileThatGrowsKeepsItsIdEvenAcrossARestart) {
  start_upload();
  for (const bool restarts : {false, true, false}) {
    if (restarts) stop_agent();
    spool_.append_to_file("video", "more");
    content_ += "more";
    if (restarts) start_agent();
    run_agent(500ms);
  }
  expect_only_version();
  EXPECT_THAT(get_ingest().contents, SizeIs(1));
}

TEST_F(AgentTest, RewrittenFileGetsANewIdEvenIfItGrewOrKeptItsTime) {
  for (const bool restarts : {false, true}) {
    for (const std::string suffix : {"", "index"}) {
      get_ingest().contents.clear();
      content_ = generate_content(4'000'000);
      start_upload();
      if (restarts) stop_agent();
      const auto time = last_write_time(spool_.directory / "video");
      content_.replace(0, 6, "header").append(suffix);
      spool_.overwrite_start("video", content_);
      last_write_time(spool_.directory / "video", time);
      if (restarts) start_agent();
      expect_only_version();
      EXPECT_THAT(get_ingest().contents, SizeIs(2));
    }
  }
}

TEST_F(AgentTest, EachFileUnderANameIsAVersionOfItsOwn) {
  start_agent();
  for (const std::string content : {"open", "closed", "open", "open"}) {
    spool_.write_file("door", content);
    run_until_removed("door");
  }
  EXPECT_THAT(list_complete_versions("door"), ElementsAre("open", "closed", "open", "open"));
}

TEST_F(AgentTest, CompletionKeepsItsIdAndOrdinalThroughAPowerLossAtAnyTime) {
  config_.spool.rules.default_rule.settle_time = 50ms;
  for (Duration delay = 40ms; delay < 600ms; delay += 2ms) {
    const std::string name = std::to_string(delay / 1ms);
    spool_.write_file(name, "content");
    agent_events_.clear();
    start_agent();
    run_agent(delay);
    start_agent();
    run_until_removed(name);
    std::set<upload::Ordinal> ordinals;
    for (const upload::UploadEvent& event : agent_events_) {
      if (event.kind == upload::EventKind::kCompleted) ordinals.insert(event.ordinal);
    }
    ASSERT_THAT(ordinals, SizeIs(1)) << name;
    ASSERT_THAT(list_complete_versions(name), SizeIs(1)) << name;
  }
}

TEST_F(AgentTest, WriterThatOpensTheFileDuringItsRemovalLosesNothing) {
  spool_.write_file("log", "one");
  // A path descriptor is a resolved name that does not count as a writer.
  const FileDescriptor resolved_name(::open((spool_.directory / "log").c_str(), O_PATH));
  start_agent();
  run_until_removed("log");
  std::ofstream(get_descriptor_path(resolved_name.get()), std::ios::app) << " two";
  run_agent(10s);
  EXPECT_THAT(list_complete_versions("log"), ElementsAre("one", "one two"));
}

TEST_F(AgentTest, OldStateCannotJoinTwoContents) {
  content_ = generate_content(14'000'000);
  start_upload();
  const auto old_state = state_disk_.take_snapshot();
  run_until_committed(12'500'000);
  stop_agent();
  state_disk_.restore_snapshot(*old_state);
  content_[12'000'000] ^= 1;
  spool_.overwrite_start("video", content_);
  start_agent();
  expect_only_version();
}

TEST_F(AgentTest, RemovedUploadStartsANewVersion) {
  start_upload();
  get_ingest().remove_versions();
  expect_only_version();
}

TEST_F(AgentTest, IdDerivesFromTheContentWhileTheStateIsUnwritable) {
  state_disk_.get_conditions().write_failure_probability = 1;
  start_upload();
  start_agent();
  expect_only_version();
  ASSERT_THAT(get_ingest().contents, SizeIs(1));
  EXPECT_EQ(get_ingest().contents.begin()->first.upload_id,
            upload::derive_upload_id({content_.size(), compute_sha256(to_bytes(content_))}));
}

TEST_F(AgentTest, EachHardLinkCompletesOnce) {
  spool_.write_file("0", "content");
  for (int index = 1; index < 20; ++index) {
    create_hard_link(spool_.directory / "0", spool_.directory / std::to_string(index));
  }
  start_agent();
  ASSERT_TRUE(run_agent(1min, [&] { return is_empty(spool_.directory); }));
  EXPECT_EQ(
      std::ranges::count(agent_events_, upload::EventKind::kCompleted, &upload::UploadEvent::kind),
      20);
}

TEST_F(AgentTest, TemporaryFileIsUploadedAnHourAfterItsDiscoveryWhateverItsDate) {
  spool_.write_file("clip.part", "last minute");
  clock_offset_ = 2h;
  start_agent();
  run_agent(30min);
  agent_->set_config(now_, config_);
  run_agent(29min + 50s);
  EXPECT_THAT(get_ingest().contents, SizeIs(0));
  EXPECT_EQ(agent_->get_status().backlog_file_count, 0);
  run_until_removed("clip.part");
  EXPECT_THAT(list_complete_versions("clip.part"), ElementsAre("last minute"));
}

TEST_F(AgentTest, HugeFilesDelayNoOther) {
  for (const std::string name : {"core.1", "core.2", "core.3"}) {
    spool_.write_file(name, "");
    resize_file(spool_.directory / name, 2 * kGibibyte);
  }
  start_agent();
  run_until_committed(1'000'000);
  spool_.write_file("engine.log", "content");
  EXPECT_TRUE(run_agent(3s, [&] { return !spool_.has_file("engine.log"); }));
}

TEST_F(AgentTest, FileIsSavedSoonAfterALongUnavailabilityOfTheServer) {
  spool_.write_file("clip", "content");
  get_ingest().open_failure = ingest::FailedReply{{ErrorCause::kUnavailable, "rebuilding"}};
  start_agent();
  run_agent(10min);
  get_ingest().open_failure.reset();
  EXPECT_TRUE(run_agent(11s, [&] { return !spool_.has_file("clip"); }));
}

TEST_F(AgentTest, RefusalsAreRateLimitedAndDelayNoNewFile) {
  for (int index = 0; index < 2000; ++index) spool_.write_file(std::to_string(index), "refused");
  get_ingest().open_failure = ingest::FailedReply{{ErrorCause::kLimitExceeded, "too large"}};
  start_agent();
  run_agent(1min);
  EXPECT_LT(get_ingest().open_requests.size(), 400);
  spool_.write_file("engine.log", "content");
  EXPECT_TRUE(
      run_agent(8s, [&] { return get_ingest().open_requests.back().key.name == "engine.log"; }));
}

TEST_F(AgentTest, FileIsDurableBeforeItsCompletion) {
  const auto file_system = std::make_shared<FaultySpool>(spool_.file_system);
  config_.file_system = file_system;
  spool_.write_file("video", "content");
  start_agent();
  ASSERT_TRUE(run_agent(1min, [&] { return !list_complete_versions("video").empty(); }));
  EXPECT_THAT(file_system->faults->synced_paths, ElementsAre("video"));
}

TEST_F(AgentTest, StepOfTheClockAgesNoFile) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules = {
      {.pattern = "*.mp4", .upload_class = {0, LinkPolicy::kUnmeteredOnly}, .deadline = 2h}};
  start_agent();
  for (const char* name : {"clip.part", "clip.mp4"}) spool_.write_file(name, "content");
  run_agent(5s);
  clock_offset_ = 3h;
  run_agent(70s);
  start_agent();
  run_agent(70s);
  EXPECT_THAT(get_ingest().contents, SizeIs(0));
}

TEST_F(AgentTest, TemporaryCopyWithAnOldDateWaitsForItsRename) {
  start_agent();
  spool_.write_file("clip.part", "content");
  last_write_time(spool_.directory / "clip.part", std::chrono::file_clock::now() - 2h);
  run_agent(70s);
  EXPECT_THAT(get_ingest().contents, SizeIs(0));
}

TEST_F(AgentTest, PowerLossJustAfterTheStartOfAnUploadLowersNoCount) {
  config_.links["link0"].is_metered = true;
  start_agent();
  run_agent(1min);
  spool_.write_file("video", content_);
  ASSERT_TRUE(run_agent(1min, [&] { return get_ingest().appended_bytes > 0; }));
  agent_->add_link_bytes("link0", 500'000, 0);
  start_agent();
  EXPECT_THAT(agent_->get_status().links.at(0).month_bytes,
              testing::AllOf(testing::Ge(500'000), testing::Lt(kMebibyte)));
}

// Its one link is metered, so a clip is uploaded once it is an hour old.
class DeadlineTest : public AgentFixture {
 protected:
  DeadlineTest() {
    config_.links["link0"].is_metered = true;
    config_.spool.rules.rules = {
        {.pattern = "*.mp4", .upload_class = {0, LinkPolicy::kUnmeteredOnly}, .deadline = 1h}};
  }
};

TEST_F(DeadlineTest, StepOfTheClockBetweenTwoRunsAgesNoFile) {
  boot_id_ = "boot";
  start_agent();
  spool_.write_file("clip.mp4", "content");
  run_agent(3s);
  clock_offset_ = 3h;
  start_agent();
  run_agent(70s);
  EXPECT_THAT(get_ingest().contents, SizeIs(0));
}

TEST_F(DeadlineTest, LargerStepOfALaterBootAgesNoFile) {
  spool_.write_file("clip.mp4", "content");
  for (const Duration step : {3h, 6h}) {
    clock_offset_ = {};
    start_agent();
    run_agent(2s);
    clock_offset_ = step;
    run_agent(70s);
    stop_agent();
  }
  EXPECT_THAT(get_ingest().contents, SizeIs(0));
}

TEST_F(DeadlineTest, RevertedStepOfTheClockStopsNoAging) {
  spool_.write_file("clip.mp4", "content");
  start_agent();
  for (const Duration offset : {0h, 1000h, 0h}) {
    clock_offset_ = offset;
    run_agent(3s);
  }
  clock_offset_ = 2h;
  start_agent();
  run_until_removed("clip.mp4");
}

}  // namespace
}  // namespace haul::agent
