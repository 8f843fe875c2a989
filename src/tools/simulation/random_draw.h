// Distributions for random scenarios.
#pragma once

#include <cmath>
#include <initializer_list>

#include "base/random.h"
#include "base/time.h"

namespace haul::simulation {

inline double draw_uniform(RandomSource& random, double minimum, double maximum) {
  return minimum + (maximum - minimum) * random.draw_fraction();
}

// Every order of magnitude in the range is equally likely.
inline double draw_log_uniform(RandomSource& random, double minimum, double maximum) {
  return minimum * std::pow(maximum / minimum, random.draw_fraction());
}

inline Duration draw_log_uniform(RandomSource& random, Duration minimum, Duration maximum) {
  return from_seconds(draw_log_uniform(random, to_seconds(minimum), to_seconds(maximum)));
}

template <typename Value>
Value draw_choice(RandomSource& random, std::initializer_list<Value> choices) {
  return choices.begin()[random.draw_below(choices.size())];
}

}  // namespace haul::simulation
