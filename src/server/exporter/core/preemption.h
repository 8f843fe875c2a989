// Lets a stalled write give up its memory before its timeout.
#pragma once

#include <atomic>
#include <memory>

#include "base/time.h"

namespace haul::exporter {

// Shared by a lease and the requests that use its memory. Thread-safe.
class Preemption {
 public:
  explicit Preemption(std::shared_ptr<const std::atomic<bool>> is_memory_needed)
      : is_memory_needed_(std::move(is_memory_needed)) {}

  // For a request that has moved no byte for `stall_duration`. If it returns true, the request
  // fails with kTimeout.
  bool try_preempt(Duration stall_duration) {
    if (stall_duration < kMinStallDuration || !*is_memory_needed_) return false;
    return has_occurred_ = true;
  }
  [[nodiscard]] bool has_occurred() const { return has_occurred_; }

 private:
  static constexpr Duration kMinStallDuration = 5s;

  std::shared_ptr<const std::atomic<bool>> is_memory_needed_;
  std::atomic<bool> has_occurred_ = false;
};

}  // namespace haul::exporter
