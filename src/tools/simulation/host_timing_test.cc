#include "tools/simulation/host_timing.h"

#include <gmock/gmock.h>

namespace haul::simulation {
namespace {

TEST(HostTimingTest, ProcessIsPausedForTheMeanFractionOfTheTime) {
  PauseSchedule pauses(emulator::HostPauses{.mean_interval = 15ms, .max_duration = 10ms}, 1);
  int paused_count = 0;
  for (TimePoint now; now < TimePoint(100s); now += 1ms) {
    const TimePoint run_time = pauses.find_run_time(now);
    ASSERT_LE(run_time, now + 10ms);
    paused_count += run_time > now ? 1 : 0;
  }
  EXPECT_NEAR(paused_count, 25'000, 1500);
}

TEST(HostTimingTest, RingPassesPacketsAtItsTimeoutOrWithAFullBlock) {
  Scheduler scheduler;
  std::vector<Duration> times;
  ReceiveRing ring(scheduler, {std::nullopt, 1}, [&](std::size_t /*path_index*/, Bytes /*packet*/) {
    times.push_back(scheduler.get_time().time_since_epoch());
  });
  const Buffer packet(64 * kKibibyte);
  for (const Duration time : {100us, 1100us, 1200us})
    scheduler.call_at(TimePoint(time), [&] { ring.add_packet(0, packet); });
  scheduler.run_until(TimePoint(1s), [] { return false; });
  EXPECT_THAT(times, testing::ElementsAre(1ms, 1200us, 1200us));
}

}  // namespace
}  // namespace haul::simulation
