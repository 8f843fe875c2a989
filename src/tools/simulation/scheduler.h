// Virtual time: runs tasks and one-time actions in the order of their deadlines.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <functional>

#include "base/task.h"

namespace haul::simulation {

class ScheduledTask;

// Equal deadlines run in the order in which they were set, so a run is reproducible.
class Scheduler {
 public:
  [[nodiscard]] TimePoint get_time() const { return now_; }

  // A time in the past means now.
  void call_at(TimePoint time, std::function<void()> action);
  void call_after(Duration delay, std::function<void()> action) {
    call_at(now_ + delay, std::move(action));
  }

  void cancel_actions() { actions_.clear(); }

  // Evaluates `is_done` before the first event and after each one. Returns false, with the time set
  // to `limit`, if it never holds. Aborts if a task keeps running without letting time advance.
  bool run_until(TimePoint limit, const std::function<bool()>& is_done);

 private:
  friend class ScheduledTask;

  struct Key {
    TimePoint time = kNever;
    std::uint64_t sequence = 0;
    auto operator<=>(const Key&) const = default;
  };

  void run_next_event();

  TimePoint now_{};
  std::uint64_t next_sequence_ = 0;
  std::uint64_t simultaneous_event_count_ = 0;
  absl::btree_map<Key, ScheduledTask*> tasks_;
  absl::btree_map<Key, std::function<void()>> actions_;
};

// Runs `task` at its deadlines while it exists. Must not be destroyed inside the task's process().
class ScheduledTask {
 public:
  ScheduledTask(Scheduler& scheduler, Task& task) : scheduler_(scheduler), task_(task) {}
  ScheduledTask(const ScheduledTask&) = delete;
  ScheduledTask& operator=(const ScheduledTask&) = delete;
  ~ScheduledTask() { scheduler_.tasks_.erase(key_); }

  // Requests a call of process() at the current time.
  void wake() { advance_deadline(scheduler_.now_); }
  // Call it after input that may have moved the task's deadline forward.
  void refresh_deadline() { advance_deadline(task_.get_next_deadline()); }

 private:
  friend class Scheduler;

  void advance_deadline(TimePoint deadline);

  Scheduler& scheduler_;
  Task& task_;
  Scheduler::Key key_;
};

}  // namespace haul::simulation
