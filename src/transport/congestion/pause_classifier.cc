#include "transport/congestion/pause_classifier.h"

namespace haul::congestion {
namespace {

// A pause lasts longer than this many segments take, by their rate or by their jitter.
constexpr double kPauseSegmentCount = 4;
constexpr double kHandoverSeconds = 0.2;
// Of the bytes delivered since the last pause, which limits the bytes that are sent in vain.
constexpr double kMaxAllowanceFraction = 0.125;

}  // namespace

void PauseClassifier::handle_ack(const AckSample& sample, Duration pause, const PathModel& model) {
  const double min_size = kPauseSegmentCount * sample.mss;
  const auto prior_flight_size = static_cast<double>(sample.prior_bytes_in_flight);
  size_since_pause_ += static_cast<double>(sample.acked_bytes);
  if (to_seconds(pause) < kPauseSegmentCount * PathModel::kMaxJitter ||
      !model.has_measured_rate() || to_seconds(pause) * model.get_rate() < min_size ||
      prior_flight_size < model.get_rate() * model.get_min_rtt() / 2) {
    return;
  }
  size_since_pause_ = 0;
  // After a stall, the ACKs continue with the oldest segments.
  was_stall_ = sample.acked_bytes > 0 && sample.acked_send_time < sample.now - pause &&
               prior_flight_size - static_cast<double>(sample.bytes_in_flight) <= min_size;
}

double PauseClassifier::get_allowance(const PathModel& model) const {
  if (was_stall_) return 0;
  return std::min(model.get_rate() * (kHandoverSeconds + model.get_base_rtt()),
                  kMaxAllowanceFraction * size_since_pause_);
}

}  // namespace haul::congestion
