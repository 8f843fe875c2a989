#include "transport/congestion/route_change_detector.h"

#include <cmath>

namespace haul::congestion {
namespace {

constexpr double kRttTolerance = 0.01;  // Of the RTT, in addition to the jitter.
// The minimum applies if the rate halved during the run, the maximum if it did so earlier.
constexpr int kMinRoundCount = 6;
constexpr int kMaxRoundCount = 24;

}  // namespace

bool RouteChangeDetector::handle_round(const Round& round, const PathModel& model,
                                       double target_rtt, double rate) {
  const double rtt = round.get_mean_rtt();
  const bool is_on_target = rtt - model.get_idle_rtt() <= target_rtt - model.get_base_rtt();
  if (is_on_target) on_target_rate_ = rate;
  if (is_on_target || std::abs(rtt - run_.rtt) > model.get_jitter() + kRttTolerance * rtt)
    run_ = {rtt, rate};
  ++run_.round_count;
  return (run_.round_count > kMinRoundCount && rate < run_.initial_rate / 2) ||
         (run_.round_count > kMaxRoundCount && rate < on_target_rate_ / 2);
}

}  // namespace haul::congestion
