#include "tools/emulator/outage_schedule.h"

#include <gtest/gtest.h>

#include <bitset>

#include "base/random.h"

namespace haul::emulator {
namespace {

TEST(OutageScheduleTest, AgreesWithABitmapForOverlappingOutagesInAnyOrder) {
  SeededRandom random(1);
  for (int round = 0; round < 200; ++round) {
    OutageSchedule schedule;
    std::bitset<64> is_down;
    for (int count = 0; count < 6; ++count) {
      const std::uint64_t begin = random.draw_below(48);
      const std::uint64_t end = begin + random.draw_below(12);
      schedule.add_outage(Duration(begin), Duration(end));
      for (std::uint64_t time = begin; time < end; ++time) is_down.set(time);
    }
    for (std::size_t time = 0; time + 1 < is_down.size(); ++time) {
      ASSERT_EQ(schedule.is_down_during(Duration(time), Duration(time)), is_down[time]);
      ASSERT_EQ(schedule.is_down_during(Duration(time), Duration(time + 1)),
                is_down[time] || is_down[time + 1]);
    }
  }
}

}  // namespace
}  // namespace haul::emulator
