#include "transport/congestion/loss_window.h"

#include <cmath>
#include <utility>

#include "base/error.h"
#include "transport/congestion/cubic_function.h"

namespace haul::congestion {
namespace {

constexpr double kInitialSegmentCount = 10;  // RFC 6928.
constexpr double kMinSegmentFraction = 0.125;
constexpr double kSlowStartMaxQueueDelay = 0.075;
constexpr double kSearchGrowth = 0.03;  // Of the window per round trip. Linux's CUBIC has 0.05.
constexpr double kSlopeFactor = 1.2;    // Compensates for decreases that CUBIC does not make.

// Of the window per round trip. A window of a few segments would otherwise lose most of them.
constexpr double kSmallWindowGrowth = 0.1;
// After a decrease, the RTT settles within this many round trips.
constexpr double kSettlingRttCount = 3;
// The RTT has come within the first fraction of that of the last loss, and then fallen to the
// second.
constexpr double kOverflowRttTolerance = 0.06;
constexpr double kBackoffRttFraction = 0.73;

// A decrease beyond what empties the queue would leave the link idle.
double compute_decrease(const PathModel& model) {
  return std::clamp(model.get_base_rtt() / model.get_rtt(), CubicFunction::kDecreaseFactor,
                    LossWindow::kShallowQueueDecrease);
}

// At equal loss rates, the fair increase is proportional to this (RFC 9438 section 4.3).
double compute_fair_increase(double decrease) { return (1 - decrease) / (1 + decrease); }

}  // namespace

LossWindow::LossWindow(double mss) : mss_(mss), window_(kInitialSegmentCount * mss) {}

void LossWindow::increase(const AckSample& sample, const PathModel& model, double link_window,
                          double total_window) {
  HAUL_CHECK(window_ <= link_window && window_ <= total_window);
  if (sample.acked_send_time <= decrease_time_ || sample.is_application_limited) return;
  if (model.get_queue_delay() > kSlowStartMaxQueueDelay) phase_ = std::max(phase_, Phase::kSearch);
  // Bytes that only the delay window allowed do not count.
  const double round_fraction = static_cast<double>(sample.acked_bytes) / link_window;
  if (phase_ == Phase::kSlowStart) {
    window_ += round_fraction * window_;
    return;
  }
  // Idle time does not count (RFC 9438 section 5.8).
  const TimePoint prior_time = std::max(decrease_time_, std::exchange(increase_time_, sample.now));
  seconds_since_plateau_ += std::min(to_seconds(sample.now - prior_time), 2 * model.get_rtt());
  const double segment_count = total_window / mss_;
  window_ +=
      round_fraction * window_ * compute_increase(segment_count, model.get_rtt()) / segment_count;
}

// CUBIC's concave region is replaced by its mean slope: a paced sender would take the queue that
// other flows free when they back off.
double LossWindow::compute_increase(double segment_count, double rtt) const {
  // CUBIC regains its decrease in K seconds (RFC 9438 section 4.2).
  const double cubic_decrease = (1 - CubicFunction::kDecreaseFactor) * segment_count;
  const double mean_slope = cubic_decrease / std::cbrt(cubic_decrease / CubicFunction::kScale);
  const double convex_slope =
      3 * CubicFunction::kScale * std::pow(std::max(seconds_since_plateau_, 0.0), 2);
  const double increase = std::max({CubicFunction::kRenoIncrease,
                                    kSlopeFactor * std::max(mean_slope, convex_slope) * rtt,
                                    phase_ == Phase::kSearch ? kSearchGrowth * segment_count : 0});
  return increase_scale_ * std::min(increase, std::max(kSmallWindowGrowth * segment_count,
                                                       (segment_count - kInitialSegmentCount) / 2));
}

void LossWindow::decrease(TimePoint now, const PathModel& model, double total_window) {
  const double factor = compute_decrease(model);
  increase_scale_ =
      compute_fair_increase(factor) / compute_fair_increase(CubicFunction::kDecreaseFactor);
  seconds_since_plateau_ = -std::cbrt((1 - CubicFunction::kDecreaseFactor) * total_window / mss_ /
                                      CubicFunction::kScale);
  set_window(factor * compute_extra_decrease(model, factor) * window_);
  loss_rtt_ = std::max(model.get_rtt(), std::exchange(peak_rtt_, 0));
  window_before_timeout_ = 0;
  decrease_time_ = now;
  phase_ = Phase::kAvoidance;
}

double LossWindow::compute_extra_decrease(const PathModel& model, double factor) const {
  // In slow start the window has doubled since the loss.
  if (phase_ == Phase::kSlowStart) return 0.5;
  // In a deep queue, stalls and BBR cause overflows at irregular intervals.
  if (model.get_queue_delay() > model.get_base_rtt()) return 1;
  // A fair window regains its decrease between two overflows. One that regains less exceeds its
  // share, and would need more overflows to converge than an upload has.
  const double regained_fraction = (window_ - initial_window_) / ((1 - factor) * window_);
  return std::clamp(std::sqrt(std::max(regained_fraction, 0.0)), CubicFunction::kDecreaseFactor,
                    1.0);
}

void LossWindow::handle_missed_overflow(TimePoint now) {
  window_ *= kShallowQueueDecrease;
  peak_rtt_ = 0;
  seconds_since_plateau_ = std::min(seconds_since_plateau_, 0.0);
  decrease_time_ = now;
}

bool LossWindow::detect_missed_overflow(const Round& round) {
  const double rtt = round.get_mean_rtt();
  if (to_seconds(round.start_time - decrease_time_) < kSettlingRttCount * rtt) return false;
  const bool has_fallen = rtt < kBackoffRttFraction * peak_rtt_;
  if (has_fallen && std::abs(peak_rtt_ - loss_rtt_) < kOverflowRttTolerance * loss_rtt_)
    return true;
  // Any other step of the RTT shows that the link's rate varies, so a fall means nothing.
  if (has_fallen || (peak_rtt_ > 0 && kBackoffRttFraction * rtt > peak_rtt_)) loss_rtt_ = 0;
  peak_rtt_ = std::max(peak_rtt_, rtt);
  return false;
}

void LossWindow::handle_timeout(TimePoint now) {
  window_before_timeout_ = window_;
  decrease_time_ = now;
  set_window(window_ / 2);
}

void LossWindow::undo_timeout() {
  window_ = std::max(window_, std::exchange(window_before_timeout_, 0));
}

void LossWindow::raise_window(TimePoint now, double window) {
  decrease_time_ = now;
  set_window(std::max(window_, window));
}

void LossWindow::set_window(double window) {
  window_ = std::max(window, kMinSegmentFraction * mss_);
  phase_ = std::max(phase_, Phase::kSearch);
  initial_window_ = window_;
}

void LossWindow::reset_growth() {
  seconds_since_plateau_ = 0;
  phase_ = Phase::kAvoidance;
}

}  // namespace haul::congestion
