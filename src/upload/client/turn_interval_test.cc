#include "upload/client/turn_interval.h"

#include <gtest/gtest.h>

namespace haul::upload {
namespace {

TEST(TurnIntervalTest, AppliesOnlyAtAHighRateIntoADeepQueue) {
  std::vector<LinkStatus> paths{
      {{.interface_id = 0, .state = mptcp::PathState::kActive}},
      {{.interface_id = 1, .state = mptcp::PathState::kActive, .smoothed_rtt = 60ms}}};
  LinkStatus& wifi = paths[0];
  LinkStatus& modem = paths[1];
  TurnInterval interval;
  TimePoint now;
  const auto send_for = [&](std::chrono::seconds duration, std::uint64_t wifi_rate) {
    wifi.sent_bytes += wifi_rate * duration.count();
    modem.sent_bytes += 1'000'000 * duration.count();
    return interval.update(now += duration, paths);
  };
  wifi.min_rtt = 10ms;
  wifi.smoothed_rtt = 40ms;
  EXPECT_EQ(send_for(1s, 1'000'000), 0ms);
  EXPECT_EQ(send_for(1s, 10'000'000), 6ms);
  wifi.smoothed_rtt = 19ms;
  EXPECT_EQ(send_for(1s, 10'000'000), 2ms);
  wifi.smoothed_rtt = 13ms;
  EXPECT_EQ(send_for(1s, 10'000'000), 0ms);
  // Without a queue, a slower link still gets bursts of only a few packets.
  EXPECT_EQ(send_for(1s, 3'500'000), 1ms);
}

}  // namespace
}  // namespace haul::upload
