#include "transport/congestion/path_model.h"

#include <cmath>
#include <utility>

namespace haul::congestion {
namespace {

constexpr double kMinRtt = 1e-5;
constexpr double kRttGain = 0.25;
constexpr double kJitterGain = 1.0 / 32;
constexpr double kOverflowLossRate = 0.15;
constexpr int kOverflowLossCount = 6;
constexpr double kFullQueueFraction = 0.6;  // Of a full queue's delay.
// The count of lossy rounds decays over this many. One overflow can make a quarter of them lossy.
constexpr double kLossMemoryRoundCount = 12;

}  // namespace

bool Round::has_scattered_loss() const { return 2 * hole_count >= kOverflowLossCount; }

bool Round::has_heavy_loss(double flight_size) const {
  return lost_bytes > kOverflowLossRate * flight_size;
}

bool Round::has_lasting_loss(double flight_size) const {
  return follows_severe_loss && hole_count > 0 && has_heavy_loss(2 * flight_size);
}

bool Round::is_overflow(double flight_size) const {
  return has_lasting_loss(flight_size) ||
         (loss_count >= kOverflowLossCount && has_heavy_loss(flight_size));
}

PathModel::PathModel(TimePoint now, Duration handshake_rtt)
    : rtt_(std::max(to_seconds(handshake_rtt), kMinRtt)),
      min_rtt_(rtt_),
      latest_rtt_(rtt_),
      peak_rtt_(rtt_),
      round_{.start_time = now} {}

std::optional<Round> PathModel::handle_ack(const AckSample& sample, double random_loss_bytes) {
  if (sample.rtt) add_rtt(std::max(to_seconds(*sample.rtt), kMinRtt));
  ++round_.ack_count;
  round_.acked_bytes += static_cast<double>(sample.acked_bytes);
  round_.lost_bytes += static_cast<double>(sample.lost_bytes);
  round_.hole_count += sample.new_hole_count;
  if (sample.lost_bytes > 0) {
    ++round_.loss_count;
    round_.loss_rtt_sum += rtt_;
  }

  add_delivery(sample, static_cast<double>(sample.acked_bytes) + random_loss_bytes);
  if (!sample.rtt) {
    // Without SACK, heavy loss leaves no RTT sample that could end the round.
    const double age = to_seconds(sample.now - round_.start_time);
    if (!round_.is_overflow() || age < 2 * rtt_) return std::nullopt;
    rate_ = round_.acked_bytes / age;
    add_rtt(latest_rtt_);
    return finish_round(sample.now);
  }
  // The oldest ACK covers the time since the one before it, unless the link was idle.
  const double interval = to_seconds(sample.now - prior_delivery_time_);
  const double rate = delivered_bytes_ /
                      (interval < 2 * latest_rtt_ ? std::max(interval, latest_rtt_) : latest_rtt_);
  if (!sample.is_application_limited || rate > rate_) rate_ = rate;
  if (sample.acked_send_time < round_.start_time) return std::nullopt;
  if (sample.is_application_limited && !round_.is_overflow()) return std::nullopt;
  return finish_round(sample.now);
}

// The peak RTT stays, since the change may be the standing queue of other flows.
void PathModel::handle_route_change(double base_rtt) {
  idle_rtt_ = min_rtt_ = base_rtt_limit_ = base_rtt;
  overflow_rtt_.reset(0);
}

bool PathModel::is_queue_full(double rtt) const {
  return rtt > std::lerp(get_idle_rtt(), get_full_rtt(), kFullQueueFraction);
}

bool PathModel::has_persistent_loss() const {
  return lossy_round_count_ > kLossMemoryRoundCount / 4;
}

void PathModel::add_delivery(const AckSample& sample, double size) {
  deliveries_.push_back({sample.now, size});
  delivered_bytes_ += size;
  while (deliveries_.size() > 1 && deliveries_.front().time <= sample.acked_send_time) {
    delivered_bytes_ -= deliveries_.front().size;
    prior_delivery_time_ = deliveries_.front().time;
    deliveries_.pop_front();
  }
}

void PathModel::add_rtt(double rtt) {
  jitter_ += kJitterGain * (std::min(std::abs(rtt - latest_rtt_), kMaxJitter) - jitter_);
  latest_rtt_ = rtt;
  rtt_ += kRttGain * (rtt - rtt_);
  min_rtt_ = std::min(min_rtt_, rtt);
  peak_rtt_ = std::max(peak_rtt_, rtt_);
  round_.rtt_sum += rtt;
  round_.min_rtt = std::min(round_.min_rtt, rtt);
  ++round_.rtt_count;
}

Round PathModel::finish_round(TimePoint now) {
  if (round_.is_overflow()) {
    // One round of heavy loss may be random, so it does not lower the estimate by itself.
    if (!has_overflowed()) overflow_rtt_.reset(peak_rtt_);
    overflow_rtt_.advance_slot();
    overflow_rtt_.add_sample(round_.get_mean_loss_rtt());
    peak_rtt_ = overflow_rtt_.get_max();
  }
  lossy_round_count_ +=
      (round_.has_scattered_loss() ? 1 : 0) - lossy_round_count_ / kLossMemoryRoundCount;
  ack_size_ = round_.acked_bytes / round_.ack_count;
  idle_rtt_ = std::min(round_.get_mean_rtt(), idle_rtt_.value_or(peak_rtt_));
  round_.seconds = std::max(to_seconds(now - round_.start_time), kMinRtt);
  return std::exchange(
      round_, {.start_time = now, .follows_severe_loss = is_fast() && round_.has_severe_loss()});
}

}  // namespace haul::congestion
