// Limits the bytes that all transfers hold at once.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <memory>

#include "base/task.h"

namespace haul::exporter {

// Returns its bytes to the budget when its last copy is destroyed. May outlive the budget.
using MemoryLease = std::shared_ptr<void>;

// Grants requests in order, so a large file gets one part's memory at a time.
class MemoryBudget final : public Task {
 public:
  explicit MemoryBudget(std::uint64_t capacity)
      : capacity_(capacity), free_bytes_(std::make_shared<std::uint64_t>(capacity)) {}

  // `callback` runs inside process(). A request above the capacity gets the whole budget.
  void request_lease(std::uint64_t byte_count, std::function<void(MemoryLease)> callback) {
    requests_.push_back({std::min(byte_count, capacity_), std::move(callback)});
  }

  void process(TimePoint now) override {
    while (get_next_deadline() <= now) {
      const Request request = std::move(requests_.front());
      requests_.pop_front();
      *free_bytes_ -= request.byte_count;
      request.callback(MemoryLease(nullptr, [free_bytes = free_bytes_, count = request.byte_count](
                                                void*) { *free_bytes += count; }));
    }
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    return !requests_.empty() && requests_.front().byte_count <= *free_bytes_ ? TimePoint{}
                                                                              : kNever;
  }

 private:
  struct Request {
    std::uint64_t byte_count = 0;
    std::function<void(MemoryLease)> callback;
  };

  std::uint64_t capacity_;
  std::shared_ptr<std::uint64_t> free_bytes_;
  std::deque<Request> requests_;
};

}  // namespace haul::exporter
