// The delay before another attempt.
#pragma once

#include <algorithm>

#include "base/random.h"
#include "base/time.h"

namespace haul::agent {

// From 5 s, doubling up to 5 min, and shortened at random by up to half. `failure_count` >= 1.
inline Duration draw_backoff(unsigned failure_count, RandomSource& random) {
  const Duration limit = std::min<Duration>(5s * (1U << std::min(failure_count - 1, 6U)), 5min);
  return from_seconds(to_seconds(limit) * (1 - random.draw_fraction() / 2));
}

}  // namespace haul::agent
