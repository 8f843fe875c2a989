// Followed logs that are truncated, and the copies that continue their uploads.
#include <fstream>
#include <ranges>

#include "truck/agent/io/testing/follow_fixture.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST_F(FollowTest, OlderOfTwoCopiesWithOneHeaderContinuesTheUpload) {
  const std::string header(2000, 'h');
  append_line(header + "first");
  start_agent();
  run_until_committed(header.size() + 5);
  agent_.reset();
  rotate_by_copy();
  append_line(header + "second");
  rotate_by_copy();
  remove(path_);
  start_agent();
  ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  EXPECT_TRUE(list_complete_versions("engine.log") == std::vector{header + "first"});
  EXPECT_TRUE(list_complete_versions("engine.log.1") == std::vector{header + "second"});
}

TEST_F(FollowTest, CopyWithTheSentBytesContinuesTheUploadBeforeAnOlderOne) {
  const std::string header(2000, 'h');
  const std::vector contents{header + "short", header + "longer than the last",
                             header + "last log"};
  append_line(header);
  start_agent();
  run_until_committed(header.size());
  agent_.reset();
  spool_.write_file("engine.log", contents[2]);
  start_agent();
  run_until_committed(contents[2].size());
  agent_.reset();
  write_copies(contents);
  start_agent();
  ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  EXPECT_TRUE(list_complete_versions("engine.log") == std::vector{contents[2]});
  EXPECT_EQ(count_uploads(), contents.size());
}

TEST_F(FollowTest, CopyThatLacksTheLastBytesIsNotUploaded) {
  const std::string header(2000, 'h');
  append_line(header + "first, uncopied");
  start_agent();
  run_until_committed(header.size() + 15);
  agent_.reset();
  write_copies({header + "first", header + "the second log is longer"});
  start_agent();
  ASSERT_TRUE(run_agent(20s, [&] { return is_empty(spool_.directory); }));
  EXPECT_TRUE(list_complete_versions("engine.log") == std::vector{header + "first, uncopied"});
  EXPECT_TRUE(list_complete_versions("engine.log.1") ==
              std::vector{header + "the second log is longer"});
  EXPECT_EQ(count_uploads(), 2U);
}

TEST_F(FollowTest, SlowCopyContinuesTheUpload) {
  config_.spool.rules.rules[0].pattern = "*";
  const std::string content = generate_content(5000);
  start_agent();
  append_line(content);
  std::ofstream writer(get_path(1));
  for (std::size_t offset = 0; offset < content.size(); offset += 500) {
    writer << content.substr(offset, 500) << std::flush;
    run_agent(3s);
  }
  spool_.write_file("engine.log", "next");
  run_agent(5s);
  writer.close();
  expect_versions({content, "next"});
}

TEST_F(FollowTest, TwoQuickTruncationsWithOneHeaderKeepBothNames) {
  const std::string header(2000, 'h');
  const std::vector contents{header + "first", header + "second log"};
  append_line(header);
  start_agent();
  run_until_committed(header.size());
  spool_.append_to_file("engine.log", "first");
  rotate_by_copy();
  spool_.append_to_file("engine.log", contents[1]);
  run_agent(20ms);
  rotate_by_copy();
  run_until_removed("engine.log.1");
  run_until_removed("engine.log.2");
  EXPECT_TRUE(list_complete_versions("engine.log") == contents);
  EXPECT_EQ(count_uploads(), contents.size());
}

TEST_F(FollowTest, LogThatOutgrowsItsOldSizeAfterATruncationIsStillFollowed) {
  std::ofstream writer(path_, std::ios::app);
  start_agent();
  append_line("short");
  rotate_by_copy();
  spool_.append_to_file("engine.log", "longer than before");
  run_until_committed(18);
  EXPECT_LT(get_time(), 4s);
  writer.close();
  expect_versions({"short", "longer than before"});
}

TEST_F(FollowTest, CopyThatIsDeletedAtOnceStillCompletesTheLog) {
  start_agent();
  append_line("one");
  spool_.append_to_file("engine.log", " two");
  rotate_by_copy();
  run_agent(20ms);
  remove(get_path(1));
  append_line("next");
  expect_versions({"one two", "next"});
}

TEST_F(FollowTest, CopyThatLacksSentBytesKeepsTheNameAndTheOrder) {
  start_agent();
  append_line("copied");
  copy_file(path_, get_path(1));
  append_line(" discarded");
  resize_file(path_, 0);
  append_line("next");
  run_until_removed("engine.log");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("copied discarded", "next"));
}

