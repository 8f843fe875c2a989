// How long a client waits for a commit before it tries another server.
#pragma once

#include "base/backoff.h"

namespace haul::upload {

// Servers commit at least once a second. The timeout doubles while moving does not help, so that
// an overloaded cluster is not also flooded with handshakes.
class CommitTimeout {
 public:
  [[nodiscard]] Duration get_duration(TimePoint now) const {
    return kBackoff.get_delay(get_recent_move_count(now));
  }

  // The client has left a server for its lack of commits.
  void record_move(TimePoint now) {
    move_count_ = get_recent_move_count(now) + 1;
    last_slow_time_ = now;
  }

  // Call it periodically. The server has owed a commit since `wait_start_time`, which may be
  // kNever.
  void record_wait(TimePoint now, TimePoint wait_start_time) {
    if (wait_start_time > now - kBackoff.first_delay) return;
    move_count_ = get_recent_move_count(now);
    last_slow_time_ = now;
  }

 private:
  static constexpr ExponentialBackoff kBackoff{.first_delay = 1250ms, .max_delay = 20s};
  // A move has helped if no commit is slower than the first timeout for this long.
  static constexpr Duration kResetInterval = 10s;

  [[nodiscard]] std::uint32_t get_recent_move_count(TimePoint now) const {
    return now - last_slow_time_ < kResetInterval ? move_count_ : 0;
  }

  std::uint32_t move_count_ = 0;
  TimePoint last_slow_time_;
};

}  // namespace haul::upload
