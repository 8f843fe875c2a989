#include "tools/simulation/scheduler.h"

#include <algorithm>

#include "base/error.h"

namespace haul::simulation {
namespace {

constexpr std::uint64_t kMaxSimultaneousEventCount = 2'000'000;

template <typename Queue>
typename Queue::key_type get_first_key(const Queue& queue) {
  return queue.empty() ? typename Queue::key_type{} : queue.begin()->first;
}

}  // namespace

void Scheduler::call_at(TimePoint time, std::function<void()> action) {
  actions_.emplace(Key{std::max(time, now_), ++next_sequence_}, std::move(action));
}

bool Scheduler::run_until(TimePoint limit, const std::function<bool()>& is_done) {
  while (!is_done()) {
    const TimePoint next_time = std::min(get_first_key(tasks_), get_first_key(actions_)).time;
    if (next_time > limit || next_time == kNever) {
      now_ = std::max(now_, limit);
      return false;
    }
    simultaneous_event_count_ = next_time == now_ ? simultaneous_event_count_ + 1 : 0;
    HAUL_CHECK(simultaneous_event_count_ < kMaxSimultaneousEventCount);
    now_ = next_time;
    run_next_event();
  }
  return true;
}

void Scheduler::run_next_event() {
  if (get_first_key(actions_) < get_first_key(tasks_)) {
    const std::function<void()> action = std::move(actions_.begin()->second);
    actions_.erase(actions_.begin());
    action();
    return;
  }
  ScheduledTask& scheduled = *tasks_.begin()->second;
  tasks_.erase(tasks_.begin());
  scheduled.key_ = {};
  scheduled.task_.process(now_);
  scheduled.refresh_deadline();
}

void ScheduledTask::advance_deadline(TimePoint deadline) {
  deadline = std::max(deadline, scheduler_.now_);
  if (deadline >= key_.time) return;
  if (key_.time != kNever) scheduler_.tasks_.erase(key_);
  key_ = {deadline, ++scheduler_.next_sequence_};
  scheduler_.tasks_.emplace(key_, this);
}

}  // namespace haul::simulation
