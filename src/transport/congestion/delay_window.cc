#include "transport/congestion/delay_window.h"

#include <utility>

namespace haul::congestion {
namespace {

// The initial window assumes this rate in bytes per second, so a long path starts with more.
constexpr double kInitialRate = 200'000;
constexpr double kMinInitialSegmentCount = 32;  // At most 2.5 times as many.

// The target delay is this fraction of the peak delay, which is less than other flows leave in the
// queue after a back-off. It lies between 1 and kMaxTargetFactor times a nominal delay, which is a
// fraction of the base RTT plus a constant. It also covers the largest jitter, which looks like a
// queue at a high rate. It may be shorter once the queue has overflowed.
constexpr double kPeakDelayFraction = 0.25;
constexpr double kNominalRttFraction = 0.1;
constexpr double kMaxTargetFactor = 3;
constexpr double kTargetJitterFactor = 1.5;

constexpr double kStartupProbeGain = 1.3;
constexpr double kMaxProbeGain = 1;
constexpr double kProbeStepFactor = 0.7;  // Of the target delay.
// Up to this much of the RTT may be the phase of the two hosts' timers, so only loss proves a
// queue.
constexpr double kHostDelay = 0.002;
constexpr double kAggregationFractionStep = 1.0 / 16;  // Per round without an overflow.
// ACKs that stay late for this long show a collapse of the rate.
constexpr double kCollapseSeconds = 2;

}  // namespace

DelayWindow::DelayWindow(const PathModel& model, double mss)
    : model_(model), probe_gain_(kStartupProbeGain) {
  const double window = std::clamp(model.get_rtt() * kInitialRate, kMinInitialSegmentCount * mss,
                                   2.5 * kMinInitialSegmentCount * mss);
  assumed_rate_ = window / get_target_rtt();
  max_rate_.reset(assumed_rate_);
}

void DelayWindow::handle_round(const Round& round) {
  const bool has_tiny_queue = model_.has_tiny_queue();
  // A tiny queue overflows all the time. The loss distorts single rate samples.
  if (round.is_overflow() && !has_tiny_queue)
    max_rate_.reset(model_.is_fast() ? std::min(get_rate(), round.get_rate()) : 0);
  max_aggregation_size_.advance_slot();
  // Loss that the window itself keeps causing would pass for other flows.
  const bool has_full_queue_loss = model_.is_fast() && model_.has_overflowed() &&
                                   round.loss_count > 0 &&
                                   model_.is_queue_full(round.get_mean_loss_rtt());
  aggregation_fraction_ = has_full_queue_loss
                              ? aggregation_fraction_ / 2
                              : std::min(aggregation_fraction_ + kAggregationFractionStep, 1.0);
  const double growth = get_rate() / std::max(std::exchange(prior_rate_, get_rate()), 1.0) - 1;
  if (round.is_overflow() || (has_tiny_queue && round.has_heavy_loss()) ||
      has_standing_queue(round)) {
    probe_gain_ = 0;
  } else if (probe_gain_ < kMaxProbeGain) {
    // The RTT shows a gain two rounds later, when it has quadrupled. Where that has overflowed the
    // queue, the gain doubles only as far as the rate follows it.
    const double gain = model_.is_fast() && model_.has_overflowed()
                            ? std::clamp(growth, 0.0, probe_gain_)
                            : probe_gain_;
    probe_gain_ = std::min(2 * gain + kProbeStepFactor * get_target_delay() / model_.get_base_rtt(),
                           kMaxProbeGain);
  }
  // With an empty queue, a lower rate shows a pause of the sender and not a slower link.
  if (probe_gain_ == 0) max_rate_.advance_slot();
}

bool DelayWindow::has_standing_queue(const Round& round) const {
  const double mean_rtt = round.get_mean_rtt();
  if (model_.is_fast() && model_.has_overflowed() && model_.is_queue_full(mean_rtt) &&
      mean_rtt > model_.get_idle_rtt() + kHostDelay) {
    return true;
  }
  // Late ACKs can raise the mean above a shortened target.
  const double delay =
      (get_aggregation_size() > 0 ? round.min_rtt : mean_rtt) - model_.get_base_rtt();
  return delay >= get_target_delay() / 2 + model_.get_jitter() &&
         (!model_.is_fast() || delay >= kHostDelay || round.loss_count > 0);
}

void DelayWindow::handle_ack(const AckSample& sample) {
  // A link that is far slower than the window assumes needs seconds for one round. A stall is no
  // lower rate, so the time without ACKs does not count.
  const bool is_late = model_.get_latest_rtt() > 2 * get_target_rtt();
  const double interval =
      std::min(to_seconds(sample.now - std::exchange(ack_time_, sample.now)), get_target_delay());
  late_ack_seconds_ = is_late ? late_ack_seconds_ + interval : 0;
  if (is_late && (max_rate_.get_max() == assumed_rate_ || late_ack_seconds_ > kCollapseSeconds))
    max_rate_.reset(0);
  max_rate_.add_sample(model_.get_rate());
  max_aggregation_size_.add_sample(aggregation_.measure_excess(
      sample.now, static_cast<double>(sample.acked_bytes), max_rate_.get_max()));
  const double aggregation_delay = get_aggregation_size() / std::max(max_rate_.get_max(), 1.0);
  if (model_.get_queue_delay() > get_target_delay() + model_.get_jitter() + aggregation_delay ||
      model_.is_overflowing())
    probe_gain_ = 0;
}

double DelayWindow::get_target_rtt() const {
  return (1 + probe_gain_) * model_.get_base_rtt() + get_target_delay();
}

double DelayWindow::get_aggregation_size() const {
  double max_delay = std::max(PathModel::kMaxJitter - get_target_delay(), 0.0);
  // The window must not fill a queue in which loss counts as contention.
  if (!model_.has_tiny_queue()) max_delay = std::min(max_delay, get_target_delay());
  return aggregation_fraction_ *
         std::min(max_aggregation_size_.get_max(), max_rate_.get_max() * max_delay);
}

double DelayWindow::get_max_ack_size() const {
  return model_.has_overflowed()
             ? kPeakDelayFraction * model_.get_peak_queue_delay() * max_rate_.get_max()
             : std::numeric_limits<double>::infinity();
}

double DelayWindow::get_max_burst_size() const {
  return model_.has_overflowed() ? (model_.get_full_rtt() - model_.get_base_rtt()) * get_rate()
                                 : std::numeric_limits<double>::infinity();
}

double DelayWindow::estimate_random_loss(const AckSample& sample) const {
  if (model_.has_tiny_queue() || probe_gain_ > 0 || model_.get_current_round().is_overflow() ||
      model_.get_queue_delay() >= get_target_delay())
    return 0;
  // A longer burst is an outage.
  return static_cast<double>(std::min(sample.lost_bytes, sample.acked_bytes + sample.mss));
}

double DelayWindow::get_target_delay() const {
  const double nominal_delay =
      kNominalRttFraction * model_.get_base_rtt() + PathModel::kNominalDelay;
  return kTargetJitterFactor * model_.get_jitter() +
         std::clamp(kPeakDelayFraction * model_.get_peak_queue_delay(),
                    model_.has_overflowed() || model_.is_overflowing()
                        ? 0
                        : std::max(nominal_delay, PathModel::kMaxJitter),
                    kMaxTargetFactor * nominal_delay);
}

}  // namespace haul::congestion
