// Runs any number of upload clients on one endpoint, at no cost for idle ones.
#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <utility>

#include "base/random.h"
#include "base/task.h"
#include "transport/mptcp/endpoint.h"
#include "upload/client/link_claims.h"

namespace haul::upload {

// Register it with the loop that drives `endpoint`. It must outlive its clients; `endpoint` and
// `random` must outlive it.
class ClientDriver final : public Task {
 public:
  // One client's position in the schedule. The default value is not scheduled.
  struct Timer {
    TimePoint deadline = kNever;
    std::uint64_t sequence = 0;
    auto operator<=>(const Timer&) const = default;
  };

  ClientDriver(mptcp::Endpoint& endpoint, RandomSource& random)
      : endpoint_(endpoint), random_(random) {}

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return timers_.empty() ? kNever : timers_.begin()->first.deadline;
  }

  // For clients: process() calls `task` at `deadline`, and goes on doing so until it is
  // rescheduled. kNever cancels the timer.
  void schedule_task(Task& task, Timer& timer, TimePoint deadline);
  [[nodiscard]] mptcp::Endpoint& get_endpoint() const { return endpoint_; }
  [[nodiscard]] RandomSource& get_random() const { return random_; }
  [[nodiscard]] LinkClaims& get_link_claims() { return link_claims_; }

 private:
  mptcp::Endpoint& endpoint_;
  RandomSource& random_;
  absl::btree_map<Timer, Task*> timers_;
  LinkClaims link_claims_;
  std::uint64_t next_sequence_ = 1;
};

}  // namespace haul::upload
