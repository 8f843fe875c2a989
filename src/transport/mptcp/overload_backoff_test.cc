#include "transport/mptcp/overload_backoff.h"

#include <gtest/gtest.h>

#include "transport/wire/segment.h"

namespace haul::mptcp {
namespace {

class OverloadMarkerTest : public testing::Test {
 protected:
  void report_delay(Duration duration, Duration backlog_delay, Duration queue_delay = {}) {
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 100ms)
      marker_.update_interval(now_, backlog_delay, queue_delay);
  }

  TimePoint now_;
  OverloadMarker marker_;
};

TEST_F(OverloadMarkerTest, TheIntervalCoversTwiceTheInputDelay) {
  report_delay(1s, 0s);
  EXPECT_EQ(marker_.get_mark(), 0);
  report_delay(100ms, 900ms);
  EXPECT_EQ(marker_.get_interval(), 2s);
}

TEST_F(OverloadMarkerTest, TheIntervalGrowsWhileTheBacklogLastsAndThenDecays) {
  report_delay(500ms, 125ms);
  EXPECT_EQ(marker_.get_interval(), 250ms);
  report_delay(1min, 125ms);
  EXPECT_EQ(marker_.get_interval(), 8s);
  report_delay(2s, 0s);
  EXPECT_EQ(marker_.get_interval(), 2s);
  report_delay(4s, 0s);
  EXPECT_EQ(marker_.get_mark(), 0);
}

TEST_F(OverloadMarkerTest, ALastingQueueInTheNetworkDoesNotRaiseTheInterval) {
  report_delay(1min, 0s, 400ms);
  EXPECT_EQ(marker_.get_interval(), 1s);
}

TEST(OverloadBackoffTest, EndsWithoutAFurtherMark) {
  OverloadBackoff backoff;
  backoff.record_mark(TimePoint(10s), wire::kOverloadMark + 2);
  EXPECT_EQ(backoff.get_interval(TimePoint(12s)), 1s);
  EXPECT_EQ(backoff.get_interval(TimePoint(12250ms)), 0s);
}

TEST(OverloadBackoffTest, AnyOtherUrgentPointerEndsIt) {
  for (const int pointer :
       {0, int{wire::kDeferredAckMark}, wire::kOverloadMark - 1, wire::kOverloadMark + 6}) {
    OverloadBackoff backoff;
    backoff.record_mark(TimePoint(10s), wire::kOverloadMark + 5);
    backoff.record_mark(TimePoint(11s), pointer);
    EXPECT_EQ(backoff.get_interval(TimePoint(11s)), 0s) << pointer;
    EXPECT_LT(backoff.get_end_time(), TimePoint(12s));
  }
}

}  // namespace
}  // namespace haul::mptcp