TEST_F(FollowTest, CopyWithoutATruncationIsAFileOfItsOwn) {
  start_agent();
  append_line("one");
  copy_file(path_, get_path(1));
  run_until_removed("engine.log.1");
  EXPECT_THAT(list_complete_versions("engine.log.1"), ElementsAre("one"));
  EXPECT_TRUE(spool_.has_file("engine.log"));
}

TEST_F(FollowTest, TruncatedLogWithoutACopyIsSavedAfterItsGapRecord) {
  start_agent();
  append_line("discarded");
  resize_file(path_, 0);
  append_line("next");
  rotate_by_rename();
  EXPECT_TRUE(run_agent(5s, [&] { return is_empty(spool_.directory); }));
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("discarded", "next"));
  EXPECT_THAT(list_complete_versions("engine.log.gap"),
              ElementsAre("{\"size\":9,\"cause\":\"truncation\"}\n"));
  const auto completion =
      std::ranges::find(agent_events_, upload::EventKind::kCompleted, &upload::UploadEvent::kind);
  EXPECT_EQ(completion->description.name, "engine.log.gap");
  EXPECT_EQ(agent_->get_state().truck.gap_count, 1U);
}

TEST_F(FollowTest, CopiesOfLogsWithEqualHeadsKeepTheirNames) {
  const std::string header(2000, 'h');
  const std::vector<std::string> names{"b/engine.log", "a/engine.log", "a/engine-2.log"};
  start_agent();
  for (const std::string& name : names) {
    spool_.write_file(name, header + name);
    run_agent(5s);
  }
  for (const std::string& name : names | std::views::reverse) {
    copy_file(spool_.directory / name, spool_.directory / (name + ".1"));
    resize_file(spool_.directory / name, 0);
  }
  for (const std::string& name : names) {
    run_until_removed(name + ".1");
    EXPECT_THAT(list_complete_versions(name), ElementsAre(header + name));
  }
}

TEST_F(FollowTest, ContentAfterATruncationHasItsOwnDeadline) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules[0].upload_class.link_policy = LinkPolicy::kUnmeteredOnly;
  config_.spool.rules.rules[0].deadline = 20s;
  start_agent();
  append_line("one");
  run_until_committed(3);
  rotate_by_copy();
  append_line("next");
  run_agent(10s);
  EXPECT_EQ(count_uploads(), 1U);
}

TEST_F(FollowTest, EarlierGenerationWithTheSameHeadContinuesNoLog) {
  network_->add_outage(0, {0s, 20s});
  const std::string header(2000, 'h');
  spool_.write_file("engine.log.1", header + "old");
  last_write_time(get_path(1), std::chrono::file_clock::now() - 1h);
  append_line(header + "newer");
  start_agent();
  run_agent(6s);
  shift_old_logs();
  run_agent(1s);
  rotate_by_copy();
  run_until_removed("engine.log.1");
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre(header + "newer"));
}

TEST_F(FollowTest, TruncatedLogWithANumberedNameIsNoCopy) {
  const std::vector<std::string> names{"can.log", "can-2.log"};
  start_agent();
  for (const std::string& name : names) spool_.write_file(name, "header," + name);
  run_agent(5s);
  for (const std::string& name : names) spool_.write_file(name, "header,");
  run_agent(1500ms);
  for (const std::string& name : names) spool_.append_to_file(name, "next " + name);
  for (const std::string& name : names) run_until_removed(name);
  for (const std::string& name : names)
    EXPECT_THAT(list_complete_versions(name), ElementsAre("header," + name, "header,next " + name));
}

TEST_F(FollowTest, CopyTakesNoDeadlineFromTheRuleOfItsPath) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules[0].upload_class.link_policy = LinkPolicy::kUnmeteredOnly;
  config_.spool.rules.rules.push_back(
      {.pattern = "*", .upload_class = {0, LinkPolicy::kUnmeteredOnly}, .deadline = 5s});
  start_agent();
  append_line("one");
  rotate_by_copy();
  run_agent(20s);
  EXPECT_THAT(get_ingest().contents, IsEmpty());
}

