#include "upload/server/pipeline_limit.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/bytes.h"

namespace haul::upload {
namespace {

constexpr Duration kInterval = 100ms;
constexpr Duration kRateAveragingTime = 500ms;
// This queue keeps the links busy between two batches.
constexpr Duration kTargetPeerDelay = 300ms;
// A shorter congestion may follow a pause of a peer.
constexpr Duration kMinCongestedDuration = 500ms;
// Fewer trucks leave the peers' connections a sufficient share of a link.
constexpr std::size_t kMinPoolCount = 8;
// The delay changes the total size by at most the factor e in this time.
constexpr Duration kAdjustmentTime = 1s;
// Bytes per second and pool. Threads that see the same delay thereby converge to equal shares.
constexpr double kAdditiveIncrease = 8 * kKibibyte;
// A long delay lasts while the links drain what was sent before a decrease. The total size
// therefore stays above the bytes that are released in this time.
constexpr Duration kMinPipelineDuration = 480ms;
constexpr std::uint64_t kMinPoolShare = 16 * kKibibyte;  // One TLS record.
// Smaller shares cost more packets per byte, and no longer hold the delay at its target.
constexpr std::uint64_t kUsefulPoolShare = 64 * kKibibyte;
// The limit ends above this share.
constexpr std::uint64_t kMaxPoolShare = 4 * kMebibyte;

}  // namespace

void PipelineLimit::record_release(std::uint64_t byte_count, Duration peer_delay) {
  released_bytes_ += static_cast<double>(byte_count);
  delay_byte_seconds_ += static_cast<double>(byte_count) * to_seconds(peer_delay);
}

void PipelineLimit::update_limit(TimePoint now, std::size_t sending_count,
                                 std::size_t waiting_count) {
  const Duration elapsed = now - interval_start_time_;
  if (elapsed < kInterval) return;
  interval_start_time_ = now;
  sending_count_ = sending_count;
  const double byte_count = std::exchange(released_bytes_, 0);
  const double weight = std::min(to_seconds(elapsed) / to_seconds(kRateAveragingTime), 1.0);
  release_rate_ += weight * (byte_count / to_seconds(elapsed) - release_rate_);
  // Without a quorum nothing is released, and the limit stays as it is.
  if (byte_count > 0) {
    adjust_total_size(std::min(elapsed, 2 * kInterval),
                      from_seconds(std::exchange(delay_byte_seconds_, 0) / byte_count),
                      sending_count + waiting_count);
  }
  if (get_total_size() >= kMaxPoolShare * sending_count) total_size_.reset();
}

void PipelineLimit::adjust_total_size(Duration elapsed, Duration peer_delay,
                                      std::size_t pool_count) {
  congested_duration_ = peer_delay > kTargetPeerDelay ? congested_duration_ + elapsed : 0s;
  if (!total_size_ && (congested_duration_ < kMinCongestedDuration || pool_count < kMinPoolCount)) {
    return;
  }
  const double size = total_size_.value_or(static_cast<double>(kMinPoolShare * pool_count));
  const double error = std::max(1 - to_seconds(peer_delay) / to_seconds(kTargetPeerDelay), -1.0);
  const double factor = std::exp(error * to_seconds(elapsed) / to_seconds(kAdjustmentTime));
  const double increase = kAdditiveIncrease * static_cast<double>(pool_count) * to_seconds(elapsed);
  total_size_ =
      std::max(size * factor + increase, release_rate_ * to_seconds(kMinPipelineDuration));
}

std::optional<std::uint64_t> PipelineLimit::get_pool_share() const {
  if (!total_size_) return std::nullopt;
  return std::max(get_total_size() / sending_count_, kMinPoolShare);
}

std::size_t PipelineLimit::get_max_pool_count() const {
  return total_size_ ? get_total_size() / kUsefulPoolShare : SIZE_MAX;
}

}  // namespace haul::upload
