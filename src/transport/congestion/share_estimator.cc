#include "transport/congestion/share_estimator.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace haul::congestion {
namespace {

// Relative changes of the RTT per round trip. Beyond them, the cause is not additive increase.
constexpr double kBackoffSlope = 0.02;
constexpr double kMaxSlope = 0.12;
constexpr double kDecay = 0.97;
constexpr double kStepRoundCount = 8;
constexpr double kMaxStep = 1.35;
// CUBIC's convex growth looks like that of flows with tiny windows, and its plateau like that of
// flows with huge ones, so the product of all steps is limited.
constexpr double kMinTotalFactor = 0.5;
constexpr double kMaxTotalFactor = 1.6;
constexpr double kTotalFactorDecay = 0.003;
// The trend is the sum of the slopes over the sum of their magnitudes.
constexpr double kMinTrend = 0.85;
constexpr double kMaxTrendless = 0.65;
constexpr double kMinTrendlessWeight = 6;

// CUBIC regains 0.3 W in K = cbrt(0.75 W) seconds (RFC 9438 section 4.2).
double compute_cubic_growth(double window, double rtt) {
  return 0.3 * window * rtt / std::cbrt(0.75 * window);
}

}  // namespace

std::optional<double> ShareEstimator::add_round(double mean_rtt, double window) {
  const double slope = mean_rtt / std::exchange(previous_rtt_, mean_rtt) - 1;
  if (skipped_round_count_ > 0) {
    --skipped_round_count_;
    return std::nullopt;
  }
  // A steep fall is a flow's back-off, which extends into the next round trip.
  if (slope < -kBackoffSlope) skipped_round_count_ = 1;
  if (slope < -kBackoffSlope || slope > kMaxSlope) return std::nullopt;
  total_factor_ += (1 - total_factor_) * kTotalFactorDecay;
  growth_sum_ = kDecay * growth_sum_ + slope * window;
  absolute_growth_sum_ = kDecay * absolute_growth_sum_ + std::abs(slope) * window;
  weight_sum_ = kDecay * weight_sum_ + 1;
  if (++round_count_ < kStepRoundCount) return std::nullopt;
  const double growth = growth_sum_ / weight_sum_;
  if (growth_sum_ < kMinTrend * absolute_growth_sum_) return std::nullopt;
  // The others are Reno or CUBIC flows, so any growth between those two is fair.
  const double upper = std::max(1.0, compute_cubic_growth(window, mean_rtt));
  const double factor = std::clamp(growth, 1.0, upper) / growth;
  const double min_step = std::clamp(kMinTotalFactor / total_factor_, 1 / kMaxStep, 1.0);
  const double max_step = std::clamp(kMaxTotalFactor / total_factor_, 1.0, kMaxStep);
  const double step = std::clamp(std::sqrt(factor), min_step, max_step);
  total_factor_ *= step;
  return step;
}

bool ShareEstimator::is_trendless() const {
  return weight_sum_ > kMinTrendlessWeight && growth_sum_ < kMaxTrendless * absolute_growth_sum_;
}

void ShareEstimator::handle_window_change(double factor) {
  growth_sum_ *= factor;
  absolute_growth_sum_ *= factor;
  round_count_ = 0;
  skip_rounds();
}

}  // namespace haul::congestion
