#include "upload/server/pipeline_limit.h"

#include <algorithm>
#include <cmath>

#include "base/bytes.h"

namespace haul::upload {
namespace {

constexpr Duration kInterval = 100ms;
// A shorter congestion may follow a pause of a peer.
constexpr Duration kMinPeerCongestionDuration = 500ms;
// Links stay saturated for this long after their congestion was above the second value.
constexpr Duration kSaturationDuration = 2s;
constexpr double kSaturatingCongestion = 0.5;
// Fewer trucks leave the peers' connections a sufficient share of a link, and their common queue is
// probably that of a depot or a cell.
constexpr std::size_t kMinPoolCount = 8;
// The limits change by at most the factor e in the first time, or in the second before a
// congestion.
constexpr Duration kAdjustmentTime = 1s;
constexpr Duration kGrowthTime = 500ms;
// Bytes per second and pool. Threads that see the same delay thereby converge to equal shares.
constexpr double kAdditiveIncrease = 4 * kKibibyte;
// A long delay lasts while the links drain what was sent before a decrease. The total size
// therefore stays above the bytes that are released in this time.
constexpr Duration kMinPipelineDuration = 480ms;
constexpr double kMinPoolShare = 16 * kKibibyte;  // One TLS record.
// Smaller shares cost more packets and messages per byte.
constexpr double kUsefulPoolShare = 512 * kKibibyte;
// The shares end above this size.
constexpr double kMaxPoolShare = 4 * kMebibyte;
constexpr double kMaxSessionShare = 256 * kMebibyte;  // Several of them fit into 32 bits.
constexpr double kMinPoolLimit = 4;
// Pools leave later than the limit falls, so it stays above this fraction of those that send.
constexpr double kMinLimitFraction = 0.7;
// What a small pool is assumed to take. The bulk pools share the rest.
constexpr double kSmallPoolShare = 32 * kKibibyte;
constexpr double kSmallPoolsPerBulkPool = kUsefulPoolShare / kSmallPoolShare;
// See AdmissionQueue::kRoundDuration and kMinSliceDuration.
constexpr double kSlicesPerRound = 5;

}  // namespace

void PipelineLimit::update_limit(TimePoint now, const PoolCounts& counts) {
  const Duration elapsed = now - interval_start_time_;
  if (elapsed < kInterval) return;
  interval_start_time_ = now;
  counts_ = counts;
  links_.finish_interval(now, elapsed, compute_sending_load());

  const Duration step = std::min(elapsed, 2 * kInterval);
  const bool has_many_pools = counts.get_total() >= kMinPoolCount;
  const double input_congestion = has_many_pools ? links_.get_input_congestion() : 0;
  const double congestion = std::max(input_congestion, links_.get_peer_congestion());
  peer_congestion_duration_ =
      links_.get_peer_congestion() > 1 ? peer_congestion_duration_ + step : 0s;
  if (!total_size_ && has_many_pools &&
      (input_congestion > 1 || peer_congestion_duration_ >= kMinPeerCongestionDuration)) {
    total_size_ = links_.get_input_rate() * to_seconds(kMinPipelineDuration);
  }
  if (congestion > kSaturatingCongestion) {
    if (now >= saturation_end_time_) saturation_start_time_ = now;
    saturation_end_time_ = now + kSaturationDuration;
  }

  const double headroom = std::max(1 - congestion, total_size_ ? -1.0 : 0.0);
  const double factor = std::exp(headroom * to_seconds(step) /
                                 to_seconds(total_size_ ? kAdjustmentTime : kGrowthTime));
  if (total_size_) adjust_total_size(step, factor);
  adjust_pool_limit(factor);
}

double PipelineLimit::compute_sending_load() const {
  return static_cast<double>(counts_.bulk_count) +
         static_cast<double>(counts_.small_count) / kSmallPoolsPerBulkPool;
}

double PipelineLimit::compute_bulk_size() const {
  return total_size_.value_or(0) - kSmallPoolShare * static_cast<double>(counts_.small_count);
}

void PipelineLimit::adjust_total_size(Duration elapsed, double factor) {
  const double increase =
      kAdditiveIncrease * static_cast<double>(counts_.bulk_count) * to_seconds(elapsed);
  total_size_ = std::max({total_size_.value_or(0) * factor + increase,
                          links_.get_release_rate() * to_seconds(kMinPipelineDuration),
                          kMinPoolLimit * kMinPoolShare});
  if (total_size_ >= kMaxPoolShare * static_cast<double>(counts_.get_total())) total_size_.reset();
}

void PipelineLimit::adjust_pool_limit(double factor) {
  const double load = compute_sending_load();
  // What the pools do not need now is not saved up for the next burst.
  const double max_limit = load * factor + kInitialPoolLimit;
  if (!total_size_) {
    pool_limit_ = std::clamp<double>(pool_limit_ * factor, kInitialPoolLimit, max_limit);
    return;
  }
  // While the pools use up their shares, an increase goes to those.
  const double used_size = std::max(links_.get_input_rate(), links_.get_release_rate()) *
                           to_seconds(kMinPipelineDuration);
  if (factor < 1 || compute_bulk_size() > 2 * used_size)
    pool_limit_ = std::max(pool_limit_ * factor, kMinLimitFraction * load);
  pool_limit_ = std::min(std::max(pool_limit_, *total_size_ / kUsefulPoolShare), max_limit);
  // Smaller shares keep a round short, as far as they can.
  const auto round_count = static_cast<double>(counts_.bulk_count + counts_.waiting_count);
  if (is_saturated()) pool_limit_ = std::max(pool_limit_, round_count / kSlicesPerRound);
  pool_limit_ = std::max(std::min(pool_limit_, *total_size_ / kMinPoolShare), kMinPoolLimit);
}

std::optional<std::uint64_t> PipelineLimit::get_pool_share() const {
  if (!total_size_) return std::nullopt;
  const auto pool_count = static_cast<double>(std::max<std::size_t>(counts_.bulk_count, 1));
  return static_cast<std::uint64_t>(
      std::clamp<double>(compute_bulk_size() / pool_count, kMinPoolShare, kMaxSessionShare));
}

LinkLimits PipelineLimit::get_link_limits() const {
  double small_count = pool_limit_ * kSmallPoolsPerBulkPool;
  if (total_size_) small_count = std::min(small_count, *total_size_ / kMinPoolShare);
  return {.bulk_count = static_cast<std::size_t>(pool_limit_),
          .small_count = std::max(static_cast<std::size_t>(small_count), kMinPoolCount),
          .is_saturated = is_saturated()};
}

bool PipelineLimit::is_saturated() const {
  return interval_start_time_ < saturation_end_time_ &&
         interval_start_time_ - saturation_start_time_ > kSaturationDuration * 3 / 2;
}

}  // namespace haul::upload
