#include "transport/tcp/mtu_prober.h"

#include <algorithm>
#include <array>

namespace haul::tcp {
namespace {

// Fit MTUs of 1200 and 576 with IPv6 and 40 bytes of options.
constexpr std::array<std::uint16_t, 2> kFallbackSizes{1100, 476};
// An outage causes two answered losses: one before it and one after it.
constexpr int kBlackHoleLossCount = 3;
constexpr int kSearchResolution = 8;
constexpr Duration kSearchRestartInterval = 30s;
// From the reduction for merged segments to the next probe, by the number of earlier reductions.
constexpr std::array<Duration, 3> kMergeProbeDelays{100ms, 2s, kSearchRestartInterval};

}  // namespace

std::uint16_t MtuProber::get_next_size(TimePoint now) const {
  if (now < next_probe_time_) return size_;
  return is_limit_untested_ ? search_limit_ : (size_ + search_limit_ + 1) / 2;
}

void MtuProber::handle_probe_loss(TimePoint now, std::uint16_t size) {
  if (size > search_limit_) return;
  // With merging, an intermediate size would pass beside a small segment but not beside an equal
  // one.
  search_limit_ = merge_count_ > 0 ? size_ : std::max<std::uint16_t>(size_, size - 1);
  is_limit_untested_ = false;
  schedule_probe(now);
}

void MtuProber::handle_delivery(TimePoint now, std::uint16_t size, TimePoint first_send_time) {
  if (deliveries_until_first_probe_ > 0 && --deliveries_until_first_probe_ == 0 &&
      size_ < search_limit_) {
    next_probe_time_ = now;
  }
  if (size >= lost_size_) answered_loss_count_ = 0;
  if (size_ == max_size_ && now - merge_time_ > 2 * kSearchRestartInterval) merge_count_ = 0;
  // With merging, a large segment from before the reduction may arrive alone.
  if (size <= size_ || (merge_count_ > 0 && first_send_time <= merge_time_)) return;
  size_ = size;
  search_limit_ = std::max(search_limit_, size);
  schedule_probe(now);
}

void MtuProber::handle_size_limit(TimePoint now, std::uint16_t size) {
  // The floor limits the harm of a forged message (RFC 5927 section 7.2).
  search_limit_ = std::min(max_size_, std::max(size, kFallbackSizes.back()));
  size_ = std::min(size_, search_limit_);
  is_limit_untested_ = true;
  schedule_probe(now);
}

bool MtuProber::handle_answered_loss(TimePoint now, std::uint16_t size) {
  const auto* smaller_size =
      std::ranges::find_if(kFallbackSizes, [&](auto candidate) { return candidate < size; });
  if (smaller_size == kFallbackSizes.end()) return false;
  lost_size_ = size;
  if (++answered_loss_count_ < kBlackHoleLossCount) return false;
  answered_loss_count_ = 0;
  size_ = *smaller_size;
  // Random loss may have been the cause, so the first probe is full size.
  search_limit_ = max_size_;
  is_limit_untested_ = true;
  schedule_probe(now);
  return true;
}

bool MtuProber::handle_merging(TimePoint now) {
  if (size_ <= kFallbackSizes.back()) return false;
  search_limit_ = size_;  // `max_size_` may exceed the path's MTU.
  is_limit_untested_ = true;
  size_ = kFallbackSizes.back();
  merge_time_ = now;
  next_probe_time_ = now + kMergeProbeDelays[merge_count_];
  merge_count_ = std::min<std::size_t>(merge_count_ + 1, kMergeProbeDelays.size() - 1);
  return true;
}

void MtuProber::schedule_probe(TimePoint now) {
  if (size_ == max_size_) {
    next_probe_time_ = kNever;
  } else if (search_limit_ - size_ < kSearchResolution) {
    search_limit_ = max_size_;
    is_limit_untested_ = true;
    next_probe_time_ = now + kSearchRestartInterval;
  } else {
    next_probe_time_ = now + 100ms;
  }
}

}  // namespace haul::tcp
