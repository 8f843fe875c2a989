// Limits compression to a share of its thread's time, so that it cannot slow a fast link down.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace haul::upload {

class CpuBudget {
 public:
  void charge_time(TimePoint now, Duration duration) {
    recovery_time_ = std::clamp(recovery_time_, now, now + kBurstTime) +
                     kShareDivisor * std::min(duration, kBurstTime);
  }
  [[nodiscard]] bool is_exhausted(TimePoint now) const { return recovery_time_ > now + kBurstTime; }

 private:
  static constexpr int kShareDivisor = 2;
  static constexpr Duration kBurstTime = 10ms;

  TimePoint recovery_time_;  // When the time that was used becomes the allowed share.
};

}  // namespace haul::upload
