#include "transport/congestion/rate_cycle.h"

#include <algorithm>
#include <cmath>

namespace haul::congestion {
namespace {

// The initial window assumes this rate in bytes per second, so a long path starts with more.
constexpr double kInitialRate = 200'000;
constexpr double kMinInitialSegmentCount = 32;
constexpr double kMaxInitialSegmentCount = 80;
constexpr double kStartupGrowth = 2.5;  // Of the window, per round trip.
constexpr double kMaxStartupWindowGain = 4;
constexpr double kStartupPacingGain = 1.6;
constexpr double kStartupWindowGain = 2;
constexpr double kStartupLossRate = 0.15;
constexpr double kStartupLossSegmentCount = 10;
constexpr double kMinPacedSegmentCount = 80;  // Per round trip of startup.
constexpr int kStartupFlatRoundCount = 3;

constexpr double kProbeGain = 1.25;
constexpr double kDrainGain = 0.75;
constexpr double kCruiseGain = 0.98;
constexpr double kProbeGrowthThreshold = 1.1;
constexpr int kCruiseRoundCount = 6;
constexpr int kEmptyQueueCruiseRoundCount = 2;
constexpr int kMaxProbeRoundCount = 8;

constexpr double kCruiseWindowGain = 2;
constexpr double kMinWindowSegmentCount = 4;
constexpr double kMaxAckExcessSeconds = 0.1;
// A lost segment counts as in flight for about this many round trips more than a delivered one.
constexpr double kLossDetectionRoundCount = 1.25;

constexpr Duration kOverflowLifetime = 30s;
constexpr double kUsableQueueFraction = 0.6;
constexpr double kProbeQueueFraction = 0.4;
constexpr double kMinProbeExcess = 0.02;
constexpr double kNearOverflowGain = 0.9;

// On a volatile link the window is the control, and a standing queue uses each rise of the rate.
constexpr double kVolatilePacingGain = 2;
constexpr double kVolatileQueueFraction = 0.9;
constexpr double kVolatileQueueSeconds = 0.05;

}  // namespace

RateCycle::RateCycle(TimePoint now, PathModel& model, const Conditions& conditions)
    : model_(model),
      conditions_(conditions),
      initial_window_(std::clamp(model.get_rtt() * kInitialRate,
                                 kMinInitialSegmentCount * model.get_mss(),
                                 kMaxInitialSegmentCount * model.get_mss())),
      startup_window_(initial_window_),
      phase_start_time_(now) {}

void RateCycle::handle_sample(const LinkSample& sample) {
  const double rtt_count = to_seconds(sample.now - phase_start_time_) / model_.get_base_rtt();
  if (phase_ == Phase::kStartup) {
    update_startup_window(sample);
  } else if (phase_ == Phase::kProbe) {
    const bool has_queue = model_.get_queue_delay() > model_.get_target_queue_delay();
    if (has_queue ? rtt_count > 1 : rtt_count > kMaxProbeRoundCount && phase_round_count_ > 3) {
      start_drain(sample.now);
    }
  } else if (phase_ == Phase::kDrain) {
    if (sample.bytes_in_flight <= get_target_flight_size() || rtt_count > 1) {
      start_cruise(sample.now);
    }
  }
}

void RateCycle::handle_round(TimePoint now) {
  ++phase_round_count_;
  if (phase_ == Phase::kStartup) {
    finish_startup_round(now);
  } else if (phase_ == Phase::kProbe) {
    finish_probe_round(now);
  }
}

void RateCycle::record_overflow(TimePoint now, bool is_new_episode) {
  if (is_new_episode) {
    overflow_time_ = now;
    overflow_queue_size_ *= 0.7;
  }
  overflow_queue_size_ =
      std::max(overflow_queue_size_, model_.get_queue_delay() * model_.get_recent_rate());
}

void RateCycle::enter_phase(TimePoint now, Phase phase) {
  // In startup, ACKs exceed the bandwidth because the estimate lags, not because they are bunched.
  if (is_in_startup()) model_.reset_ack_excess();
  phase_ = phase;
  phase_start_time_ = now;
  phase_round_count_ = flat_round_count_ = growth_round_count_ = 0;
}

void RateCycle::update_startup_window(const LinkSample& sample) {
  if (sample.is_application_limited) return;
  if (model_.get_queue_delay() >= 2 * model_.get_target_queue_delay()) {
    startup_window_ = std::max(startup_window_ - sample.acked_bytes, initial_window_);
    return;
  }
  const double limit =
      initial_window_ + std::max(initial_window_, kMaxStartupWindowGain * model_.get_pipe_size());
  startup_window_ = std::min(startup_window_ + (kStartupGrowth - 1) * sample.acked_bytes, limit);
}

void RateCycle::finish_startup_round(TimePoint now) {
  const Round& round = model_.get_last_round();
  // A queue of a few packets overflows without a measurable delay.
  if (round.get_loss_rate() > kStartupLossRate &&
      round.lost_bytes > kStartupLossSegmentCount * model_.get_mss()) {
    return start_drain(now);
  }
  if (round.is_application_limited || round.acked_bytes < kMinWindowSegmentCount * model_.get_mss())
    return;
  if (model_.get_bandwidth() >= kProbeGain * probed_bandwidth_) {
    probed_bandwidth_ = model_.get_bandwidth();
    flat_round_count_ = 0;
    return;
  }
  const bool has_queue = model_.get_standing_queue_delay() > 2 * model_.get_target_queue_delay();
  if (++flat_round_count_ >= kStartupFlatRoundCount || has_queue) start_drain(now);
}

bool RateCycle::is_probe_due() const {
  if (!is_cruising() || model_.get_last_round().is_application_limited) return false;
  if (model_.has_standing_queue()) return phase_round_count_ >= kCruiseRoundCount;
  // Beside other flows, an empty queue is their back-off, not spare capacity.
  return !conditions_.has_competitors && phase_round_count_ >= kEmptyQueueCruiseRoundCount;
}

void RateCycle::start_probe(TimePoint now) {
  if (phase_ != Phase::kCruise && phase_ != Phase::kDrain) return;
  enter_phase(now, Phase::kProbe);
  probed_bandwidth_ = model_.get_bandwidth();
}

void RateCycle::finish_probe_round(TimePoint now) {
  if (model_.get_last_round().is_application_limited) return start_cruise(now);
  if (model_.get_bandwidth() < kProbeGrowthThreshold * probed_bandwidth_) return;
  probed_bandwidth_ = model_.get_bandwidth();
  // Repeated growth without a queue: the link's rate has risen by an unknown factor.
  if (++growth_round_count_ >= 2 &&
      model_.get_queue_delay() < model_.get_target_queue_delay() / 2) {
    enter_phase(now, Phase::kStartup);
    startup_window_ = model_.get_bytes_in_flight();
    overflow_queue_size_ = 0;
  }
}

double RateCycle::get_window() const {
  const double pipe_size = model_.get_pipe_size();
  if (is_in_startup()) {
    return std::max(startup_window_, kStartupWindowGain * pipe_size + model_.get_ack_excess());
  }
  const double bandwidth = model_.get_bandwidth();
  const double minimum_window = kMinWindowSegmentCount * model_.get_mss();
  const double headroom = std::min(model_.get_ack_excess(), kMaxAckExcessSeconds * bandwidth);
  double window = kCruiseWindowGain * bandwidth * model_.get_min_rtt() +
                  (headroom + minimum_window) * conditions_.rate_share;
  if (!conditions_.has_competitors) {
    window =
        std::max(window, pipe_size + 2 * model_.get_target_queue_delay() * bandwidth + headroom);
    if (model_.is_volatile()) {
      window += kVolatileQueueSeconds * bandwidth;
      if (overflow_queue_size_ > 0) {
        const double rate = std::max(model_.get_recent_rate(), bandwidth / 2);
        window =
            std::min(window, rate * model_.get_base_rtt() +
                                 kVolatileQueueFraction * overflow_queue_size_ + minimum_window);
      }
    }
  }
  return std::max(window * get_loss_factor(), minimum_window);
}

double RateCycle::get_pacing_rate(double bytes_in_flight) const {
  if (is_in_startup()) {
    const double paced_size =
        std::max(kStartupPacingGain * get_window(), kMinPacedSegmentCount * model_.get_mss());
    return paced_size / model_.get_base_rtt();
  }
  const double rate = model_.get_bandwidth() / (1 - conditions_.random_loss_rate);
  if (model_.is_volatile()) return kVolatilePacingGain * rate;
  if (phase_ == Phase::kDrain) return kDrainGain * rate;
  if (is_near_overflow(bytes_in_flight)) return kNearOverflowGain * rate;
  const bool is_underfilled =
      bytes_in_flight < get_target_flight_size() && !conditions_.has_competitors;
  return (phase_ == Phase::kProbe || is_underfilled ? get_probe_gain() : kCruiseGain) * rate;
}

double RateCycle::get_bandwidth_estimate() const {
  if (!is_in_startup()) return std::max(model_.get_recent_rate(), model_.get_mss());
  return std::max(model_.get_bandwidth(),
                  phase_round_count_ < 2 ? initial_window_ / model_.get_rtt() : 0);
}

// The excess of one round trip must fit the queue. It doubles while a probe finds no queue.
double RateCycle::get_probe_gain() const {
  if (overflow_queue_size_ == 0 || conditions_.has_competitors) return kProbeGain;
  const int doubling_count = phase_ == Phase::kProbe ? std::max(0, phase_round_count_ - 1) : 0;
  const double excess = std::max(
      kProbeQueueFraction * overflow_queue_size_ / model_.get_pipe_size(), kMinProbeExcess);
  return std::min(kProbeGain, 1 + std::ldexp(excess, doubling_count));
}

double RateCycle::get_loss_factor() const {
  return 1 + kLossDetectionRoundCount * conditions_.random_loss_rate;
}

double RateCycle::get_target_flight_size() const {
  const double queue_size = model_.get_bandwidth() * model_.get_target_queue_delay();
  return (model_.get_pipe_size() + queue_size) * get_loss_factor() +
         2 * model_.get_mss() * conditions_.rate_share;
}

bool RateCycle::is_near_overflow(double bytes_in_flight) const {
  if (overflow_queue_size_ == 0 || conditions_.has_competitors ||
      model_.get_last_sample_time() - overflow_time_ > kOverflowLifetime) {
    return false;
  }
  const double queue_size = bytes_in_flight - get_loss_factor() * model_.get_pipe_size();
  return queue_size > kUsableQueueFraction * overflow_queue_size_ + model_.get_mss();
}

}  // namespace haul::congestion
