#include "transport/tcp/ack_predictor.h"

#include <algorithm>
#include <utility>

namespace haul::tcp {
namespace {

// An ACK is requested after this time or this many segments, whichever comes first.
constexpr Duration kMaxInterval = 280ms;
constexpr std::uint32_t kMaxSegmentCount = 16;
// A busy receiver merges the ACKs of a faster path anyway.
constexpr Duration kMinInterval = 25ms;
// The predictions must have been right for this long before an ACK is deferred.
constexpr Duration kMinSteadyDuration = 1s;
// A loss within this time of the first deferral doubles that duration, up to this many times.
// A middlebox may drop every marked segment.
constexpr Duration kMinUsefulDuration = 1s;
constexpr int kMaxBackoffCount = 6;
// Of a prediction: the receiver's turn and the link's jitter, and a fraction of the interval.
constexpr Duration kJitterTolerance = 20ms;
constexpr int kToleranceDivisor = 10;
constexpr double kRateGain = 0.3;
constexpr Duration kMaxError = 150ms;  // A larger one ends the steady period at once.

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

// A loaded host delays single ACKs, and the next one is then early. Another rate shows as two
// errors of one sign.
void AckPredictor::correct_rate(TimePoint now) {
  const auto size = static_cast<double>(byte_count_);
  const Duration interval = std::min(now - ack_time_, kMaxInterval);
  const Duration tolerance = get_tolerance(now);
  const Duration error = seconds_per_byte_ > 0 ? now - predicted_time_ : Duration::max();
  const int sign = static_cast<int>(error > tolerance) - static_cast<int>(error < -tolerance);
  const int prior_sign = std::exchange(error_sign_, sign);
  if (sign != 0 && (sign == prior_sign || std::chrono::abs(error) > kMaxError)) {
    seconds_per_byte_ = to_seconds(now - ack_time_) / size;
    steady_duration_ = {};
    return;
  }
  // The error, unlike the interval, does not include the pauses of the sender.
  const double correction = kRateGain * to_seconds(std::clamp(error, -tolerance, tolerance)) / size;
  seconds_per_byte_ = std::max(seconds_per_byte_ + correction, seconds_per_byte_ / 2);
  steady_duration_ = std::max<Duration>(steady_duration_ + (sign == 0 ? interval : -interval), 0s);
}

void AckPredictor::handle_requested_ack(TimePoint now, Duration rtt, Duration min_rtt) {
  if (ack_time_ < now && byte_count_ > 0) correct_rate(now);
  min_requested_rtt_ = std::min(min_requested_rtt_, rtt);
  min_rtt_ = min_rtt;
  predicted_time_ = ack_time_ = now;
  byte_count_ = 0;
}

void AckPredictor::reset() {
  ack_time_ = kNever;
  seconds_per_byte_ = 0;
  if (is_steady()) {
    const bool was_useful = steady_duration_ >= get_required_duration() + kMinUsefulDuration;
    backoff_count_ = was_useful ? 0 : std::min(backoff_count_ + 1, kMaxBackoffCount);
  }
  steady_duration_ = {};
}

}  // namespace haul::tcp
