// Measures how far ACKs arrive in bursts.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace haul::congestion {

// Section 4.5.5 of draft-cardwell-iccrg-bbr-congestion-control-02.
class AckAggregation {
 public:
  // Returns the bytes acknowledged beyond `bandwidth` (bytes per second) since the ACK rate last
  // fell below it. A window needs this much headroom to keep the link busy between bursts.
  double measure_excess(TimePoint now, double acked_bytes, double bandwidth) {
    double expected_bytes = bandwidth * to_seconds(now - start_time_);
    if (acked_bytes_ <= expected_bytes) {
      start_time_ = now;
      acked_bytes_ = 0;
      expected_bytes = 0;
    }
    acked_bytes_ += acked_bytes;
    return acked_bytes_ - expected_bytes;
  }

 private:
  TimePoint start_time_;
  double acked_bytes_ = 0;
};

}  // namespace haul::congestion
