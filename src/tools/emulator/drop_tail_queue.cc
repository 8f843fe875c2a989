#include "tools/emulator/drop_tail_queue.h"

namespace haul::emulator {
namespace {

// The departure time from a queue that never drains. Adding delays to it does not overflow.
constexpr Duration kDistantFuture = std::chrono::years(50);

}  // namespace

DropTailQueue::DropTailQueue(const QueueConfig& config)
    : config_(config), max_byte_count_(compute_queue_size(config)) {
  if (config.policer) policer_.emplace(*config.policer);
}

std::optional<Duration> DropTailQueue::enqueue_packet(Duration now, std::size_t packet_size) {
  for (; !packets_.empty() && packets_.front().departure_time <= now; packets_.pop_front()) {
    byte_count_ -= packets_.front().size;
  }
  if (policer_ && !policer_->take_tokens(now, packet_size)) return std::nullopt;
  if (byte_count_ > 0 && byte_count_ + packet_size > max_byte_count_) return std::nullopt;
  last_departure_time_ =
      config_.trace ? transmit_on_trace(now, packet_size) : transmit_at_rate(now, packet_size);
  packets_.push_back({last_departure_time_, packet_size});
  byte_count_ += packet_size;
  return last_departure_time_;
}

Duration DropTailQueue::transmit_at_rate(Duration now, std::size_t packet_size) {
  const std::vector<RateStep>& steps = config_.rate_steps;
  Duration time = std::max(now, last_departure_time_);
  auto remaining_size = static_cast<double>(packet_size);
  for (;; ++started_step_count_) {
    const bool is_last_step = started_step_count_ == steps.size();
    const Duration step_end = is_last_step ? kDistantFuture : steps[started_step_count_].at;
    if (time < step_end) {
      const double rate = to_bytes_per_second(
          started_step_count_ == 0 ? config_.rate_mbit : steps[started_step_count_ - 1].rate_mbit);
      const double capacity = rate * to_seconds(step_end - time);
      if (remaining_size < capacity) return time + from_seconds(remaining_size / rate + 0.5e-9);
      remaining_size -= capacity;
      time = step_end;
      if (remaining_size == 0) return time;
    }
    if (is_last_step) return kDistantFuture;
  }
}

// Packets share an opportunity and may span two. The unused part of a past opportunity is lost.
Duration DropTailQueue::transmit_on_trace(Duration now, std::size_t packet_size) {
  const Trace& trace = *config_.trace;
  if (now > last_departure_time_) {
    trace_byte_offset_ = count_opportunities_before(trace, now) * Trace::kOpportunitySize;
  }
  trace_byte_offset_ += std::max<std::size_t>(packet_size, 1);
  return get_opportunity_time(trace, (trace_byte_offset_ - 1) / Trace::kOpportunitySize);
}

}  // namespace haul::emulator
