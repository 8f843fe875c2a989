// Limits how much the agent reads to find the updates of one log. See
// journal/capture-overwrites-and-space.md.
#pragma once

#include <algorithm>

#include "base/bytes.h"
#include "base/time.h"

namespace haul::agent {

// Of one job, so that the capture of appends continues during a scan.
inline constexpr std::uint64_t kMaxScanSize = 2 * kMebibyte;

// A token bucket that limits both the rate of the scans and their share of the time.
class ScanBudget {
 public:
  ScanBudget(std::uint64_t bytes_per_second, int time_divisor)
      : bytes_per_second_(bytes_per_second), time_divisor_(time_divisor) {}

  [[nodiscard]] TimePoint get_next_scan_time() const { return next_scan_time_; }

  void record_scan(TimePoint start_time, TimePoint end_time, std::uint64_t size) {
    const Duration cost = std::max(Duration(1s) * static_cast<std::int64_t>(size) /
                                       static_cast<std::int64_t>(bytes_per_second_),
                                   (end_time - start_time) * time_divisor_);
    refill_time_ = std::max(refill_time_, start_time) + cost;
    next_scan_time_ = std::max(refill_time_ - kBurstTime,
                               size < kMaxScanSize ? start_time + kPassInterval : end_time);
  }

 private:
  static constexpr Duration kBurstTime = 32s;
  static constexpr Duration kPassInterval = 100ms;

  std::uint64_t bytes_per_second_;
  int time_divisor_;
  TimePoint refill_time_;  // When the bucket is full again.
  TimePoint next_scan_time_;
};

}  // namespace haul::agent
