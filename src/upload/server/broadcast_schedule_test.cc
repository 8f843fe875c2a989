#include "upload/server/broadcast_schedule.h"

#include <gtest/gtest.h>

namespace haul::upload {
namespace {

TEST(BroadcastScheduleTest, KeepsAnEvenRateAndItsEndOnASlowThread) {
  BroadcastSchedule schedule(std::deque<SessionId>(9000));
  for (Duration elapsed{}; elapsed <= BroadcastSchedule::kMaxDuration; elapsed += 1s) {
    std::size_t session_count = 0;
    while (schedule.take_due_session(TimePoint{} + 1h + elapsed)) ++session_count;
    EXPECT_LE(session_count, 201U);
  }
  EXPECT_EQ(schedule.get_next_deadline(), kNever);
}

}  // namespace
}  // namespace haul::upload
