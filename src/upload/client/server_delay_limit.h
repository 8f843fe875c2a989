// How long a pool waits for a server that answers but does not commit, before it tries another.
#pragma once

#include "base/backoff.h"

namespace haul::upload {

// Servers commit at least once a second. The limit doubles while moving does not help, so that an
// overloaded cluster is not also flooded with handshakes.
class ServerDelayLimit {
 public:
  // Returns true if `delay` has reached the limit.
  bool check_delay(TimePoint now, Duration delay) {
    if (delay < kBackoff.first_delay) return false;
    move_count_ = get_recent_move_count(now);
    last_slow_time_ = now;
    return delay >= kBackoff.get_delay(move_count_);
  }

  // The pool has left a server for its delay.
  void record_move(TimePoint now) {
    move_count_ = get_recent_move_count(now) + 1;
    last_slow_time_ = now;
  }

 private:
  static constexpr ExponentialBackoff kBackoff{.first_delay = 1250ms, .max_delay = 20s};
  // A move has helped if no delay reaches the first limit for this long.
  static constexpr Duration kResetInterval = 10s;

  [[nodiscard]] std::uint32_t get_recent_move_count(TimePoint now) const {
    return now - last_slow_time_ < kResetInterval ? move_count_ : 0;
  }

  std::uint32_t move_count_ = 0;
  TimePoint last_slow_time_;
};

}  // namespace haul::upload
