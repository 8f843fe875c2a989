// Saves the agent's state on a thread of its own, as rarely as the quotas allow.
#pragma once

#include "os/runtime/worker_pool.h"
#include "truck/agent/io/state_store.h"

namespace haul::agent {

class StateWriter {
 public:
  using Handler = std::function<void(const Expected<>& result)>;

  // `loop` must outlive the writer.
  StateWriter(runtime::EventLoop& loop, StateStore store) : loop_(loop), store_(std::move(store)) {}

  [[nodiscard]] bool is_save_due(TimePoint now, const LinkBudget& budget) const;
  // Logs the first of a series of failures. `handler` runs on the loop, and may be null.
  void save_state(TimePoint now, AgentState state, Handler handler);

 private:
  runtime::EventLoop& loop_;
  StateStore store_;  // Used on the worker's thread.
  TimePoint last_save_time_;
  std::size_t pending_save_count_ = 0;
  bool was_state_saved_ = true;
  runtime::WorkerPool worker_{1, "haul-state"};
};

}  // namespace haul::agent
