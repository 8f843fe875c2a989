// Exponential delays between retries.
#pragma once

#include <algorithm>
#include <cstdint>

#include "base/time.h"

namespace haul::cluster {

struct Backoff {
  Duration first_delay;
  std::uint32_t max_doubling_count = 0;

  [[nodiscard]] constexpr Duration get_delay(std::uint32_t retry_count) const {
    return first_delay * (1U << std::min(retry_count, max_doubling_count));
  }
};

}  // namespace haul::cluster