TEST_F(FollowTest, CopyThatTheFirstScanMissesIsNotUploaded) {
  append_line("first");
  start_agent();
  run_until_committed(5);
  stop_agent();
  spool_.write_file("engine.log", "");
  start_agent();
  run_agent(1s);
  spool_.write_file("engine.log.1", "first");
  run_until_removed("engine.log.1");
  EXPECT_THAT(list_complete_versions("engine.log"), testing::Contains("first"));
  EXPECT_THAT(list_complete_versions("engine.log.1"), IsEmpty());
}

TEST_F(FollowTest, NumberedLogThatIsReplacedWhileTheAgentIsStoppedIsNoCopy) {
  spool_.write_file("can.log", "header,");
  spool_.write_file("can-2.log", "header,first");
  start_agent();
  run_agent(6s);
  stop_agent();
  remove(spool_.directory / "can.log");
  spool_.write_file("can-2.log", "header,second");
  start_agent();
  run_until_removed("can-2.log");
  EXPECT_THAT(list_complete_versions("can-2.log"), ElementsAre("header,first", "header,second"));
}

TEST_F(FollowTest, LogThatRegrowsWithinOnePollIsFollowedWithoutACopy) {
  const std::ofstream writer(path_, std::ios::app);
  start_agent();
  // Each append adds 4 bytes, so every second generation starts with the size of the last one.
  for (const std::size_t size : {20, 24, 500, 504, 50'000, 50'004}) {
    const std::size_t version_count = count_uploads();
    spool_.write_file("engine.log", generate_content(size, size));
    run_agent(1s);
    append_line("line");
    run_agent(1s);
    EXPECT_EQ(count_uploads(), version_count + 1) << size;
  }
}

TEST_F(FollowTest, GrowingLogWithUpdatedHeaderIsNotTakenForATruncatedOne) {
  const std::ofstream writer(path_, std::ios::app);
  append_line(generate_content(5000));
  start_agent();
  for (std::uint64_t count = 0; count < 20; ++count) {
    append_line(generate_content(1000, count));
    spool_.overwrite_start("engine.log", fmt::format("count={}", count));
  }
  EXPECT_EQ(count_uploads(), 1U);
}

TEST_F(FollowTest, SmallLogWhoseHeaderChangesWithEachWriteWaitsUntilItIsClosed) {
  const std::ofstream writer(path_, std::ios::app);
  append_line(generate_content(40));
  start_agent();
  for (std::uint64_t count = 0; count < 30; ++count) {
    std::ofstream(path_, std::ios::app) << generate_content(100, count);
    spool_.overwrite_start("engine.log", fmt::format("count={}", count));
    run_agent(1s);
  }
  append_line("The header is not yet updated.");
  run_agent(1s);
  EXPECT_EQ(count_uploads(), 1U);
}

