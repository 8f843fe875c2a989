// Limits the bytes that all transfers hold at once.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/task.h"
#include "server/exporter/core/fair_queue.h"
#include "server/exporter/core/preemption.h"

namespace haul::exporter {

struct MemoryGrant {
  std::shared_ptr<Preemption> preemption;  // For Payload. Null if the lease is protected.
};
// Returns its bytes to the budget when its last copy is destroyed. May outlive the budget.
using MemoryLease = std::shared_ptr<const MemoryGrant>;

// Grants each truck's requests in order, so a large file gets one part's memory at a time.
//
// While a truck without any memory waits, stalled writes are preempted. Half of the capacity is
// protected from that, so an archive that answers every write slowly still makes progress.
class MemoryBudget final : public Task {
 public:
  // If two parts fit, each truck leaves one for the others.
  MemoryBudget(std::uint64_t capacity, std::uint64_t part_bytes)
      : capacity_(capacity),
        state_(std::make_shared<State>(State{
            Queue(capacity, capacity >= 2 * part_bytes ? capacity - part_bytes : capacity)})) {}

  // `callback` runs inside process(). A request above the capacity gets the whole budget.
  void request_lease(std::string_view truck, std::uint64_t byte_count,
                     std::function<void(MemoryLease)> callback) {
    state_->queue.push_request(std::string(truck),
                               {std::move(callback), std::min(byte_count, capacity_)});
    state_->has_changed = true;
  }

  void process(TimePoint /*now*/) override {
    if (!state_->has_changed) return;
    while (state_->queue.has_ready_request()) {
      const auto [truck, request] = state_->queue.pop_request();
      request.item(make_lease(truck, request.cost));
    }
    state_->has_changed = false;
    *is_memory_needed_ = state_->queue.has_unserved_truck();
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    return state_->has_changed ? TimePoint{} : kNever;
  }

 private:
  using Queue = FairQueue<std::function<void(MemoryLease)>>;

  // After this many in a row, a lease above half of the capacity is protected too.
  static constexpr std::size_t kMaxPreemptionCount = 3;

  struct State {
    Queue queue;
    bool has_changed = false;  // Since process().
    std::uint64_t protected_bytes = 0;
    std::size_t preemption_count = 0;  // Since a lease has ended without one.
  };

  MemoryLease make_lease(const std::string& truck, std::uint64_t cost) {
    const bool is_protected =
        state_->protected_bytes + cost <= capacity_ / 2 ||
        (state_->protected_bytes == 0 && state_->preemption_count >= kMaxPreemptionCount);
    const auto grant = std::make_shared<MemoryGrant>();
    if (is_protected) state_->protected_bytes += cost;
    if (!is_protected) grant->preemption = std::make_shared<Preemption>(is_memory_needed_);
    return {grant.get(), [weak_state = std::weak_ptr(state_), grant, truck, cost](const void*) {
              const auto state = weak_state.lock();
              if (!state) return;
              state->queue.release_capacity(truck, cost);
              state->has_changed = true;
              if (!grant->preemption) state->protected_bytes -= cost;
              const bool was_preempted = grant->preemption && grant->preemption->has_occurred();
              state->preemption_count = was_preempted ? state->preemption_count + 1 : 0;
            }};
  }

  std::uint64_t capacity_;
  std::shared_ptr<State> state_;
  std::shared_ptr<std::atomic<bool>> is_memory_needed_ = std::make_shared<std::atomic<bool>>();
};

}  // namespace haul::exporter
