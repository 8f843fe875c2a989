#include "truck/agent/backlog.h"

#include <gmock/gmock.h>

namespace haul::agent {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr UploadClass kDefaultClass{};
constexpr UploadClass kUrgentClass{9};
constexpr UploadClass kWifiClass{0, LinkPolicy::kUnmeteredOnly};

class BacklogTest : public testing::Test {
 protected:
  void observe_file(const std::string& name, std::int64_t modification_time, Duration age = 1min) {
    backlog_.observe_file(
        now_,
        {name, upload::FileVersion{.size = 10, .modification_time_ns = modification_time}, age});
    backlog_.expire_timers(now_);
  }

  void advance_time(Duration duration) { backlog_.expire_timers(now_ += duration); }

  TimePoint now_{1h};
  SeededRandom random_{1};
  Backlog backlog_{{{{"incidents/*", kUrgentClass}, {"*.mp4", kWifiClass, 1h}}}, random_};
};

TEST(RulesTest, PatternWithoutASlashMatchesTheBaseName) {
  EXPECT_TRUE(matches_pattern("clip*", "a/b/clip.mp4"));
  EXPECT_FALSE(matches_pattern("a*", "a/b/clip.mp4"));
  EXPECT_TRUE(matches_pattern("a/*", "a/b/clip.mp4"));
  EXPECT_FALSE(matches_pattern("b/*", "a/b/clip.mp4"));
  EXPECT_TRUE(matches_pattern("*.mp4", "\xff\n.mp4"));
}

TEST_F(BacklogTest, OrdersByPriorityAndThenByModificationTime) {
  observe_file("newer", 2);
  observe_file("older", 1);
  observe_file("incidents/clip.mp4", 3);
  EXPECT_THAT(backlog_.list_ready_classes(), ElementsAre(kUrgentClass, kDefaultClass));
  EXPECT_EQ(backlog_.take_file(kDefaultClass).name, "older");
  EXPECT_EQ(backlog_.take_file(kDefaultClass).name, "newer");
  EXPECT_FALSE(backlog_.has_ready_file(kDefaultClass));
  EXPECT_EQ(backlog_.get_totals().byte_count, 30);
}

TEST_F(BacklogTest, EachChangeRestartsTheSettleTime) {
  for (int count = 0; count < 3; ++count) {
    observe_file("log", count, 0s);
    advance_time(kDefaultSettleTime - 1ms);
    EXPECT_FALSE(backlog_.has_ready_file(kDefaultClass));
  }
  advance_time(1ms);
  EXPECT_TRUE(backlog_.has_ready_file(kDefaultClass));
}

TEST_F(BacklogTest, ChangeRevokesTheTicket) {
  observe_file("log", 1);
  const TakenFile file = backlog_.take_file(kDefaultClass);
  observe_file("log", 1);
  EXPECT_THAT(backlog_.take_revoked_tickets(), IsEmpty());
  observe_file("log", 2);
  EXPECT_THAT(backlog_.take_revoked_tickets(), ElementsAre(file.ticket));
  backlog_.retain_file(file);
  EXPECT_TRUE(backlog_.has_ready_file(kDefaultClass));
}

TEST_F(BacklogTest, DeadlineMovesEvenATakenFileToEveryLink) {
  observe_file("video.mp4", 1, 50min);
  const TakenFile file = backlog_.take_file(kWifiClass);
  advance_time(10min - 1s);
  EXPECT_THAT(backlog_.list_ready_classes(), IsEmpty());
  advance_time(1s);
  EXPECT_THAT(backlog_.take_revoked_tickets(), ElementsAre(file.ticket));
  EXPECT_THAT(backlog_.list_ready_classes(), ElementsAre(kDefaultClass));
}

TEST_F(BacklogTest, FailedFileReturnsAfterAGrowingJitteredBackoff) {
  observe_file("log", 1);
  for (int count = 0; count < 300; ++count) {
    const Duration limit = std::min<Duration>(5s * (1 << std::min(count, 10)), 5min);
    const Duration delay = backlog_.fail_file(now_, backlog_.take_file(kDefaultClass)).value();
    ASSERT_LT(delay, limit);
    ASSERT_GE(delay, limit / 2);
    ASSERT_EQ(backlog_.get_next_deadline(), now_ + delay);
    advance_time(delay);
  }
}

TEST_F(BacklogTest, ScanForgetsUnobservedFiles) {
  observe_file("kept", 1);
  observe_file("vanished", 2);
  backlog_.finish_scan();
  observe_file("kept", 1);
  backlog_.finish_scan();
  EXPECT_EQ(backlog_.get_totals().file_count, 1);
  EXPECT_EQ(backlog_.take_file(kDefaultClass).name, "kept");
}

TEST(BacklogLimitTest, SkipsFilesWithoutAPriorityUntilThereIsRoom) {
  SeededRandom random(1);
  Backlog backlog({{{"incidents/*", kUrgentClass}}}, random, /*max_file_count=*/2);
  const auto scan_files = [&](const std::vector<std::string>& names) {
    for (const std::string& name : names) backlog.observe_file({}, {name, upload::FileVersion{}});
    return backlog.finish_scan();
  };
  EXPECT_FALSE(scan_files({"a", "b"}));
  EXPECT_TRUE(scan_files({"a", "b", "c", "incidents/clip"}));
  backlog.expire_timers(TimePoint(1min));
  EXPECT_EQ(backlog.get_ready_count(kDefaultClass), 2U);
  EXPECT_EQ(backlog.get_ready_count(kUrgentClass), 1U);

  for (const char* name : {"a", "incidents/clip"}) backlog.observe_file({}, {name});
  EXPECT_FALSE(scan_files({"b", "c"}));
  EXPECT_EQ(backlog.get_totals().file_count, 2U);
}

}  // namespace
}  // namespace haul::agent
