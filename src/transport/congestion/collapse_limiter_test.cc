#include "transport/congestion/collapse_limiter.h"

#include <gtest/gtest.h>

namespace haul::congestion {
namespace {

constexpr std::uint32_t kMss = 1000;
constexpr Duration kBaseRtt = 50ms;

class CollapseLimiterTest : public testing::Test {
 protected:
  CollapseLimiterTest() { acknowledge_segments(100, 1ms, 1ms); }

  void acknowledge_segments(int segment_count, Duration send_interval, Duration ack_interval,
                            std::uint64_t bytes_in_flight = 0) {
    for (int index = 0; index < segment_count; ++index) {
      now_ += ack_interval;
      send_time_ += send_interval;
      limiter_.handle_ack({.now = now_,
                           .mss = kMss,
                           .acked_bytes = kMss,
                           .bytes_in_flight = bytes_in_flight,
                           .acked_send_time = send_time_});
    }
  }

  TimePoint now_{100s};
  TimePoint send_time_ = now_ - kBaseRtt;
  PathModel model_{now_, kBaseRtt};
  CollapseLimiter limiter_{model_, kMss};
};

TEST_F(CollapseLimiterTest, ThreeSpreadAcksSetTheRate) {
  EXPECT_FALSE(limiter_.is_active());
  acknowledge_segments(3, 1ms, 100ms);
  EXPECT_NEAR(limiter_.get_rate(), 10'000, 1);
  EXPECT_EQ(limiter_.get_window(), 3 * kMss);
}

TEST_F(CollapseLimiterTest, UnevenAcksOfASharedQueueSetNoLimit) {
  for (int index = 0; index < 10; ++index) {
    acknowledge_segments(1, 1ms, 100ms);
    acknowledge_segments(1, 1ms, 200ms);
  }
  EXPECT_FALSE(limiter_.is_active());
}

TEST_F(CollapseLimiterTest, AStallSetsNoLimit) {
  acknowledge_segments(1, 1ms, 1s);
  acknowledge_segments(1, 1ms, 1ms);
  EXPECT_FALSE(limiter_.is_active());
}

TEST_F(CollapseLimiterTest, ASlowSenderOnALongerRouteSetsNoLimit) {
  acknowledge_segments(1, 1ms, 700ms);
  acknowledge_segments(1, 1ms, 1ms);
  acknowledge_segments(10, 100ms, 100ms);
  EXPECT_FALSE(limiter_.is_active());
}

TEST_F(CollapseLimiterTest, TheLimitEndsOnlyAfterTheOldFlightHasDrained) {
  acknowledge_segments(3, 1ms, 100ms);
  acknowledge_segments(100, 100ms, 100ms, 50 * kMss);
  EXPECT_LT(limiter_.get_rate(), 11'000);
  send_time_ = now_ - kBaseRtt;
  acknowledge_segments(30, 1ms, 1ms);
  EXPECT_FALSE(limiter_.is_active());
}

}  // namespace
}  // namespace haul::congestion
