#include "transport/mptcp/timer_wheel.h"

#include <algorithm>
#include <utility>

namespace haul::mptcp {

std::int64_t TimerWheel::Level::find_first_index() const {
  for (std::int64_t index = next_index; index < next_index + kSlotCount; index = (index | 63) + 1) {
    const std::int64_t slot = index % kSlotCount;
    const std::uint64_t bits = occupied[slot / 64] >> (slot % 64);
    if (bits != 0) return index + std::countr_zero(bits);
  }
  return INT64_MAX;
}

void TimerWheel::arm(Timer& timer, TimePoint now, TimePoint deadline) {
  if (deadline == kNever) return;
  std::int64_t tick =
      (std::max(now, deadline).time_since_epoch() + resolution_ - 1ns) / resolution_;
  tick = std::max(tick, levels_[0].next_index);
  if (timer.link_ != nullptr && timer.tick_ <= tick) return;
  cancel(timer);
  Level& level = levels_[tick - levels_[0].next_index < kSlotCount ? 0 : 1];
  const std::int64_t index = std::min(tick >> level.shift, level.next_index + kSlotCount - 1);
  const std::int64_t slot = index % kSlotCount;
  timer.tick_ = index << level.shift;
  timer.link_ = &level.slots[slot];
  timer.next_ = std::exchange(*timer.link_, &timer);
  if (timer.next_ != nullptr) timer.next_->link_ = &timer.next_;
  level.occupied[slot / 64] |= std::uint64_t{1} << (slot % 64);
}

void TimerWheel::cancel(Timer& timer) {
  if (timer.link_ == nullptr) return;
  *timer.link_ = timer.next_;
  if (timer.next_ != nullptr) timer.next_->link_ = timer.link_;
  for (Level& level : levels_) {
    const std::int64_t slot = (timer.tick_ >> level.shift) % kSlotCount;
    if (timer.link_ == &level.slots[slot] && timer.next_ == nullptr) {
      level.occupied[slot / 64] &= ~(std::uint64_t{1} << (slot % 64));
    }
  }
  timer.link_ = nullptr;
}

void TimerWheel::collect_expired(TimePoint now, std::vector<Timer*>& expired) {
  for (Level& level : levels_) {
    const std::int64_t last_index = (now.time_since_epoch() / resolution_) >> level.shift;
    if (last_index < level.next_index) continue;
    for (std::int64_t index = level.find_first_index(); index <= last_index;
         index = level.find_first_index()) {
      while (Timer* timer = level.slots[index % kSlotCount]) {
        cancel(*timer);
        expired.push_back(timer);
      }
    }
    level.next_index = last_index + 1;
  }
}

TimePoint TimerWheel::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const Level& level : levels_) {
    const std::int64_t index = level.find_first_index();
    if (index != INT64_MAX)
      deadline = std::min(deadline, TimePoint((index << level.shift) * resolution_));
  }
  return deadline;
}

}  // namespace haul::mptcp
