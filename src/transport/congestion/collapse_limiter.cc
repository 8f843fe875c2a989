#include "transport/congestion/collapse_limiter.h"

#include <utility>

namespace haul::congestion {
namespace {

// A faster link delivers a TLS record within 1 s. The share of a busy cell is often that fast, and
// must not be limited.
constexpr double kMaxCollapsedRate = 18'000;
// The limit ends at this multiple of kMaxCollapsedRate, or once the ACKs exceed it by this factor.
constexpr double kReleaseFactor = 2;
// The window allows this queueing delay, and an ACK with more is late.
constexpr double kTargetDelay = 0.15;
constexpr double kMinSegmentCount = 3;
// Of the ACK interval over the send interval: to start the limit, and to measure it again.
constexpr double kMinInitialSpreadFactor = 4;
constexpr double kMinSpreadFactor = 1.15;
// Of two consecutive intervals. A stall or the packets of other flows make them uneven.
constexpr double kMaxRateRatio = 1.3;
constexpr double kPacingGain = 1.25;
// Of the rate per round trip while the ACKs are late. It doubles otherwise.
constexpr double kLateGrowth = 0.25;
constexpr double kMaxGrowthSegmentCount = 2;  // Per ACK, as in RFC 3465.

}  // namespace

void CollapseLimiter::handle_ack(const AckSample& sample) {
  acked_bytes_ += static_cast<double>(sample.acked_bytes);
  const TimePoint send_time = sample.is_duplicate_ack
                                  ? start_send_time_
                                  : std::max(sample.acked_send_time, sample.original_send_time);
  if (sample.acked_bytes == 0 || send_time == TimePoint{}) return;
  const double ack_seconds = to_seconds(sample.now - start_ack_time_);
  // A duplicate ACK has no send time, so the time to drain the flight stands for its RTT.
  const double rtt = sample.is_duplicate_ack
                         ? static_cast<double>(sample.bytes_in_flight) * ack_seconds / acked_bytes_
                         : to_seconds(sample.now - send_time);
  const bool is_late = rtt > model_.get_base_rtt() + kTargetDelay;
  if (is_active() && !sample.is_duplicate_ack) increase_rate(sample, is_late);
  // The RTT includes the segment's time on the link, so one early ACK proves a recovery.
  const double segment_size = std::min(static_cast<double>(sample.acked_bytes), mss_);
  if (sample.rtt &&
      segment_size > kReleaseFactor * kMaxCollapsedRate * (rtt - model_.get_min_rtt()))
    rate_ = kNoLimit;
  if (acked_bytes_ < mss_ / 2) return;
  start_ack_time_ = sample.now;
  handle_interval({std::exchange(acked_bytes_, 0), ack_seconds,
                   to_seconds(send_time - std::exchange(start_send_time_, send_time))},
                  is_late);
}

void CollapseLimiter::increase_rate(const AckSample& sample, bool is_late) {
  // The flight that was sent before the limit is still draining.
  if (is_late && static_cast<double>(sample.bytes_in_flight) > get_window()) return;
  const double size =
      std::min(static_cast<double>(sample.acked_bytes), kMaxGrowthSegmentCount * mss_);
  rate_ *= 1 + (is_late ? kLateGrowth : 1) * size / get_window();
  if (rate_ > kReleaseFactor * kMaxCollapsedRate) rate_ = kNoLimit;
}

void CollapseLimiter::handle_interval(const Interval& interval, bool is_late) {
  const Interval prior = std::exchange(prior_interval_, interval);
  const auto [min_rate, max_rate] = std::minmax({prior.get_rate(), interval.get_rate()});
  if (min_rate > kReleaseFactor * rate_) rate_ = kNoLimit;
  const double spread_factor = is_active() ? kMinSpreadFactor : kMinInitialSpreadFactor;
  const bool is_spread = prior.ack_seconds + interval.ack_seconds >
                         spread_factor * (prior.send_seconds + interval.send_seconds);
  const bool is_even = max_rate < kMaxRateRatio * min_rate;
  if (is_late && is_spread && is_even && max_rate < kMaxCollapsedRate)
    rate_ = std::max(max_rate, kMinRate);
}

double CollapseLimiter::get_pacing_rate() const { return kPacingGain * rate_; }

double CollapseLimiter::get_window() const {
  return std::max(rate_ * (model_.get_base_rtt() + kTargetDelay), kMinSegmentCount * mss_);
}

}  // namespace haul::congestion
