// A truck with more uploads than the server lets it open.
#include "upload/client/testing/growing_source.h"
#include "upload/client/testing/upload_fixture.h"

namespace haul::upload {
namespace {

class OpenCreditTest : public UploadFixture {
 protected:
  struct Log {
    UploadId id;
    std::shared_ptr<GrowingSource> source;
  };

  void start_with_open_credit(std::size_t open_credit) {
    server_config_.open_credit_budget = open_credit;
    start_hosts({make_path(10, 700ms)});
  }
  void add_logs(int count, Priority priority = 0, Rank rank = Rank::kLive) {
    for (; count > 0; --count) {
      const auto source = std::make_shared<GrowingSource>(std::to_string(logs_.size()));
      source->description.rank = rank;
      source->description.is_single_pass = rank != Rank::kLive;
      logs_.push_back({enqueue_source(source, priority), source});
    }
  }
  // The logs grow faster than they commit.
  void grow_logs_until(Duration end_time) {
    while (get_time() < end_time) {
      for (const Log& log : logs_) log.source->append_bytes(500);
      run_until(get_time() + 500ms);
    }
  }
  // Returns the number of completed files after 90 s.
  std::size_t send_files_beside_logs(int file_count, std::size_t file_size = 1000) {
    grow_logs_until(10s);
    for (int index = 0; index < file_count; ++index)
      enqueue_file(fmt::format("file-{}", index), file_size);
    grow_logs_until(100s);
    return find_events(EventKind::kCompleted).size();
  }
  [[nodiscard]] Duration find_longest_log_gap(const Log& log) const {
    Duration commit_time{};
    Duration longest_gap{};
    for (const TimedEvent& event : find_events(EventKind::kCommitted)) {
      if (event.id != log.id) continue;
      longest_gap = std::max(longest_gap, event.time - std::exchange(commit_time, event.time));
    }
    return std::max(longest_gap, get_time() - commit_time);
  }
  void expect_log_gaps_below(Duration limit) const {
    for (const Log& log : logs_)
      EXPECT_LT(to_seconds(find_longest_log_gap(log)), to_seconds(limit));
    EXPECT_THAT(find_events(EventKind::kFailed), testing::IsEmpty());
  }
  [[nodiscard]] std::size_t count_openings(const Log& log) const {
    return std::ranges::count(find_events(EventKind::kOpened), log.id, &TimedEvent::id);
  }

  std::vector<Log> logs_;
};

TEST_F(OpenCreditTest, AFileTakesTheHandleThatGrowingLogsLeave) {
  start_with_open_credit(4);
  add_logs(3);
  EXPECT_EQ(send_files_beside_logs(1), 1U);
  for (const Log& log : logs_) EXPECT_EQ(count_openings(log), 1U);
}

TEST_F(OpenCreditTest, GrowingLogsYieldAHandleToAFile) {
  start_with_open_credit(4);
  add_logs(4);
  EXPECT_EQ(send_files_beside_logs(1), 1U);
  expect_log_gaps_below(6s);
}

TEST_F(OpenCreditTest, GrowingStreamsYieldAHandleToAFileAndToEachOther) {
  start_with_open_credit(4);
  add_logs(6, 0, Rank::kNormal);
  EXPECT_EQ(send_files_beside_logs(1), 1U);
  expect_log_gaps_below(10s);
}

TEST_F(OpenCreditTest, LogsShareHalfOfTheHandlesBesideABacklog) {
  start_with_open_credit(4);
  add_logs(8);
  EXPECT_GE(send_files_beside_logs(200), 90U);
  expect_log_gaps_below(10s);
}

TEST_F(OpenCreditTest, ALargeFileKeepsItsHandleAtTheMinimumCredit) {
  start_with_open_credit(2);
  add_logs(3, 1);
  EXPECT_EQ(send_files_beside_logs(1, 20 * kMebibyte), 1U);
  EXPECT_EQ(find_events(EventKind::kCompleted).at(0).open_count, 1U);
  expect_log_gaps_below(10s);
}

TEST_F(OpenCreditTest, AnUrgentLogKeepsItsHandle) {
  start_with_open_credit(4);
  add_logs(8);
  add_logs(1, 1);
  EXPECT_EQ(send_files_beside_logs(20), 20U);
  EXPECT_EQ(count_openings(logs_.back()), 1U);
  expect_log_gaps_below(20s);
}

// The parameter is the interval between the writes to an urgent log, in steps of 100 ms.
class IntermittentLogTest : public OpenCreditTest, public testing::WithParamInterface<int> {};

TEST_P(IntermittentLogTest, UrgentLogsDoNotStarveOtherLogs) {
  start_with_open_credit(4);
  add_logs(2, 1);
  add_logs(6);
  for (int index = 0; index < 10; ++index)
    enqueue_file(fmt::format("file-{}", index), 20 * kMebibyte);
  for (int step = 0; step < 900; ++step) {
    for (std::size_t index = 0; index < logs_.size(); ++index) {
      if (index >= 2 || step % GetParam() == 0) logs_[index].source->append_bytes(100);
    }
    run_until(get_time() + 100ms);
  }
  EXPECT_LT(to_seconds(find_longest_log_gap(logs_.front())), 8);
  expect_log_gaps_below(35s);
}

INSTANTIATE_TEST_SUITE_P(WriteIntervals, IntermittentLogTest, testing::Values(8, 10, 20));

TEST_F(OpenCreditTest, ArrivingFilesDoNotAlwaysInterruptTheSameLog) {
  start_with_open_credit(2);
  add_logs(2);
  for (int step = 0; step < 1200; ++step) {
    if (step % 10 == 0) logs_[0].source->append_bytes(100);
    logs_[1].source->append_bytes(100);
    if (step % 15 == 0) enqueue_file(fmt::format("file-{}", step), 1000);
    run_until(get_time() + 100ms);
  }
  expect_log_gaps_below(20s);
}

TEST_F(OpenCreditTest, ABlockedLogYieldsItsHandle) {
  start_with_open_credit(2);
  add_logs(4);
  grow_logs_until(10s);
  for (int index = 0; index < 2; ++index) {
    logs_.back().source->set_blocked(true);
    logs_.back().source->append_bytes(500);
    logs_.pop_back();
  }
  grow_logs_until(50s);
  expect_log_gaps_below(20s);
}

TEST_F(OpenCreditTest, ARoundLongerThanTheProgressTimeoutFailsNoLog) {
  start_with_open_credit(2);
  add_logs(120);
  grow_logs_until(250s);
  EXPECT_GT(find_longest_log_gap(logs_.front()), client_config_.progress_timeout);
  expect_log_gaps_below(120s);
}

}  // namespace
}  // namespace haul::upload
