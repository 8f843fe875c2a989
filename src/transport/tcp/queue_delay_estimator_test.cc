#include "transport/tcp/queue_delay_estimator.h"

#include <gtest/gtest.h>

namespace haul::tcp {
namespace {

class QueueDelayEstimatorTest : public testing::Test {
 protected:
  QueueDelayEstimatorTest() { send_segment(0s, 0s); }

  std::optional<Duration> send_segment(Duration gap, Duration queue_delay) {
    send_time_ += gap;
    timestamp_ += gap / 1ms;
    return estimator_.add_timestamp(send_time_ + 30ms + queue_delay, timestamp_);
  }

  TimePoint send_time_{1h};
  std::uint32_t timestamp_ = UINT32_MAX - 300;
  QueueDelayEstimator estimator_;
};

TEST_F(QueueDelayEstimatorTest, OnlyASegmentAfterAShortPauseHasAResult) {
  EXPECT_EQ(send_segment(200ms, 80ms), 80ms);
  EXPECT_EQ(send_segment(1ms, 400ms), std::nullopt);    // Behind its predecessor.
  EXPECT_EQ(send_segment(300ms, 110ms), std::nullopt);  // Likewise.
  EXPECT_EQ(send_segment(20s, 250ms), std::nullopt);    // The radio was idle.
  EXPECT_EQ(send_segment(1s, 0ms), 0ms);
}

TEST_F(QueueDelayEstimatorTest, NeitherASlowClockNorASuspensionLooksLikeAQueue) {
  for (int count = 0; count < 1000; ++count) {
    send_time_ += 1ms;
    EXPECT_LE(send_segment(4s, 0s), 2ms);
  }
  send_time_ += 1min;
  send_segment(1s, 0s);
  EXPECT_EQ(send_segment(1s, 0s), 0ms);
}

}  // namespace
}  // namespace haul::tcp
