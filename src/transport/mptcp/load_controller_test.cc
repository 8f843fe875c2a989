#include "transport/mptcp/load_controller.h"

#include <gtest/gtest.h>

#include "transport/mptcp/receive_buffer.h"
#include "transport/mptcp/testing/transfer.h"

namespace haul::mptcp {
namespace {

class LoadControllerTest : public ::testing::Test {
 protected:
  // Returns the window limit afterwards.
  std::size_t run_intervals(Duration duration, std::initializer_list<Duration> delays,
                            std::size_t connection_count = 400) {
    for (Duration time{}; time < duration; time += LoadController::kInterval) {
      for (const Duration delay : delays) controller_.record_input_delay(delay, connection_count);
      controller_.finish_interval(packet_count_ += 5000, connection_count);
    }
    return controller_.get_max_window_size();
  }

 private:
  LoadController controller_;
  std::uint64_t packet_count_ = 0;
};

TEST_F(LoadControllerTest, LimitsWindowsOnlyDuringAStandingBacklogOfManyConnections) {
  EXPECT_GT(run_intervals(2s, {100ms, 1ms}), kGibibyte);
  EXPECT_GT(run_intervals(2s, {200ms}, 4), kGibibyte);
  EXPECT_EQ(run_intervals(1s, {100ms, 80ms}), 6 * kMebibyte / 400);
  EXPECT_GT(run_intervals(1s, {}), kGibibyte);
}

TEST_F(LoadControllerTest, StopsALongBacklogAtOnceAndRecoversSoonFromAPause) {
  EXPECT_EQ(run_intervals(100ms, {200ms}, 3000), 3 * kKibibyte);
  EXPECT_GT(run_intervals(1300ms, {1ms}, 3000), kGibibyte);
}

TEST(WindowLimitTest, AppliesAtOnceButAcceptsWhatWasOffered) {
  MemoryBudget budget{.limit = kGibibyte};
  ReceiveBuffer buffer(kMebibyte, budget);
  ASSERT_EQ(buffer.advertise_window(), kMebibyte);
  budget.max_window_size = 3 * kKibibyte;
  EXPECT_EQ(buffer.advertise_window(), budget.max_window_size);
  EXPECT_TRUE(buffer.is_in_window({0, kMebibyte}));
  EXPECT_GT(ReceiveBuffer(kGibibyte, budget).advertise_window() >> 14, 0U);
}

TEST(ProbeTest, BacksOffWhileTheServerAnswersOnNoSubflow) {
  testing::Transfer transfer(R"([{"name": "a", "rate_mbit": 8, "rtt_ms": 50}])", 100'000'000);
  transfer.run_until_time(2s);
  int probe_count = 0;
  transfer.downlink_filter = [](std::size_t, wire::Segment&) { return false; };
  transfer.uplink_filter = [&](std::size_t, wire::Segment& segment) {
    if (segment.payload.empty() && segment.flags == wire::kAck) ++probe_count;
    return true;
  };
  transfer.run_until_time(2500ms);
  EXPECT_GE(probe_count, 4);
  EXPECT_LE(probe_count, 10);
}

TEST(CommonQueueDelayTest, NeedsMostOfManySubflows) {
  const auto measure_delay = [](int late_count, int prompt_count) {
    LoadController load;
    for (int index = 0; index < late_count + prompt_count; ++index)
      load.record_queue_delay(index < late_count ? 400ms : 10ms);
    load.finish_interval(0, 1000);
    return load.get_common_queue_delay();
  };
  EXPECT_EQ(measure_delay(60, 0), 0s);
  EXPECT_EQ(measure_delay(140, 100), 0s);
  EXPECT_EQ(measure_delay(200, 40), 400ms);
}

}  // namespace
}  // namespace haul::mptcp
