// The maximum of recent samples in constant memory.
#pragma once

#include <algorithm>
#include <array>
#include <cstddef>

namespace haul::congestion {

// The maximum over the current slot and the `kSlotCount` - 1 slots before it. The caller decides
// how long a slot lasts, usually one round trip.
template <std::size_t kSlotCount>
class WindowedMax {
 public:
  void add_sample(double value) { slots_[index_] = std::max(slots_[index_], value); }
  void advance_slot() {
    index_ = (index_ + 1) % kSlotCount;
    slots_[index_] = 0;
  }
  void reset(double value) {
    slots_.fill(0);
    slots_[index_] = value;
  }
  // 0 without samples.
  [[nodiscard]] double get_max() const { return std::ranges::max(slots_); }

 private:
  std::array<double, kSlotCount> slots_{};
  std::size_t index_ = 0;
};

}  // namespace haul::congestion
