#include "upload/server/link_monitor.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr Duration kReleaseAveragingTime = 500ms;
constexpr Duration kInputAveragingTime = 200ms;
// This queue keeps the links busy between two batches.
constexpr Duration kTargetPeerDelay = 300ms;
// Without a quorum nothing is released, which says nothing about the links.
constexpr Duration kPeerDelayLifetime = 2s;
// Above the jitter of a cellular uplink, and below the time after which trucks probe a path.
constexpr Duration kTargetQueueDelay = 100ms;
constexpr Duration kQueueDelayLifetime = 1s;
constexpr Duration kBaseQueueDelayTime = 10s;
// Bytes per second. Less input congests no server's link, and its delay is the trucks' own.
constexpr double kMinCongestingRate = 250'000;
// Longer than a batch, and than the first bytes of a burst of trucks that are told to wait.
constexpr Duration kMaxStallDuration = 1500ms;
constexpr double kStalledReleaseFraction = 0.25;
// For a shorter queue, which shows at least the second value while it drops packets.
constexpr double kTargetLossFraction = 0.04;
constexpr Duration kMinDroppingQueueDelay = 2ms;

// A pool's bytes follow its admission by about this time.
constexpr Duration kLoadLag = 300ms;
// The capacity is reached if the load rises by the first factor before the rate by the second.
constexpr double kCapacityLoadFactor = 1.5;
constexpr double kCapacityRateFactor = 1.2;
// The load may then rise again, which finds a higher capacity or confirms this one.
constexpr Duration kCapacityLifetime = 5s;

void update_average(double& average, double sample, Duration elapsed, Duration averaging_time) {
  average += std::min(to_seconds(elapsed) / to_seconds(averaging_time), 1.0) * (sample - average);
}

}  // namespace

void LinkMonitor::record_release(std::uint64_t byte_count, Duration peer_delay) {
  released_bytes_ += static_cast<double>(byte_count);
  delay_byte_seconds_ += static_cast<double>(byte_count) * to_seconds(peer_delay);
}

void LinkMonitor::record_input_sample(const mptcp::InputSample& sample) {
  input_.byte_count += sample.byte_count;
  input_.undelayed_byte_count += sample.undelayed_byte_count;
  input_.loss_fraction = sample.loss_fraction;
  if (sample.queue_delay) input_.queue_delay = sample.queue_delay;
}

void LinkMonitor::finish_interval(TimePoint now, Duration elapsed, double sending_load) {
  update_peer_delay(now, elapsed);
  const mptcp::InputSample input = std::exchange(input_, {});
  update_average(input_rate_, static_cast<double>(input.byte_count) / to_seconds(elapsed), elapsed,
                 kInputAveragingTime);
  update_average(undelayed_rate_,
                 static_cast<double>(input.undelayed_byte_count) / to_seconds(elapsed), elapsed,
                 kInputAveragingTime);
  update_average(loss_fraction_, input.loss_fraction, elapsed, kInputAveragingTime);
  const bool is_stalled =
      input_rate_ >= kMinCongestingRate && release_rate_ < kStalledReleaseFraction * input_rate_;
  stall_duration_ = is_stalled ? stall_duration_ + std::min(elapsed, kInputAveragingTime) : 0s;
  update_queue_delay(now, input.queue_delay);
  update_capacity(now, sending_load);
}

void LinkMonitor::update_peer_delay(TimePoint now, Duration elapsed) {
  const double byte_count = std::exchange(released_bytes_, 0);
  update_average(release_rate_, byte_count / to_seconds(elapsed), elapsed, kReleaseAveragingTime);
  if (byte_count > 0) {
    peer_delay_time_ = now;
    peer_delay_ = from_seconds(std::exchange(delay_byte_seconds_, 0) / byte_count);
  } else if (now - peer_delay_time_ > kPeerDelayLifetime) {
    peer_delay_ = 0s;
  }
}

// One long sample may follow a pause of the process.
void LinkMonitor::update_queue_delay(TimePoint now, std::optional<Duration> sample) {
  if (now - queue_delay_time_ > kQueueDelayLifetime) queue_delay_ = last_queue_delay_sample_ = 0s;
  if (now - queue_delay_time_ > kBaseQueueDelayTime) long_delay_start_time_ = now;
  if (!sample) return;
  queue_delay_time_ = now;
  queue_delay_ = std::min(*sample, std::exchange(last_queue_delay_sample_, *sample));
  update_base_queue_delay(now);
}

// A delay that fewer senders do not lower has another cause, such as a longer route.
void LinkMonitor::update_base_queue_delay(TimePoint now) {
  if (now - long_delay_start_time_ >= kBaseQueueDelayTime && stall_duration_ == 0s)
    base_queue_delay_ = std::min(min_long_delay_, queue_delay_);
  base_queue_delay_ = std::min(base_queue_delay_, last_queue_delay_sample_);
  min_long_delay_ = std::min(min_long_delay_, queue_delay_);
  if (queue_delay_ - base_queue_delay_ > kTargetQueueDelay / 2 &&
      now - long_delay_start_time_ < kBaseQueueDelayTime) {
    return;
  }
  long_delay_start_time_ = now;
  min_long_delay_ = Duration::max();
}

void LinkMonitor::update_capacity(TimePoint now, double sending_load) {
  loads_.emplace_back(now, sending_load);
  while (loads_.size() > 1 && loads_[1].first <= now - kLoadLag) loads_.pop_front();
  const double load = loads_.front().second;

  if (now - capacity_time_ >= kCapacityLifetime || input_rate_ > kCapacityRateFactor * capacity_)
    capacity_ = 0;
  const bool is_outdated = input_rate_ >= reference_rate_ * kCapacityRateFactor ||
                           input_rate_ <= reference_rate_ / kCapacityLoadFactor ||
                           load <= reference_load_ / kCapacityRateFactor;
  if (!is_outdated && load <= reference_load_ * kCapacityLoadFactor) return;
  reference_rate_ = input_rate_;
  reference_load_ = load;
  if (is_outdated) return;
  capacity_ = input_rate_;
  capacity_time_ = now;
}

double LinkMonitor::get_input_congestion() const {
  if (input_rate_ < kMinCongestingRate) return 0;
  // Connections that start behind a full queue cannot measure it.
  if (stall_duration_ >= kMaxStallDuration) return 2;
  const Duration delay = std::max<Duration>(queue_delay_ - base_queue_delay_, 0s);
  // Below the capacity, or without a shared queue, the loss is that of the trucks' own links.
  const bool is_loss_shared = capacity_ > 0 && input_rate_ >= capacity_ / kCapacityRateFactor &&
                              queue_delay_ >= kMinDroppingQueueDelay;
  // A queue that most bytes bypass is that of a cell or a depot.
  if (delay > kTargetQueueDelay && 2 * std::min(undelayed_rate_, release_rate_) > input_rate_)
    return 0;
  return std::max(to_seconds(delay) / to_seconds(kTargetQueueDelay),
                  is_loss_shared ? loss_fraction_ / kTargetLossFraction : 0);
}

double LinkMonitor::get_peer_congestion() const {
  return to_seconds(peer_delay_) / to_seconds(kTargetPeerDelay);
}

}  // namespace haul::upload
