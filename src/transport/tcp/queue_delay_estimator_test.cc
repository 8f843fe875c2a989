#include "transport/tcp/queue_delay_estimator.h"

#include <gtest/gtest.h>

#include <optional>

namespace haul::tcp {
namespace {

class QueueDelayEstimatorTest : public testing::Test {
 protected:
  QueueDelayEstimatorTest() { send_segment(0s, 0s); }

  std::optional<Duration> send_segment(Duration gap, Duration queue_delay, std::size_t size = 0) {
    send_time_ += gap;
    timestamp_ += gap / 1ms;
    const QueueDelay delay =
        estimator_.add_segment(send_time_ + 30ms + queue_delay, timestamp_, size);
    return delay.is_from_others ? std::optional(delay.duration) : std::nullopt;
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

TEST_F(QueueDelayEstimatorTest, TheTimeOnASlowLinkOfItsOwnHasNoResult) {
  EXPECT_EQ(send_segment(1s, 180ms, 1400), std::nullopt);
  send_segment(1ms, 900ms, 1400);
  EXPECT_EQ(send_segment(180ms, 900ms), std::nullopt);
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
