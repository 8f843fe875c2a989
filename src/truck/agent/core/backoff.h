// The delay before another attempt.
#pragma once

#include "base/backoff.h"
#include "base/random.h"
#include "base/time.h"

namespace haul::agent {

// From 5 s, doubling up to 5 min, and shortened at random by up to half. `failure_count` >= 1.
inline Duration draw_backoff(unsigned failure_count, RandomSource& random) {
  constexpr ExponentialBackoff kBackoff{.first_delay = 5s, .max_delay = 5min};
  const Duration limit = kBackoff.get_delay(failure_count - 1);
  return from_seconds(to_seconds(limit) * (1 - random.draw_fraction() / 2));
}

}  // namespace haul::agent
