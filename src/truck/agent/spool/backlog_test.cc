#include "truck/agent/spool/backlog.h"

#include <gmock/gmock.h>

#include "truck/agent/core/backoff.h"

namespace haul::agent {
namespace {

constexpr UploadClass kDefaultClass{};
constexpr UploadClass kUrgentClass{9};
constexpr UploadClass kWifiClass{0, LinkPolicy::kUnmeteredOnly};

class BacklogTest : public testing::Test {
 protected:
  void add_file(const std::string& path, std::int64_t modification_time_ns, QueuedFile file = {}) {
    file.stat.size += 10;
    file.stat.modification_time_ns = modification_time_ns;
    file.rule = &rules_.find_rule(path);
    backlog_.put_file(path, file, FileState::kSettling, now_);
    backlog_.expire_timers(now_);
  }

  std::string take_path(bool takes_newest = false) {
    return backlog_.take_file(backlog_.list_queues().at(0), takes_newest).first;
  }

  TimePoint now_{1h};
  RuleSet rules_{{{"incidents/*", kUrgentClass}, {"*.mp4", kWifiClass}}};
  Backlog backlog_;
};

TEST_F(BacklogTest, OrdersByPrioritySizeFailuresAndModificationTime) {
  add_file("huge", 0, {.stat = {.size = kBulkFileSize}});
  add_file("refused", 0, {.failure_count = 1});
  add_file("newer", 2);
  add_file("older", 1);
  add_file("incidents/clip.mp4", 3);
  for (const std::string path : {"incidents/clip.mp4", "older", "newer", "refused", "huge"}) {
    EXPECT_EQ(take_path(), path);
  }
  EXPECT_EQ(backlog_.get_unsaved_bytes(), 0);
}

TEST_F(BacklogTest, NewestFileIsTakenFromThoseWithTheFewestFailures) {
  add_file("refused", 3, {.failure_count = 1});
  add_file("newer", 2);
  add_file("older", 1);
  EXPECT_EQ(take_path(/*takes_newest=*/true), "newer");
}

TEST_F(BacklogTest, DeadlineMovesAFileToEveryLink) {
  add_file("video.mp4", 1, {.deadline = now_ + 10min});
  backlog_.expire_timers(now_ + 10min - 1s);
  EXPECT_EQ(backlog_.get_ready_count({kWifiClass}), 1);
  backlog_.expire_timers(now_ + 10min);
  EXPECT_EQ(backlog_.get_ready_count({kWifiClass}), 0);
  EXPECT_EQ(backlog_.get_ready_count({kDefaultClass}), 1);
}

TEST_F(BacklogTest, ScanForgetsUnobservedFiles) {
  add_file("kept", 1);
  add_file("vanished", 2);
  backlog_.erase_unobserved_files();
  backlog_.mark_observed("kept");
  backlog_.erase_unobserved_files();
  EXPECT_EQ(backlog_.get_unsaved_bytes(), 10);
  EXPECT_EQ(take_path(), "kept");
}

TEST(BackoffTest, GrowsWithJitterUpToFiveMinutes) {
  SeededRandom random(1);
  for (unsigned count = 0; count < 300; ++count) {
    const Duration limit = std::min<Duration>(5s * (1 << std::min(count, 10U)), 5min);
    const Duration delay = draw_backoff(count + 1, random);
    ASSERT_LT(delay, limit);
    ASSERT_GE(delay, limit / 2);
  }
}

}  // namespace
}  // namespace haul::agent
