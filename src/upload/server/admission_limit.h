// Estimates how many pools one packet thread can serve at once, from the time that its packets
// wait. See journal/admission.md.
#pragma once

#include <cstddef>
#include <optional>

#include "base/time.h"

namespace haul::upload {

class AdmissionLimit {
 public:
  static constexpr Duration kInterval = 100ms;

  explicit AdmissionLimit(std::size_t min_pool_count)
      : min_pool_count_(min_pool_count), pool_count_(2 * static_cast<double>(min_pool_count)) {}

  void record_input_delay(Duration delay);
  // Call it every kInterval while `sending_count` pools send.
  void finish_interval(TimePoint now, std::size_t sending_count);

  [[nodiscard]] std::size_t get_pool_count() const { return static_cast<std::size_t>(pool_count_); }
  // Otherwise the limit grows so fast that it admits every pool within seconds.
  [[nodiscard]] bool is_overloaded(TimePoint now) const { return now < recovery_time_; }

 private:
  void handle_backlog(TimePoint now, Duration delay, double sending_count);

  std::size_t min_pool_count_;
  double pool_count_;
  std::optional<Duration> min_delay_;  // In this interval.
  // The first sample of the backlog that is being measured.
  TimePoint backlog_time_ = kNever;
  Duration backlog_delay_{};
  TimePoint response_time_;  // The last decrease has no effect before.
  TimePoint recovery_time_ = TimePoint::min();
};

}  // namespace haul::upload
