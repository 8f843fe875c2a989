// Monotonic time. Protocol code receives it as an argument and never reads a clock.
#pragma once

#include <chrono>

namespace haul {

using namespace std::chrono_literals;

using Duration = std::chrono::nanoseconds;

// Has no now(): only the runtime and the simulation produce time points.
struct MonotonicEpoch {};
using TimePoint = std::chrono::time_point<MonotonicEpoch, Duration>;

// The deadline of a timer that is not running. Adding to it overflows.
inline constexpr TimePoint kNever = TimePoint::max();

constexpr double to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

constexpr Duration from_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

}  // namespace haul
