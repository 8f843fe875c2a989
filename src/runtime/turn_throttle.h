// Limits a lightly loaded event loop to about one turn per millisecond.
#pragma once

#include <thread>

#include "runtime/event_loop.h"

namespace haul::runtime {

// A sender otherwise wakes for every ACK, and the wake-ups cost more than the work. The price is up
// to 1 ms on each RTT sample; see journal/agent-cost.md. Create it after the other output tasks.
class TurnThrottle final : private Task {
 public:
  explicit TurnThrottle(EventLoop& loop)
      : registration_(loop.add_task(*this, TaskPhase::kOutput)) {}

 private:
  static constexpr Duration kTick = 1ms;  // As for the transport's timers.

  void process(TimePoint now) override {
    const TimePoint end_time = read_clock();
    const bool is_frequent = now - std::exchange(last_turn_time_, now) < 2 * kTick;
    // A long turn shows a backlog, which a sleep would only increase.
    if (!is_frequent || end_time - now > kTick / 4) return;
    std::this_thread::sleep_for(kTick - end_time.time_since_epoch() % kTick);
  }
  [[nodiscard]] TimePoint get_next_deadline() const override { return kNever; }

  TimePoint last_turn_time_;
  EventLoop::Registration registration_;
};

}  // namespace haul::runtime
