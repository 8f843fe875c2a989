#include "transport/congestion/path_model.h"

#include <algorithm>
#include <cmath>
#include <limits>

namespace haul::congestion {
namespace {

constexpr int kRttSampleCount = 8;
constexpr double kMaxJitterSample = 0.02;
constexpr double kMinimumRtt = 1e-5;
constexpr double kSlotSeconds = 0.1;
constexpr double kVolatileSlotSeconds = 0.4;
constexpr double kMinTargetQueueDelay = 0.008;
constexpr double kMaxTargetQueueDelay = 0.03;

// A jump is a rise between consecutive RTT samples that serialization does not explain.
constexpr double kMinJump = 0.025;
constexpr double kMaxJumpWeight = 3;
constexpr double kMaxJumpScore = 6;
constexpr double kJumpLifetimeSeconds = 5;
constexpr double kVolatileJumpScore = 1.6;
// The slow start of other flows causes jumps too, but only short ones and only for a few seconds.
constexpr double kMinStallSeconds = 0.3;
constexpr Duration kMinVolatileDuration = 4s;
// The most data that one ACK covers.
constexpr double kAckedSegmentCount = 4;

}  // namespace

PathModel::PathModel(TimePoint now, double handshake_rtt, double mss)
    : mss_(mss),
      rtt_(std::max(handshake_rtt, kMinimumRtt)),
      latest_rtt_(rtt_),
      min_rtt_(rtt_),
      min_smoothed_rtt_(std::numeric_limits<double>::infinity()),
      last_sample_time_(now) {
  round_ = {.start_time = now, .min_rtt = rtt_};
  last_round_ = round_;
}

bool PathModel::handle_sample(const LinkSample& sample, bool is_rate_reduced) {
  // Data that was queued during a pause of the ACKs shows a stall, even without an RTT sample.
  if (sample.acked_bytes > 0 && sample.acked_send_time <= last_sample_time_ &&
      !is_active(sample.now)) {
    record_jump(sample.now, to_seconds(sample.now - sample.acked_send_time));
  }
  mss_ = sample.mss;
  bytes_in_flight_ = sample.bytes_in_flight;
  last_sample_time_ = sample.now;
  if (sample.rtt > 0) add_rtt(sample.now, std::max(sample.rtt, kMinimumRtt));
  const bool is_round_complete =
      sample.acked_bytes > 0 && sample.acked_send_time >= round_.start_time;
  const bool is_limited = sample.is_application_limited || is_rate_reduced;
  if (is_round_complete) {
    last_round_ = round_;
    round_ = {.start_time = sample.now, .min_rtt = rtt_};
  }
  round_.acked_bytes += sample.acked_bytes;
  round_.lost_bytes += sample.lost_bytes;
  round_.min_rtt = std::min(round_.min_rtt, rtt_);
  round_.rtt_sum += sample.rtt;
  round_.rtt_count += sample.rtt > 0 ? 1 : 0;
  round_.is_application_limited |= is_limited;
  if (sample.delivery_rate > 0) add_rate(sample, is_limited);
  return is_round_complete;
}

void PathModel::add_rate(const LinkSample& sample, bool is_limited) {
  // Only a sample that measures the bandwidth may expire an older one.
  const double slot_duration =
      std::max(get_base_rtt(), is_volatile() ? kVolatileSlotSeconds : kSlotSeconds);
  if (!is_limited && to_seconds(sample.now - slot_start_time_) > slot_duration) {
    bandwidth_.advance_slot();
    ack_excess_.advance_slot();
    slot_start_time_ = sample.now;
  }
  bandwidth_.add_sample(sample.delivery_rate);
  peak_bandwidth_ = std::max(peak_bandwidth_, sample.delivery_rate);
  if (!is_limited || sample.delivery_rate > recent_rate_) recent_rate_ = sample.delivery_rate;
  ack_excess_.add_sample(
      aggregation_.measure_excess(sample.now, sample.acked_bytes, get_bandwidth()));
}

bool PathModel::is_volatile() const { return jump_score_ > kVolatileJumpScore; }

bool PathModel::is_active(TimePoint now) const {
  return to_seconds(now - last_sample_time_) < 2 * rtt_ + kSlotSeconds;
}

double PathModel::get_target_queue_delay() const {
  return std::clamp(get_base_rtt() / 10, kMinTargetQueueDelay, kMaxTargetQueueDelay);
}

void PathModel::add_handshake_rtt(double rtt) {
  min_rtt_ = std::min(min_rtt_, std::max(rtt, kMinimumRtt));
}

void PathModel::reset_base_rtt(double rtt) {
  min_rtt_ = rtt;
  min_smoothed_rtt_ = rtt;
}

double PathModel::get_base_rtt() const {
  return std::clamp(base_rtt_limit_, get_measured_base_rtt() / 3, get_measured_base_rtt());
}

double PathModel::get_measured_base_rtt() const {
  // The minimum may be that of a small packet, which a slow link transmits much sooner.
  const double serialization_time = mss_ / std::max(peak_bandwidth_, mss_);
  return std::min({min_smoothed_rtt_, min_rtt_ + serialization_time + 8 * jitter_, rtt_});
}

void PathModel::record_jump(TimePoint now, double rtt) {
  jump_score_ *= std::max(0.5, 1 - to_seconds(now - rtt_time_) / kJumpLifetimeSeconds);
  rtt_time_ = now;
  const double jump = rtt - latest_rtt_ - kAckedSegmentCount * mss_ / get_bandwidth();
  if (jump <= kMinJump) return;
  jump_score_ =
      std::min(jump_score_ + std::min(jump / kMinJump / 2, kMaxJumpWeight), kMaxJumpScore);
  if (!is_volatile()) return;
  first_jump_time_ = std::min(first_jump_time_, now);
  if (jump > kMinStallSeconds || now - first_jump_time_ > kMinVolatileDuration)
    confirmed_jump_time_ = now;
}

void PathModel::add_rtt(TimePoint now, double rtt) {
  record_jump(now, rtt);
  rtt_sample_count_ = std::min(rtt_sample_count_ + 1, 4 * kRttSampleCount);
  // A slow link yields few samples per round trip, so each has more weight there.
  const double weight =
      std::max(1.0 / std::min(rtt_sample_count_, kRttSampleCount),
               std::min(0.5, kAckedSegmentCount * mss_ / (get_bandwidth() * rtt_)));
  rtt_ += (rtt - rtt_) * weight;
  jitter_ +=
      (std::min(std::abs(rtt - latest_rtt_), kMaxJitterSample) - jitter_) / rtt_sample_count_;
  latest_rtt_ = rtt;
  min_rtt_ = std::min(min_rtt_, rtt);
  if (rtt_sample_count_ >= kRttSampleCount) min_smoothed_rtt_ = std::min(min_smoothed_rtt_, rtt_);
}

}  // namespace haul::congestion