TEST_F(FollowTest, LargeLogThatIsUpdatedEverywhereWaitsUntilItIsClosed) {
  const std::ofstream writer(path_, std::ios::app);
  append_line(generate_content(100'000));
  start_agent();
  for (std::uint64_t count = 1; count < 10; ++count) {
    spool_.overwrite_start("engine.log", generate_content(100'000, 100 + count));
    run_agent(1s);
    append_line("line");
    run_agent(1s);
  }
  EXPECT_EQ(count_uploads(), 1U);
}

// The writer lacks O_APPEND, so the log regains its size with a hole before the next poll.
class SparseLogTest : public FollowTest, public testing::WithParamInterface<int> {
 protected:
  // Returns the content of the log.
  std::string write_generation(const std::string& text) {
    const std::string hole(static_cast<std::size_t>(writer_.tellp()), '\0');
    writer_ << text << std::flush;
    return hole + text;
  }
  [[nodiscard]] bool is_committed(const std::string& expected) const {
    return std::ranges::any_of(get_ingest().contents, [&](const auto& entry) {
      return entry.second.committed_offset == expected.size() &&
             to_string_view(entry.second.bytes) == expected;
    });
  }

  std::ofstream writer_{path_};
  const std::string text_ = generate_content(GetParam()) + "end";
};

TEST_P(SparseLogTest, EachGenerationIsCommittedWhileTheLogIsOpen) {
  start_agent();
  for (int index = 0; index < 4; ++index) {
    resize_file(path_, 0);
    // From 4 KiB on, trailing zeros count as preallocated.
    const std::string content = write_generation(text_ + std::string(index * 1300UL, '\0'));
    run_agent(3s);
    EXPECT_TRUE(is_committed(content)) << index;
  }
}

TEST_P(SparseLogTest, EachCopyCompletesItsGeneration) {
  std::vector versions{write_generation(text_)};
  start_agent();
  for (int index = 0; index < 4; ++index) {
    run_agent(5s);
    if (index == 2) stop_agent();
    rotate_by_copy();
    versions.push_back(write_generation(text_));
    if (index == 2) start_agent();
  }
  writer_.close();
  ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  EXPECT_TRUE(list_complete_versions("engine.log") == versions);
}

TEST_P(SparseLogTest, EachGenerationWithoutACopySurvivesAnOutage) {
  network_->add_outage(0, {0s, 50s});
  std::vector versions{write_generation(text_)};
  start_agent();
  for (int index = 0; index < 4; ++index) {
    run_agent(5s);
    if (index == 2) stop_agent();
    resize_file(path_, 0);
    versions.push_back(write_generation(text_));
    if (index == 2) start_agent();
  }
  writer_.close();
  ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  EXPECT_TRUE(list_complete_versions("engine.log") == versions);
}

INSTANTIATE_TEST_SUITE_P(All, SparseLogTest, testing::Values(100, 300'000));

TEST_F(FollowTest, SnapshotOfALogKeepsItsNameAfterARestart) {
  config_.spool.rules.rules.insert(config_.spool.rules.rules.begin(), {.pattern = "incidents/*"});
  start_agent();
  agent_->set_paused(true);
  append_line("one");
  for (const char* path : {"incidents/engine-1.log", "engine-2.txt"})
    spool_.write_file(path, "one");
  append_line(" two");
  stop_agent();
  spool_.write_file("engine.log", "next");
  start_agent();
  agent_->set_paused(false);
  run_agent(1min);
  for (const char* path : {"incidents/engine-1.log", "engine-2.txt"})
    EXPECT_THAT(list_complete_versions(path), testing::ElementsAre("one")) << path;
}

TEST_F(FollowTest, NumberedLogWithTheHeaderOfAnotherIsCapturedAtOnce) {
  for (const bool has_source : {true, false}) {
    const std::string name = has_source ? "engine_1.log" : "engine_2.log";
    start_agent();
    if (has_source) append_line("header");
    run_agent(5s);
    if (!has_source) resize_file(path_, 0);
    std::ofstream writer(spool_.directory / name, std::ios::app);
    for (const char* text : {"header", " line"}) {
      writer << text << std::flush;
      run_agent(400ms);
    }
    resize_file(spool_.directory / name, 0);
    run_agent(30s);
    EXPECT_THAT(list_complete_versions(name), testing::Contains("header line")) << name;
  }
}

TEST_F(FollowTest, StreamOfPossibleCopiesDelaysNeitherAGenerationNorADrain) {
  start_agent();
  append_line("one");
  int file_count = 0;
  const auto write_files_until = [&](const std::function<bool()>& is_done) {
    for (const int max_count = file_count + 20; file_count < max_count && !is_done();) {
      spool_.write_file(fmt::format("other/engine.{}", ++file_count), "other bytes");
      run_agent(1s);
    }
    return is_done();
  };
  write_files_until([&] { return file_count == 2; });
  EXPECT_TRUE(write_files_until([&] {
    bool is_scanned = false;
    agent_->handle_local_request(now_, control::DrainQuery{1},
                                 [&](const auto& reply) { is_scanned = reply->drain.is_scanned; });
    run_agent(10ms);
    return is_scanned;
  }));
  resize_file(path_, 0);
  EXPECT_TRUE(write_files_until([&] { return !list_complete_versions("engine.log").empty(); }));
}

TEST_F(FollowTest, BacklogOfGapRecordsTakesOneOrdinalEach) {
  constexpr std::size_t kGenerationCount = 20;
  start_agent();
  agent_->set_paused(true);
  for (std::size_t index = 0; index <= kGenerationCount; ++index) {
    spool_.write_file("engine.log", fmt::format("generation {}", index));
    run_agent(100ms);
  }
  run_agent(10s);
  agent_->set_paused(false);
  ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  EXPECT_EQ(list_complete_versions("engine.log.gap").size(), kGenerationCount);
  std::set<upload::Ordinal> ordinals;
  for (const upload::UploadEvent& event : agent_events_) ordinals.insert(event.ordinal);
  EXPECT_LE(ordinals.size(), 3 * kGenerationCount);
}

}  // namespace
}  // namespace haul::agent
