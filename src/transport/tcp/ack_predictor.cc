#include "transport/tcp/ack_predictor.h"

#include <algorithm>

namespace haul::tcp {
namespace {

// An ACK is requested after this time or this many segments, whichever comes first.
constexpr Duration kMaxInterval = 280ms;
constexpr std::uint32_t kMaxSegmentCount = 16;
// A busy receiver merges the ACKs of a faster path anyway.
constexpr Duration kMinInterval = 25ms;
// The predictions must have been right for this long before an ACK is deferred.
constexpr Duration kMinSteadyDuration = 1s;
// A failure within this time of the first deferral doubles that duration, up to this many times.
// A middlebox may drop every marked segment, and a link may be steady only briefly.
constexpr Duration kMinUsefulDuration = 1s;
constexpr int kMaxBackoffCount = 6;
// Of a prediction: the receiver's turn and the link's jitter, and a fraction of the interval.
constexpr Duration kJitterTolerance = 12ms;
constexpr int kToleranceDivisor = 10;
constexpr double kRateGain = 0.5;

}  // namespace

AckRequest AckPredictor::select_request(TimePoint now, std::uint32_t size, bool may_defer) {
  const Duration spacing = from_seconds(size * seconds_per_byte_);
  const Duration interval = now - request_time_;
  if (interval + spacing > kMaxInterval ||
      (++unrequested_count_ >= kMaxSegmentCount && interval >= kMinInterval)) {
    request_time_ = now;
    unrequested_count_ = 0;
    return AckRequest::kImmediate;
  }
  return may_defer && is_steady() && kMaxSegmentCount * spacing >= kMinInterval
             ? AckRequest::kDeferred
             : AckRequest::kDefault;
}

Duration AckPredictor::get_required_duration() const {
  return kMinSteadyDuration * (1 << backoff_count_);
}

void AckPredictor::end_steady_period() {
  if (is_steady()) {
    const bool was_useful = steady_duration_ >= get_required_duration() + kMinUsefulDuration;
    backoff_count_ = was_useful ? 0 : std::min(backoff_count_ + 1, kMaxBackoffCount);
  }
  steady_duration_ = {};
}

TimePoint AckPredictor::predict_ack_time(const SentSegment& segment) const {
  if (seconds_per_byte_ == 0) return kNever;
  const Duration link_time = from_seconds(segment.get_size() * seconds_per_byte_);
  // The minimum may be that of a small packet, and requested ACKs may all have met a queue.
  const Duration idle_rtt = std::min(min_rtt_ + link_time, min_requested_rtt_);
  return std::max(predicted_time_ + link_time, segment.send_time + idle_rtt);
}

TimePoint AckPredictor::get_overdue_time(const SentSegment& segment) const {
  const TimePoint time = predict_ack_time(segment);
  return time == kNever ? kNever : time + get_tolerance(time);
}

Duration AckPredictor::get_tolerance(TimePoint time) const {
  return kJitterTolerance + std::min(time - ack_time_, kMaxInterval) / kToleranceDivisor;
}

void AckPredictor::advance(const SentSegment& segment) {
  if (segment.offset < next_offset_) return;
  predicted_time_ = predict_ack_time(segment);
  next_offset_ = segment.get_range().end;
  byte_count_ += segment.get_size();
}

void AckPredictor::handle_requested_ack(TimePoint now, Duration rtt, Duration min_rtt) {
  if (ack_time_ < now && byte_count_ > 0) {
    const auto size = static_cast<double>(byte_count_);
    const double measured = to_seconds(now - ack_time_) / size;
    if (seconds_per_byte_ > 0 && std::chrono::abs(now - predicted_time_) <= get_tolerance(now)) {
      // The error, unlike `measured`, does not include the pauses of the sender.
      const double correction = kRateGain * to_seconds(now - predicted_time_) / size;
      seconds_per_byte_ = std::max(seconds_per_byte_ + correction, seconds_per_byte_ / 2);
      steady_duration_ += std::min(now - ack_time_, kMaxInterval);
    } else {
      seconds_per_byte_ = measured;
      end_steady_period();
    }
  }
  min_requested_rtt_ = std::min(min_requested_rtt_, rtt);
  min_rtt_ = min_rtt;
  predicted_time_ = ack_time_ = now;
  byte_count_ = 0;
}

void AckPredictor::reset() {
  ack_time_ = kNever;
  seconds_per_byte_ = 0;
  end_steady_period();
}

}  // namespace haul::tcp
