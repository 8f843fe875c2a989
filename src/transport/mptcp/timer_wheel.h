// Constant-time timers for any number of connections.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <vector>

#include "base/time.h"

namespace haul::mptcp {

// A timer fires at its deadline, rounded up to the resolution, or earlier: its owner must then arm
// it again. That rule moves distant timers from the coarse level to the fine one, and lets a
// deadline move later at no cost.
class TimerWheel {
 public:
  class Timer {
    friend class TimerWheel;
    Timer* next_ = nullptr;
    Timer** link_ = nullptr;  // The pointer to this timer, or null if it is not armed.
    std::int64_t tick_ = 0;
  };

  explicit TimerWheel(Duration resolution) : resolution_(resolution) {}

  // Does nothing if `timer` is armed to fire by `deadline` already.
  void arm(Timer& timer, TimePoint now, TimePoint deadline);
  void cancel(Timer& timer);
  // Disarms the timers that are due and appends them to `expired`.
  void collect_expired(TimePoint now, std::vector<Timer*>& expired);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  static constexpr int kSlotCount = 512;

  struct Level {
    int shift = 0;                // One slot spans 2^shift ticks.
    std::int64_t next_index = 0;  // Slots hold the indexes from here to kSlotCount later.
    std::array<Timer*, kSlotCount> slots{};
    std::array<std::uint64_t, kSlotCount / 64> occupied{};

    // The first index with a timer, or INT64_MAX.
    [[nodiscard]] std::int64_t find_first_index() const;
  };

  Duration resolution_;  // The duration of one tick.
  std::array<Level, 2> levels_{Level{.shift = 0}, Level{.shift = 8}};
};

}  // namespace haul::mptcp
