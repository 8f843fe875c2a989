// Detects a path that merges consecutive segments and then drops the result for its size.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "transport/tcp/scoreboard.h"

namespace haul::tcp {

// Such a path delivers a single segment of any size, so MtuProber sees no black hole. The evidence
// is pairs: two adjacent segments that together exceed the MSS. See journal/failover-pauses.md.
class MergeDetector {
 public:
  void handle_delivery(TimePoint now, const SentSegment& segment, std::uint16_t mss);
  // An acknowledgement of a later segment has shown that `segment` is lost.
  void handle_loss(TimePoint now, const SentSegment& segment, std::uint16_t mss);
  [[nodiscard]] bool is_merging() const;

 private:
  struct Transmission {
    Range range;
    TimePoint send_time;
  };

  // The time between both transmissions, if `segment` forms a pair with `previous`, which it
  // replaces.
  static std::optional<Duration> measure_pair_spacing(Transmission& previous,
                                                      const SentSegment& segment,
                                                      std::uint16_t mss);

  Transmission last_delivery_;
  Transmission last_loss_;
  // The lowest spacing of a recently delivered pair, and the time until which that is recent.
  Duration lost_spacing_{};
  Duration delivered_spacing_{};
  TimePoint spacing_expiry_time_;
  std::uint64_t lost_size_ = 0;    // Of the larger segment of the latest lost pair.
  TimePoint large_delivery_time_;  // Of a segment of that size.
  TimePoint first_loss_time_;      // Of the pairs in `lost_pair_count_`.
  std::uint8_t lost_pair_count_ = 0;
};

}  // namespace haul::tcp
