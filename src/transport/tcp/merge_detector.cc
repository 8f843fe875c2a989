#include "transport/tcp/merge_detector.h"

#include <algorithm>
#include <utility>

namespace haul::tcp {
namespace {

constexpr int kLostPairCount = 2;
// A pair that is lost this often is evidence even if other pairs arrive: a bottleneck spaces full
// segments apart, but not a small one from its predecessor.
constexpr int kRepeatedLossCount = 3;
constexpr Duration kSpacingLifetime = 1s;
// No middlebox holds a segment for longer.
constexpr Duration kMaxSpacing = 50ms;
// Segments that were split for a lower MSS are slightly smaller than it.
constexpr std::uint32_t kMaxSizeShortfall = 8;

}  // namespace

std::optional<Duration> MergeDetector::measure_pair_spacing(Transmission& previous,
                                                            const SentSegment& segment,
                                                            std::uint16_t mss) {
  const Transmission first = std::exchange(previous, {segment.get_range(), segment.send_time});
  const Duration spacing = segment.send_time - first.send_time;
  if (first.range.end != segment.offset || first.range.size() + segment.get_size() <= mss ||
      spacing < 0s || spacing > kMaxSpacing) {
    return std::nullopt;
  }
  return spacing;
}

void MergeDetector::handle_delivery(TimePoint now, const SentSegment& segment, std::uint16_t mss) {
  if (segment.get_size() + kMaxSizeShortfall >= std::min<std::uint64_t>(mss, lost_size_))
    large_delivery_time_ = now;
  const std::optional<Duration> spacing = measure_pair_spacing(last_delivery_, segment, mss);
  if (!spacing || (*spacing > delivered_spacing_ && now < spacing_expiry_time_)) return;
  delivered_spacing_ = *spacing;
  spacing_expiry_time_ = now + kSpacingLifetime;
  if (*spacing <= lost_spacing_) lost_pair_count_ = 0;
}

void MergeDetector::handle_loss(TimePoint now, const SentSegment& segment, std::uint16_t mss) {
  if (segment.retransmission_count == 0 || segment.get_size() > mss) return;
  const std::uint64_t first_size = last_loss_.range.size();
  const std::optional<Duration> spacing = measure_pair_spacing(last_loss_, segment, mss);
  if (!spacing) return;
  lost_size_ = std::max<std::uint64_t>(first_size, segment.get_size());
  last_loss_ = {};
  if (lost_pair_count_ == 0) first_loss_time_ = now;
  // A tiny queue drops full segments as often.
  const bool has_small_segment =
      std::min<std::uint64_t>(first_size, segment.get_size()) + kMaxSizeShortfall < mss;
  if (segment.retransmission_count >= kRepeatedLossCount && has_small_segment) {
    lost_pair_count_ = kLostPairCount;
    lost_spacing_ = Duration::min();
  } else if (*spacing < delivered_spacing_ || now >= spacing_expiry_time_) {
    lost_pair_count_ = std::min(lost_pair_count_ + 1, kLostPairCount);
    lost_spacing_ = *spacing;
  }
}

// Without a delivery, the cause may be an outage or an MTU black hole.
bool MergeDetector::is_merging() const {
  return lost_pair_count_ >= kLostPairCount && large_delivery_time_ >= first_loss_time_;
}

}  // namespace haul::tcp
