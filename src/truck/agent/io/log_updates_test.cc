// Followed logs whose bytes are replaced in place.
#include <fcntl.h>
#include <sys/mman.h>

#include <fstream>

#include "truck/agent/io/testing/follow_fixture.h"

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LogUpdateTest : public FollowTest {
 protected:
  LogUpdateTest() { network_->add_outage(0, {0s, 1min}); }

  void write_at(std::size_t offset, const std::string& text) const {
    std::ofstream(path_, std::ios::in).seekp(static_cast<std::streamoff>(offset)) << text;
  }
  void run_until_empty() {
    ASSERT_TRUE(run_agent(10min, [&] { return is_empty(spool_.directory); }));
  }
  [[nodiscard]] std::size_t count_uploaded_bytes() const {
    std::size_t byte_count = 0;
    for (const auto& [key, content] : get_ingest().contents) byte_count += content.bytes.size();
    return byte_count;
  }

  const std::string content_ = generate_content(100'000, 1);
};

class MiddleUpdateTest : public LogUpdateTest, public testing::WithParamInterface<bool> {};

TEST_P(MiddleUpdateTest, UpdateAndReplacedBytesSurviveATruncation) {
  const bool appends = GetParam();
  std::string content(10 * kMebibyte, 'a');
  start_agent();
  append_line(content);
  content[8'000'000] = 'b';
  if (appends) content += "line";
  spool_.overwrite_start("engine.log", content);
  run_agent(250ms);
  resize_file(path_, 0);
  run_until_empty();
  EXPECT_TRUE(list_complete_versions("engine.log") == (std::vector<std::string>{content, ""}));
  EXPECT_TRUE(list_complete_versions("engine.log.overwritten") ==
              std::vector{std::string(8'000'001, 'a')});
}

INSTANTIATE_TEST_SUITE_P(All, MiddleUpdateTest, testing::Bool());

TEST_F(LogUpdateTest, UpdateThatLeavesTheModificationTimeSurvivesATruncation) {
  start_agent();
  append_line(content_);
  const auto time = last_write_time(path_);
  write_at(50'000, "update");
  last_write_time(path_, time);
  run_agent(250ms);
  resize_file(path_, 0);
  run_until_empty();
  EXPECT_TRUE(list_complete_versions("engine.log") ==
              (std::vector<std::string>{std::string(content_).replace(50'000, 6, "update"), ""}));
}

TEST_F(LogUpdateTest, ShreddingOfARotatedLogKeepsItsCapture) {
  start_agent();
  append_line(content_);
  rename(path_, get_path(1));
  spool_.overwrite_start("engine.log.1", generate_content(102'400, 2));
  remove(get_path(1));
  run_until_empty();
  EXPECT_TRUE(list_complete_versions("engine.log") == std::vector{content_});
}

TEST_F(LogUpdateTest, LogThatIsTruncatedAndRotatedBetweenTwoReadsIsCaptured) {
  start_agent();
  append_line("first generation");
  const FileDescriptor writer(::open(path_.c_str(), O_WRONLY | O_APPEND | O_CLOEXEC));
  spool_.write_file("engine.log", "second");
  rename(path_, get_path(1));
  // Without the notification of the write, the agent observes the new path first.
  spool_.captures->read_writes();
  run_agent(1s);
  const std::filesystem::directory_iterator captures(spool_.directory / kCaptureDirectory);
  // The journal, and one capture for each generation.
  EXPECT_EQ(std::distance(begin(captures), end(captures)), 3);
}

TEST_F(LogUpdateTest, ShreddingUnderTheNameOfTheLogAddsOneVersion) {
  start_agent();
  append_line(content_);
  for (std::uint64_t seed = 2; seed <= 9; ++seed) {
    spool_.overwrite_start("engine.log", generate_content(102'400, seed));
    run_agent(1s);
  }
  run_until_empty();
  EXPECT_TRUE(list_complete_versions("engine.log") ==
              (std::vector{content_, generate_content(102'400, 9)}));
  EXPECT_THAT(list_complete_versions("engine.log.gap"),
              ElementsAre("{\"size\":100000,\"cause\":\"overwrite\"}\n"));
  EXPECT_LE(count_uploaded_bytes(), 3 * 102'400U);
}

TEST_F(LogUpdateTest, ShreddingKeepsALogWhoseHeaderWasUpdated) {
  start_agent();
  append_line("open " + content_);
  spool_.overwrite_start("engine.log", "done");
  append_line("line");
  spool_.overwrite_start("engine.log", generate_content(102'400, 2));
  run_until_empty();
  EXPECT_TRUE(list_complete_versions("engine.log") ==
              (std::vector{"done " + content_ + "line", generate_content(102'400, 2)}));
}

TEST_F(LogUpdateTest, GradualOverwriteKeepsTheFirstContentAcrossAReboot) {
  start_agent();
  append_line(content_);
  for (std::size_t offset = 0; offset < content_.size(); offset += 1000) {
    write_at(offset, std::string(1000, 'x'));
    run_agent(250ms);
  }
  stop_agent();
  boot_id_ = "later";
  start_agent();
  run_until_empty();
  EXPECT_TRUE(list_complete_versions("engine.log").back() == std::string(content_.size(), 'x'));
  EXPECT_TRUE(list_complete_versions("engine.log.overwritten") == std::vector{content_});
}

TEST_F(LogUpdateTest, FirstRecordOfAZeroFilledSlotIsPreserved) {
  const std::string head(4096, 'h');
  start_agent();
  append_line(head + std::string(5, '\0') + "0");
  for (const auto& [offset, text] : {std::pair(4101, "1"), {4096, "first"}, {4096, "later"}}) {
    write_at(offset, text);
    run_agent(1s);
  }
  run_until_empty();
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre(head + "later1"));
  EXPECT_THAT(list_complete_versions("engine.log.overwritten"), ElementsAre(head + "first0"));
}

TEST_F(LogUpdateTest, RestartContinuesTheOverwrittenBytes) {
  start_agent();
  append_line("one two " + content_);
  write_at(0, "ONE");
  run_agent(3s);
  start_agent();
  run_agent(1s);
  write_at(4, "TWO");
  run_until_empty();
  EXPECT_THAT(list_complete_versions("engine.log.overwritten"), ElementsAre("one two"));
}

TEST_F(LogUpdateTest, HeaderUpdateAfterTheRotationKeepsTheName) {
  start_agent();
  append_line("open " + std::string(100, 'a'));
  rename(path_, get_path(1));
  spool_.overwrite_start("engine.log.1", "done");
  run_until_empty();
  EXPECT_THAT(list_complete_versions("engine.log"), ElementsAre("done " + std::string(100, 'a')));
  EXPECT_THAT(list_complete_versions("engine.log.overwritten"), ElementsAre("open"));
  EXPECT_THAT(list_complete_versions("engine.log.gap"), IsEmpty());
}

TEST_F(LogUpdateTest, ReplacedZerosAreNotUploaded) {
  start_agent();
  append_line(std::string(4, '\0') + content_);
  spool_.overwrite_start("engine.log", "done");
  run_until_empty();
  EXPECT_EQ(count_uploaded_bytes(), content_.size() + 4);
}

TEST_F(LogUpdateTest, OverwrittenBytesKeepTheRuleOfTheirLog) {
  config_.links["link0"].is_metered = true;
  config_.spool.rules.rules[0].upload_class.link_policy = LinkPolicy::kUnmeteredOnly;
  start_agent();
  append_line("open " + content_);
  spool_.overwrite_start("engine.log", "done");
  run_agent(3min);
  EXPECT_EQ(agent_->get_status().backlog_file_count, 2U);
  start_agent();
  run_agent(10s);
  EXPECT_THAT(get_ingest().contents, IsEmpty());
}

// Its pages are dirty, so a further write causes no notification and moves no timestamp.
class MappedLogTest : public FollowTest {
 protected:
  static constexpr std::size_t kSize = 24 * kMebibyte;

  void SetUp() override {
    spool_.write_file("engine.log", "");
    resize_file(path_, kSize);
    const FileDescriptor file(::open(path_.c_str(), O_RDWR | O_CLOEXEC));
    mapping_ = static_cast<char*>(::mmap(nullptr, kSize, PROT_WRITE, MAP_SHARED, file.get(), 0));
    ASSERT_NE(mapping_, MAP_FAILED);
    std::fill_n(mapping_, kSize, '\0');
    std::fill_n(mapping_, 20'000, 'a');
    mapping_[10'000] = '\0';
    start_agent();
    run_until_committed(20'000);
  }
  ~MappedLogTest() override { ::munmap(mapping_, kSize); }

  control::DrainStatus drain_agent() {
    control::DrainStatus status;
    EXPECT_TRUE(run_agent(1min, [&] {
      agent_->handle_local_request(now_, control::DrainQuery{.id = 1},
                                   [&](const auto& reply) { status = reply.value().drain; });
      return status.is_scanned && status.pending_count == 0;
    }));
    return status;
  }

  void expect_late_update() {
    run_agent(70s);
    mapping_[10'000] = 'b';
    run_agent(750ms);
    resize_file(path_, 0);
    run_agent(1min);
    EXPECT_EQ(list_complete_versions("engine.log").at(0).at(10'000), 'b');
  }

  char* mapping_ = nullptr;
};

TEST_F(MappedLogTest, FirstUpdateSurvivesATruncation) {
  mapping_[10'000] = 'b';
  run_agent(750ms);
  resize_file(path_, 0);
  run_agent(1min);
  EXPECT_EQ(list_complete_versions("engine.log").at(0).at(10'000), 'b');
}

TEST_F(MappedLogTest, UpdateOfAnIdleLogSurvivesATruncation) { expect_late_update(); }

// Linux never writes such a page back, so no later write moves the modification time.
class TmpfsMappedLogTest : public MappedLogTest {
 protected:
  TmpfsMappedLogTest() {
    remove(spool_.directory);
    create_directory_symlink(tmpfs_.directory, spool_.directory);
  }

  TemporarySpool tmpfs_{"/dev/shm"};
};

TEST_F(TmpfsMappedLogTest, UpdateOfAnIdleLogSurvivesATruncation) { expect_late_update(); }

TEST_F(MappedLogTest, DrainWaitsForAnAppendAfterManyZeros) {
  mapping_[20 * kMebibyte] = 'b';
  EXPECT_EQ(drain_agent().blocked_count, 0U);
  EXPECT_EQ(get_ingest().contents.begin()->second.bytes.size(), 20 * kMebibyte + 1);
}

TEST_F(MappedLogTest, DrainReportsAnUpdateOfAnIdleLog) {
  run_agent(70s);
  mapping_[10'000] = 'b';
  EXPECT_EQ(drain_agent().blocked_count, 1U);
}

}  // namespace
}  // namespace haul::agent
