// Limits the bytes that all transfers hold at once.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>

#include "base/task.h"
#include "server/exporter/core/fair_queue.h"

namespace haul::exporter {

// Returns its bytes to the budget when its last copy is destroyed. May outlive the budget.
using MemoryLease = std::shared_ptr<void>;

// Grants each truck's requests in order, so a large file gets one part's memory at a time.
class MemoryBudget final : public Task {
 public:
  // If two parts fit, each truck leaves one for the others.
  MemoryBudget(std::uint64_t capacity, std::uint64_t part_bytes)
      : capacity_(capacity),
        queue_(std::make_shared<Queue>(
            capacity, capacity >= 2 * part_bytes ? capacity - part_bytes : capacity)) {}

  // `callback` runs inside process(). A request above the capacity gets the whole budget.
  void request_lease(std::string_view truck, std::uint64_t byte_count,
                     std::function<void(MemoryLease)> callback) {
    queue_->push_request(std::string(truck),
                         {std::move(callback), std::min(byte_count, capacity_)});
  }

  void process(TimePoint /*now*/) override {
    while (queue_->has_ready_request()) {
      const auto [truck, request] = queue_->pop_request();
      request.item(MemoryLease(
          nullptr, [weak_queue = std::weak_ptr(queue_), truck = truck, cost = request.cost](void*) {
            if (const auto queue = weak_queue.lock()) queue->release_capacity(truck, cost);
          }));
    }
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    return queue_->has_ready_request() ? TimePoint{} : kNever;
  }

 private:
  using Queue = FairQueue<std::function<void(MemoryLease)>>;

  std::uint64_t capacity_;
  std::shared_ptr<Queue> queue_;
};

}  // namespace haul::exporter
