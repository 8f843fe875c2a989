// The capacity that a QueueConfig describes.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "tools/emulator/workload.h"

namespace haul::emulator {

constexpr double to_bytes_per_second(double rate_mbit) { return rate_mbit * 1e6 / 8; }

// The number of steps whose time is at most `time`.
template <typename Step>
std::size_t count_started_steps(const std::vector<Step>& steps, Duration time) {
  return std::ranges::upper_bound(steps, time, {}, &Step::at) - steps.begin();
}

// Opportunities are numbered from 0 across the repetitions of the trace.
std::uint64_t count_opportunities_before(const Trace& trace, Duration time);
Duration get_opportunity_time(const Trace& trace, std::uint64_t opportunity_index);

// The bytes that the queue can send from `begin` to `end`, ignoring a policer's burst.
double compute_capacity(const QueueConfig& config, Duration begin, Duration end);

std::size_t compute_queue_size(const QueueConfig& config);

class TokenBucket {
 public:
  explicit TokenBucket(const PolicerConfig& config)
      : config_(config), token_count_(config.burst_size) {}
  // Takes nothing and returns false if fewer than `byte_count` tokens are available.
  bool take_tokens(Duration now, std::size_t byte_count);

 private:
  PolicerConfig config_;
  double token_count_;
  Duration refill_time_{};
};

}  // namespace haul::emulator
