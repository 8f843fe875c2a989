// Shared bottleneck detection.
#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace haul::congestion {

// The RTT of one link over the last five seconds, by send time. Packets that enter one queue at the
// same time wait equally long, so the signatures of links that share a queue differ by a constant.
// This decides in under a second; the statistics of RFC 8382 need 21 s.
class DelaySignature {
 public:
  static constexpr Duration kBinDuration = 80ms;

  struct Comparison {
    bool shares_queue = false;
    double max_rtt_difference = 0;  // An upper bound on this link's RTT minus the other's.
  };

  void add_sample(TimePoint send_time, double rtt);
  // nullopt while the RTTs vary too little, or overlap too briefly, to tell.
  [[nodiscard]] std::optional<Comparison> compare(const DelaySignature& other) const;

 private:
  struct Bin {
    std::int64_t number = -1;
    double min_rtt = 0;  // Unlike the mean, it excludes delayed ACKs.
  };

  std::array<Bin, 128> bins_;
};

}  // namespace haul::congestion
