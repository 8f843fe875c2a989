#include "upload/server/admission_queue.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <deque>

namespace haul::upload {
namespace {

constexpr std::size_t kMinPoolCount = 128;

struct Pool final : AdmissionQueue::Member {
  void handle_admission_change() override {}
  [[nodiscard]] bool is_admitted() const { return get_min_priority() == 0; }

  TimePoint send_time;
};

class AdmissionQueueTest : public testing::Test {
 protected:
  void add_pools(std::size_t count, Priority priority = 0, bool is_file_small = false) {
    for (; count > 0; --count) {
      pools_.emplace_back().send_time = now_;
      queue_.set_demand(now_, pools_.back(), priority, is_file_small);
    }
  }

  // The thread serves `capacity_` pools. A pool's load follows its admission by kLagCount
  // intervals.
  void run_for(Duration duration) {
    constexpr std::size_t kLagCount = 8;
    for (const TimePoint end_time = now_ + duration; now_ < end_time;) {
      now_ += AdmissionLimit::kInterval;
      loads_.push_back(count_pools(0));
      if (loads_.size() > kLagCount) loads_.pop_front();
      const double utilization = static_cast<double>(loads_.front()) / capacity_;
      const Duration backlog = backlog_ + from_seconds((utilization - 1) / 10);
      backlog_ = std::clamp<Duration>(backlog, 0s, 1s);
      served_share_ +=
          std::min(1.0, utilization + to_seconds(backlog_) * 10) / 10 / to_seconds(duration);
      queue_.record_input_delay(backlog_ + (utilization > 0.9 ? 10ms : 0ms));
      queue_.process(now_);
      for (Pool& pool : pools_) {
        longest_wait_ = std::max(longest_wait_, now_ - pool.send_time);
        if (pool.is_admitted()) pool.send_time = now_;
      }
    }
  }

  [[nodiscard]] std::size_t count_pools(std::uint32_t min_priority) const {
    return std::ranges::count(pools_, min_priority, &Pool::get_min_priority);
  }

  TimePoint now_{1h};
  AdmissionQueue queue_{kMinPoolCount};
  std::deque<Pool> pools_;
  double capacity_ = 1e6;
  double served_share_ = 0;
  Duration longest_wait_{};

