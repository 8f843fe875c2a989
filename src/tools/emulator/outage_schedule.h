// The times at which a link is down.
#pragma once

#include <algorithm>
#include <map>

#include "base/time.h"

namespace haul::emulator {

class OutageSchedule {
 public:
  // `end` is exclusive. Outages may overlap, and come in any order.
  void add_outage(Duration begin, Duration end) {
    if (begin >= end) return;
    auto next = begins_by_end_.lower_bound(begin);
    while (next != begins_by_end_.end() && next->second <= end) {
      begin = std::min(begin, next->second);
      end = std::max(end, next->first);
      next = begins_by_end_.erase(next);
    }
    begins_by_end_.emplace_hint(next, end, begin);
  }

  // Whether the link is down at any time from `first` to `last`, inclusive.
  [[nodiscard]] bool is_down_during(Duration first, Duration last) const {
    const auto next = begins_by_end_.upper_bound(first);
    return next != begins_by_end_.end() && next->second <= last;
  }

 private:
  std::map<Duration, Duration> begins_by_end_;  // Disjoint intervals.
};

}  // namespace haul::emulator
