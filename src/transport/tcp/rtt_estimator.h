// Smoothed RTT and retransmission timeout (RFC 6298).
#pragma once

#include <algorithm>

#include "base/time.h"

namespace haul::tcp {

class RttEstimator {
 public:
  static constexpr Duration kMinMargin = 200ms;  // Of the timeout over the smoothed RTT.

  explicit RttEstimator(Duration first_sample)
      : smoothed_(first_sample), variation_(first_sample / 2), minimum_(first_sample) {}

  void add_sample(Duration sample) {
    // The handshake has included an outage or a pause of the peer.
    if (!has_data_sample_ && smoothed_ > std::max<Duration>(1s, 2 * sample)) {
      *this = RttEstimator(sample);
    }
    has_data_sample_ = true;
    variation_ += (std::chrono::abs(smoothed_ - sample) - variation_) / 4;
    smoothed_ += (sample - smoothed_) / 8;
    minimum_ = std::min(minimum_, sample);
  }

  [[nodiscard]] Duration get_smoothed() const { return smoothed_; }
  [[nodiscard]] Duration get_variation() const { return variation_; }
  [[nodiscard]] Duration get_minimum() const { return minimum_; }
  // A floor on the margin replaces the RFC's floor of 1 s on the total; spurious timeouts are
  // undone.
  [[nodiscard]] Duration get_timeout() const {
    return smoothed_ + std::max<Duration>(4 * variation_, kMinMargin);
  }

 private:
  Duration smoothed_;
  Duration variation_;
  Duration minimum_;
  bool has_data_sample_ = false;
};

}  // namespace haul::tcp