 private:
  std::deque<std::size_t> loads_;
  Duration backlog_{};
};

TEST_F(AdmissionQueueTest, ABurstWithoutAnOverloadPreemptsNoPoolAndIsAdmittedWithinSeconds) {
  add_pools(1);
  run_for(30s);
  add_pools(3000);
  run_for(2500ms);
  EXPECT_EQ(queue_.get_waiting_count(), 0U);
  EXPECT_EQ(queue_.get_preemption_count(), 0U);
}

TEST_F(AdmissionQueueTest, AnOverloadedThreadStaysBusyAndServesEveryPoolInEachRound) {
  capacity_ = 700;
  add_pools(3000);
  run_for(15s);
  served_share_ = 0;
  run_for(120s);
  EXPECT_GT(served_share_, 0.9);
  EXPECT_GT(queue_.get_waiting_count(), 2000U);
  EXPECT_LT(longest_wait_, 20s);
}

TEST_F(AdmissionQueueTest, NoPoolWaitsFiveSecondsAfterTheCapacityReturns) {
  capacity_ = 200;
  add_pools(2000);
  run_for(30s);
  ASSERT_GT(queue_.get_waiting_count(), 1500U);
  capacity_ = 1e6;
  run_for(5s);
  EXPECT_EQ(queue_.get_waiting_count(), 0U);
}

TEST_F(AdmissionQueueTest, UrgentPoolsGetHalfOfTheLimitByPriority) {
  queue_.set_max_pool_count(100);
  add_pools(500);
  add_pools(500, 1);
  EXPECT_EQ(count_pools(Admission::kAboveAllPriorities), 450U);
  add_pools(1, 2);
  EXPECT_EQ(pools_.back().get_min_priority(), 1U);
  EXPECT_EQ(count_pools(Admission::kAboveAllPriorities), 451U);
  run_for(120s);
  EXPECT_LT(longest_wait_, 65s);  // 1,000 pools share 50 slices of 3 s.
}

TEST_F(AdmissionQueueTest, EverySecondAdmissionGoesToTheLatestNewcomerAndFirstToASmallFile) {
  queue_.set_max_pool_count(0);
  add_pools(3);
  add_pools(1, 0, /*is_file_small=*/true);
  add_pools(3);
  for (const std::size_t index : {0, 3, 1, 6, 2, 5, 4}) {
    ASSERT_FALSE(pools_[index].is_admitted());
    queue_.set_max_pool_count(count_pools(0) + 1);
    queue_.process(now_);
    EXPECT_TRUE(pools_[index].is_admitted()) << index;
  }
}

TEST_F(AdmissionQueueTest, APoolThatHasWaitedForARoundPrecedesNewcomersWithLargeFiles) {
  queue_.set_max_pool_count(0);
  add_pools(3);
  now_ += 2 * AdmissionQueue::kRoundDuration;
  add_pools(3);
  queue_.set_max_pool_count(3);
  queue_.process(now_);
  for (const std::size_t index : {0, 1, 2}) EXPECT_TRUE(pools_[index].is_admitted()) << index;
}

TEST_F(AdmissionQueueTest, SmallPoolsPassThoseThatWaitForTheLinksUntilTheyOpenALargeFile) {
  queue_.set_link_limits({.bulk_count = 2, .small_count = 3});
  add_pools(4);
  add_pools(5, 0, /*is_file_small=*/true);
  EXPECT_EQ(count_pools(0), 7U);
  queue_.set_demand(now_, pools_[4], 0, /*is_small=*/false);
  EXPECT_FALSE(pools_[4].is_admitted());
  run_for(7s);
  EXPECT_EQ(queue_.get_pool_counts().small_count, 4U);
  run_for(2s);
  EXPECT_EQ(queue_.get_pool_counts().small_count, 3U);
}

TEST_F(AdmissionQueueTest, TheLinksLimitsStarveNeitherKindOfPool) {
  queue_.set_link_limits({.bulk_count = 20, .small_count = 100});
  add_pools(80);
  add_pools(400, 0, /*is_file_small=*/true);
  add_pools(20);
  run_for(120s);
  EXPECT_LE(queue_.get_pool_counts().bulk_count, 20U);
  EXPECT_LT(longest_wait_, 40s);
}

TEST_F(AdmissionQueueTest, TheLargestBacklogsKeepAThirdOfTheSlots) {
  queue_.set_link_limits({.bulk_count = 24, .small_count = 100, .is_saturated = true});
  add_pools(100);
  for (Pool& pool : pools_) pool.set_backlog_size(2 * kMebibyte);
  for (const std::size_t index : {97, 98, 99}) pools_[index].set_backlog_size(index * kMebibyte);
  run_for(2s);
  for (int second = 0; second < 60; ++second) {
    run_for(1s);
    ASSERT_TRUE(pools_[98].is_admitted() && pools_[99].is_admitted()) << second;
  }
  EXPECT_EQ(count_pools(0), 24U - 2 * (AdmissionQueue::kFavoredSlotCount - 1));
  EXPECT_LT(longest_wait_, 20s);
}

TEST_F(AdmissionQueueTest, SmallNewcomersDoNotBlockTheQueue) {
  queue_.set_link_limits({.bulk_count = 4, .small_count = 8, .is_saturated = true});
  add_pools(20, 0, /*is_file_small=*/true);
  add_pools(10);
  for (int second = 0; second < 60; ++second) {
    if (second > 0) {
      for (std::size_t index = 1; index <= 10; ++index)
        queue_.remove_member(pools_[pools_.size() - index]);
      pools_.resize(pools_.size() - 10);
    }
    add_pools(10, 0, /*is_file_small=*/true);
    run_for(1s);
  }
  EXPECT_LT(longest_wait_, 20s);
}

TEST_F(AdmissionQueueTest, ASliceLastsLongerUntilItsFirstCommit) {
  queue_.set_link_limits({.bulk_count = 1, .is_saturated = true});
  add_pools(20);
  pools_[0].set_awaiting_commit(true);
  run_for(7s);
  EXPECT_TRUE(pools_[0].is_admitted());
  run_for(2s);
  EXPECT_FALSE(pools_[0].is_admitted());
}

TEST_F(AdmissionQueueTest, APoolKeepsItsPositionWithoutAnUpload) {
  queue_.set_max_pool_count(1);
  add_pools(2);
  queue_.set_demand(now_, pools_[1], std::nullopt);
  run_for(2s);
  ASSERT_EQ(queue_.get_waiting_count(), 0U);
  add_pools(1);
  now_ += 1ms;
  queue_.set_demand(now_, pools_[1], 0);
  queue_.remove_member(pools_[0]);
  queue_.process(now_);
  EXPECT_TRUE(pools_[1].is_admitted());
  EXPECT_FALSE(pools_[2].is_admitted());
}

}  // namespace
}  // namespace haul::upload
