#include "tools/emulator/rate.h"

#include <cmath>

namespace haul::emulator {
namespace {

constexpr std::size_t kMinQueueSize = 3000;

double compute_stepped_capacity(const QueueConfig& config, Duration begin, Duration end) {
  double capacity = 0;
  for (std::size_t index = count_started_steps(config.rate_steps, begin); begin < end; ++index) {
    const double rate = index == 0 ? config.rate_mbit : config.rate_steps[index - 1].rate_mbit;
    const Duration step_end =
        index == config.rate_steps.size() ? end : std::min(end, config.rate_steps[index].at);
    capacity += to_bytes_per_second(rate) * to_seconds(step_end - begin);
    begin = step_end;
  }
  return capacity;
}

}  // namespace

std::uint64_t count_opportunities_before(const Trace& trace, Duration time) {
  if (time <= 0s) return 0;
  // The opportunities at a multiple of the period include the end of the earlier repetition.
  const Duration period = trace.opportunities.back();
  const std::int64_t repetition_count = (time - 1ns) / period;
  const auto next = std::ranges::lower_bound(trace.opportunities, time - repetition_count * period);
  return repetition_count * trace.opportunities.size() + (next - trace.opportunities.begin());
}

Duration get_opportunity_time(const Trace& trace, std::uint64_t opportunity_index) {
  const std::size_t count = trace.opportunities.size();
  return static_cast<std::int64_t>(opportunity_index / count) * trace.opportunities.back() +
         trace.opportunities[opportunity_index % count];
}

double compute_capacity(const QueueConfig& config, Duration begin, Duration end) {
  const double capacity =
      config.trace ? static_cast<double>(count_opportunities_before(*config.trace, end) -
                                         count_opportunities_before(*config.trace, begin)) *
                         Trace::kOpportunitySize
                   : compute_stepped_capacity(config, begin, end);
  if (!config.policer) return capacity;
  return std::min(capacity,
                  to_bytes_per_second(config.policer->rate_mbit) * to_seconds(end - begin));
}

std::size_t compute_queue_size(const QueueConfig& config) {
  const double bytes_per_second =
      config.trace
          ? static_cast<double>(config.trace->opportunities.size() * Trace::kOpportunitySize) /
                to_seconds(config.trace->opportunities.back())
          : to_bytes_per_second(config.rate_mbit);
  return std::max<std::size_t>(kMinQueueSize,
                               std::llround(bytes_per_second * to_seconds(config.max_delay)));
}

bool TokenBucket::take_tokens(Duration now, std::size_t byte_count) {
  if (now > refill_time_) {
    const double refill = to_bytes_per_second(config_.rate_mbit) * to_seconds(now - refill_time_);
    token_count_ = std::min<double>(config_.burst_size, token_count_ + refill);
    refill_time_ = now;
  }
  if (token_count_ < static_cast<double>(byte_count)) return false;
  token_count_ -= static_cast<double>(byte_count);
  return true;
}

}  // namespace haul::emulator
