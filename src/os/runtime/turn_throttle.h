// Limits how often a lightly loaded event loop wakes.
#pragma once

#include <thread>

#include "os/runtime/event_loop.h"

namespace haul::runtime {

// Create it after the other output tasks.
class TurnThrottle final : private Task {
 public:
  // `select_interval` returns the minimum time between turns. It runs at the end of a turn, at most
  // once in `update_interval`.
  TurnThrottle(EventLoop& loop, Duration update_interval,
               std::function<Duration(TimePoint now)> select_interval)
      : update_interval_(update_interval),
        select_interval_(std::move(select_interval)),
        registration_(loop.add_task(*this, TaskPhase::kOutput)) {}

 private:
  void process(TimePoint now) override {
    if (now >= next_update_time_) {
      next_update_time_ = now + update_interval_;
      interval_ = select_interval_(now);
    }
    const bool is_frequent = now - std::exchange(last_turn_time_, now) < 2 * interval_;
    if (!is_frequent) return;
    const TimePoint end_time = read_clock();
    // A long turn shows a backlog, which a sleep would only increase.
    if (end_time - now > interval_ / 4) return;
    // Ends on a multiple of the interval, which is also a tick of the transport's timers.
    std::this_thread::sleep_for(interval_ - end_time.time_since_epoch() % interval_);
  }
  [[nodiscard]] TimePoint get_next_deadline() const override { return kNever; }

  Duration update_interval_;
  std::function<Duration(TimePoint now)> select_interval_;
  Duration interval_{};
  TimePoint next_update_time_;
  TimePoint last_turn_time_;
  EventLoop::Registration registration_;
};

}  // namespace haul::runtime
