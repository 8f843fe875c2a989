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
    last_move_time_ = now;
  }

 private:
  static constexpr ExponentialBackoff kBackoff{.first_delay = 1250ms, .max_delay = 20s};
  static constexpr Duration kResetInterval = 60s;

  [[nodiscard]] std::uint32_t get_recent_move_count(TimePoint now) const {
    return now - last_move_time_ < kResetInterval ? move_count_ : 0;
  }

  std::uint32_t move_count_ = 0;
  TimePoint last_move_time_;
};

}  // namespace haul::upload
