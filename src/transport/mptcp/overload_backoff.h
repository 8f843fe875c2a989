// An overloaded listener tells its openers how long to wait between retries.
// See journal/overload-backoff.md.
#pragma once

#include <cstdint>

#include "base/time.h"

namespace haul::mptcp {

// The listener's side. The interval covers the input delay, grows while a backlog lasts, and
// decays after it.
class OverloadMarker {
 public:
  // The delays are those in the host and in the network in front of it; 0 unless they are critical.
  void update_interval(TimePoint now, Duration backlog_delay, Duration queue_delay);

  // Both are 0 without an overload.
  [[nodiscard]] Duration get_interval() const;
  [[nodiscard]] std::uint16_t get_mark() const { return mark_; }  // See wire::kOverloadMark.

 private:
  TimePoint backlog_start_time_ = kNever;
  TimePoint decay_time_;
  std::uint16_t mark_ = 0;
};

// The opener's side. It ends by itself, since a dead listener or a lost path reports no recovery.
class OverloadBackoff {
 public:
  // For each valid segment of the listener.
  void record_mark(TimePoint now, std::uint16_t urgent_pointer);

  // 0 from get_end_time() on.
  [[nodiscard]] Duration get_interval(TimePoint now) const {
    return now < end_time_ ? interval_ : 0s;
  }
  [[nodiscard]] TimePoint get_end_time() const { return end_time_; }

 private:
  TimePoint end_time_;
  Duration interval_{};
};

}  // namespace haul::mptcp
