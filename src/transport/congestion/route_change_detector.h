// Tells a longer route from a standing queue.
#pragma once

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// A queue changes when a flow halves its rate; the propagation delay does not.
class RouteChangeDetector {
 public:
  // Returns true if the mean RTT of `round` is the new base RTT. `target_rtt` is in seconds. `rate`
  // must not fall for a single round, as it does after an outage.
  bool handle_round(const Round& round, const PathModel& model, double target_rtt, double rate);

 private:
  // Consecutive rounds whose mean RTTs are equal and above the target.
  struct ConstantRttRun {
    double rtt = 0;
    double initial_rate = 0;
    int round_count = 0;
  };

  ConstantRttRun run_;
  double on_target_rate_ = 0;  // Of the last round whose RTT did not exceed the target.
};

}  // namespace haul::congestion
