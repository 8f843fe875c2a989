// Limits how often a lightly loaded event loop wakes.
#pragma once

#include <thread>

#include "os/runtime/event_loop.h"

namespace haul::runtime {

// A sender otherwise wakes for every ACK, and the wake-ups cost more than the work. Create it after
// the other output tasks. See journal/agent-cost.md.
class TurnThrottle final : private Task {
 public:
  explicit TurnThrottle(EventLoop& loop)
      : registration_(loop.add_task(*this, TaskPhase::kOutput)) {}

  // The interval delays ACK processing, so it is a small part of the shortest RTT in use.
  void set_rtt(Duration rtt) {
    interval_ = std::min<Duration>(std::chrono::floor<std::chrono::milliseconds>(rtt / 4), 4ms);
  }

 private:
  void process(TimePoint now) override {
    const bool is_frequent = now - std::exchange(last_turn_time_, now) < 2 * interval_;
    if (!is_frequent) return;
    const TimePoint end_time = read_clock();
    // A long turn shows a backlog, which a sleep would only increase.
    if (end_time - now > interval_ / 4) return;
    // Ends on a whole millisecond, as the transport's timers do.
    std::this_thread::sleep_for(interval_ - end_time.time_since_epoch() % interval_);
  }
  [[nodiscard]] TimePoint get_next_deadline() const override { return kNever; }

  Duration interval_{};
  TimePoint last_turn_time_;
  EventLoop::Registration registration_;
};

}  // namespace haul::runtime
