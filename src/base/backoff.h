// Exponential delays between attempts.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace haul {

struct ExponentialBackoff {
  Duration first_delay;
  Duration max_delay;

  // `first_delay`, doubled `doubling_count` times, and at most `max_delay`.
  [[nodiscard]] constexpr Duration get_delay(std::uint64_t doubling_count) const {
    Duration delay = first_delay;
    for (; doubling_count > 0 && delay < max_delay; --doubling_count) delay *= 2;
    return std::min(delay, max_delay);
  }
};

}  // namespace haul
