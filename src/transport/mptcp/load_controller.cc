#include "transport/mptcp/load_controller.h"

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace haul::mptcp {
namespace {

// Per interval: 240 Mbit/s, or a fifth of that from many connections.
constexpr std::uint64_t kBusyPacketCount = 2000;
constexpr std::uint64_t kHighLoadBusyPacketCount = 400;
constexpr std::size_t kHighLoadConnectionCount = 64;
// Sending an ACK costs three times as much as receiving a segment, so a busy endpoint sends fewer.
// A sender that needs one sooner sets PSH.
constexpr tcp::AckPolicy kBusyAckPolicy{
    .segment_count = 32, .delay = 25ms, .max_pair_spacing = 100ms};
// Near the capacity of a core, an ACK every 25 ms for each of 1,000 subflows takes a tenth of it.
constexpr std::uint64_t kSaturatedPacketCount = 10'000;
constexpr Duration kSaturatedAckDelay = 40ms;

// Behind a longer standing backlog, senders probe and retransmit, which adds to the load.
constexpr Duration kTargetInputDelay = 50ms;
// From here on it must stop growing at once, since they would soon reconnect.
constexpr Duration kCriticalInputDelay = 120ms;
// The windows shrink until one of each sending connection adds up to this: a quarter of a ring for
// two subflows. Smaller ones would only cause more ACKs.
constexpr std::size_t kMinTotalWindowSize = 6 * kMebibyte;
constexpr std::size_t kMinWindowSize = 3 * kKibibyte;  // Two segments.
constexpr std::size_t kMaxLimitedWindowSize = 256 * kKibibyte;
// For one median. A few stalled modems must not decide it.
constexpr std::size_t kMinQueueDelayCount = 5;
constexpr std::size_t kMaxQueueDelayCount = 255;
// From this delay on, openers take their subflows for silent.
constexpr Duration kCriticalQueueDelay = 250ms;
// A subflow gives at most one sample per interval. The trucks of one cell give fewer than this.
constexpr std::size_t kMinCommonQueueDelayCount = 128;

}  // namespace

void LoadController::record_input_delay(Duration delay, std::size_t sending_count) {
  min_delay_ = std::min(delay, min_delay_.value_or(delay));
  if (sending_count < kHighLoadConnectionCount) return;
  has_many_senders_ = true;
  min_window_size_ = std::max(kMinTotalWindowSize / sending_count, kMinWindowSize);
  if (delay > kCriticalInputDelay) max_window_size_ = min_window_size_;
}

void LoadController::record_loss(double fraction) {
  sample_sum_.loss_fraction += fraction;
  ++loss_sample_count_;
}

void LoadController::record_queue_delay(Duration delay) {
  if (queue_delays_.size() < kMaxQueueDelayCount) queue_delays_.push_back(delay);
}

void LoadController::finish_sample() {
  sample_ = std::exchange(sample_sum_, {});
  sample_->loss_fraction /= std::max(std::exchange(loss_sample_count_, 0), 1U);
  common_queue_delay_ = {};
  if (queue_delays_.size() < kMinQueueDelayCount) return;
  const auto median = queue_delays_.begin() + std::ssize(queue_delays_) / 2;
  std::ranges::nth_element(queue_delays_, median);
  sample_->queue_delay = *median;
  if (queue_delays_.size() >= kMinCommonQueueDelayCount) {
    const auto quartile = queue_delays_.begin() + std::ssize(queue_delays_) / 4;
    std::ranges::nth_element(queue_delays_, quartile);
    if (*quartile > kCriticalQueueDelay) common_queue_delay_ = *quartile;
  }
  queue_delays_.clear();
}

void LoadController::finish_interval(std::uint64_t packet_count, std::size_t connection_count) {
  finish_sample();
  const std::uint64_t count = packet_count - std::exchange(packet_count_, packet_count);
  const bool is_high_load = connection_count >= kHighLoadConnectionCount;
  is_busy_ =
      is_always_busy_ || count >= (is_high_load ? kHighLoadBusyPacketCount : kBusyPacketCount);
  ack_policy_ = is_busy_ ? kBusyAckPolicy : tcp::AckPolicy{};
  // One fast truck also makes an endpoint busy, and has nobody to leave the packets to.
  ack_policy_.is_strict = is_always_busy_ || (is_busy_ && is_high_load);

  const Duration backlog_delay = std::exchange(min_delay_, std::nullopt).value_or(0s);
  backlog_interval_count_ =
      is_high_load && backlog_delay > kCriticalInputDelay ? backlog_interval_count_ + 1 : 0;
  backlog_delay_ = backlog_interval_count_ > 0 ? backlog_delay : 0s;
  const Duration delay = std::exchange(has_many_senders_, false) ? backlog_delay : 0s;
  if (delay > kTargetInputDelay) {
    max_window_size_ =
        std::max(std::min(max_window_size_, kMaxLimitedWindowSize / 4) / 4 * 3, min_window_size_);
  } else if (max_window_size_ < kMaxLimitedWindowSize) {
    max_window_size_ += max_window_size_ / (delay < kTargetInputDelay / 10 ? 2 : 8);
  } else {
    max_window_size_ = kUnlimited;
  }
  if (is_busy_ && (count >= kSaturatedPacketCount || max_window_size_ != kUnlimited)) {
    ack_policy_.delay = kSaturatedAckDelay;
  }
}

}  // namespace haul::mptcp
