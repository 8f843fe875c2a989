#include "transport/congestion/bbr.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "transport/congestion/ack_aggregation.h"
#include "transport/congestion/windowed_filter.h"

namespace haul::congestion {
namespace {

constexpr double kStartupGain = 2.885;
constexpr double kWindowGain = 2;
constexpr double kPacingMargin = 0.99;
constexpr std::array kCycleGains = {1.25, 0.75, 1.0, 1.0, 1.0, 1.0, 1.0, 1.0};
constexpr double kInitialSegmentCount = 10;
constexpr double kMinimumSegmentCount = 4;
constexpr Duration kMinRttLifetime = 10s;
constexpr Duration kProbeRttDuration = 200ms;

// Recognises a token bucket policer by two consecutive intervals with heavy loss and equal
// throughput, and then holds that throughput for 48 round trips.
class PolicerDetector {
 public:
  void handle_ack(const AckSample& sample, bool is_round_start) {
    round_count_ += is_round_start ? 1 : 0;
    if (is_policed_) {
      if (round_count_ >= 48) *this = {};
      return;
    }
    if (!start_time_ && sample.lost_bytes > 0) start_interval(sample);
    if (!start_time_) return;
    lost_bytes_ += static_cast<double>(sample.lost_bytes);
    if (sample.is_application_limited || round_count_ > 16) *this = {};
    if (round_count_ < 4 || sample.lost_bytes == 0 || sample.now <= *start_time_) return;
    const auto delivered = static_cast<double>(sample.delivered_bytes - start_delivered_bytes_);
    if (delivered == 0 || lost_bytes_ < 0.2 * delivered) return;
    const double rate = delivered / to_seconds(sample.now - *start_time_);
    is_policed_ = std::abs(rate - rate_) <= rate_ / 8;
    rate_ = is_policed_ ? (rate + rate_) / 2 : rate;
    start_interval(sample);
  }

  [[nodiscard]] std::optional<double> get_policed_rate() const {
    return is_policed_ ? std::optional(rate_) : std::nullopt;
  }

 private:
  void start_interval(const AckSample& sample) {
    start_time_ = sample.now;
    start_delivered_bytes_ = sample.delivered_bytes;
    lost_bytes_ = 0;
    round_count_ = 0;
  }

  std::optional<TimePoint> start_time_;
  std::uint64_t start_delivered_bytes_ = 0;
  double lost_bytes_ = 0;
  double rate_ = 0;
  int round_count_ = 0;
  bool is_policed_ = false;
};

class BbrController final : public Controller {
 public:
  BbrController(TimePoint now, const PathInfo& path, RandomSource& random)
      : random_(random),
        mss_(std::max(path.mss, 1U)),
        window_(kInitialSegmentCount * mss_),
        min_rtt_(std::max<Duration>(path.handshake_rtt, 1us)),
        min_rtt_time_(now),
        pacing_rate_(kStartupGain * window_ / to_seconds(min_rtt_)) {}

  void handle_send(TimePoint /*now*/, std::uint32_t /*size*/, std::uint64_t /*flight*/) override {}

  void handle_ack(const AckSample& sample) override {
    if (sample.mss > 0) mss_ = sample.mss;
    update_bandwidth(sample);
    update_cycle(sample);
    update_startup(sample);
    update_min_rtt(sample);
    const double rate = get_pacing_gain() * get_bandwidth() * kPacingMargin;
    if (rate > 0 && (has_filled_path_ || rate > pacing_rate_)) pacing_rate_ = rate;
    update_window(sample);
  }

  void handle_timeout(TimePoint now) override {
    saved_window_ = std::max(recovery_start_time_ ? saved_window_ : 0, window_);
    recovery_start_time_ = now;
    window_ = mss_;
  }

  void handle_spurious_loss(TimePoint /*now*/) override { policer_ = {}; }

  [[nodiscard]] std::uint64_t get_window() const override {
    const double limit = state_ == State::kProbeRtt ? kMinimumSegmentCount * mss_ : window_;
    return static_cast<std::uint64_t>(std::min(window_, limit));
  }
  [[nodiscard]] double get_pacing_rate() const override { return pacing_rate_; }
  [[nodiscard]] double get_bandwidth_estimate() const override {
    return get_bandwidth() > 0 ? get_bandwidth() : pacing_rate_ / kStartupGain;
  }

 private:
  enum class State : std::uint8_t { kStartup, kDrain, kProbeBandwidth, kProbeRtt };

  void update_bandwidth(const AckSample& sample) {
    is_round_start_ = sample.acked_bytes > 0 && sample.prior_delivered_bytes >= round_end_bytes_;
    if (is_round_start_) {
      round_end_bytes_ = sample.delivered_bytes;
      if (++round_count_ % 5 == 0) ack_excess_.advance_slot();
    }
    policer_.handle_ack(sample, is_round_start_);
    if (sample.delivery_interval <= 0ns) return;
    const double rate = static_cast<double>(sample.delivered_bytes - sample.prior_delivered_bytes) /
                        to_seconds(sample.delivery_interval);
    const bool is_limited =
        sample.is_application_limited || sample.acked_send_time <= probe_rtt_exit_time_;
    if (!is_limited || rate > bandwidth_.get_max()) {
      if (is_round_start_) bandwidth_.advance_slot();
      bandwidth_.add_sample(rate);
    }
    const auto acked_bytes = static_cast<double>(sample.acked_bytes);
    ack_excess_.add_sample(
        std::min(aggregation_.measure_excess(sample.now, acked_bytes, get_bandwidth()), window_));
  }

  void update_cycle(const AckSample& sample) {
    if (state_ != State::kProbeBandwidth) return;
    const double gain = get_pacing_gain();
    const auto flight_size = static_cast<double>(sample.prior_bytes_in_flight);
    bool is_complete = sample.now - phase_start_time_ > min_rtt_;
    if (gain > 1) is_complete &= sample.lost_bytes > 0 || flight_size >= compute_flight_size(gain);
    if (gain < 1) is_complete |= flight_size <= compute_flight_size(1);
    if (!is_complete) return;
    phase_index_ = (phase_index_ + 1) % kCycleGains.size();
    phase_start_time_ = sample.now;
  }

  void update_startup(const AckSample& sample) {
    if (!has_filled_path_ && is_round_start_ && !sample.is_application_limited) {
      if (bandwidth_.get_max() >= 1.25 * startup_bandwidth_) {
        startup_bandwidth_ = bandwidth_.get_max();
        flat_round_count_ = 0;
      } else {
        has_filled_path_ = ++flat_round_count_ >= 3;
      }
    }
    if (state_ == State::kStartup && has_filled_path_) state_ = State::kDrain;
    if (state_ == State::kDrain &&
        static_cast<double>(sample.bytes_in_flight) <= compute_flight_size(1)) {
      enter_probe_bandwidth(sample.now);
    }
  }

  void update_min_rtt(const AckSample& sample) {
    const bool is_expired = sample.now - min_rtt_time_ > kMinRttLifetime;
    if (sample.rtt && (*sample.rtt < min_rtt_ || is_expired)) {
      min_rtt_ = std::max<Duration>(*sample.rtt, 1us);
      min_rtt_time_ = sample.now;
    }
    if (is_expired && state_ != State::kProbeRtt) {
      state_ = State::kProbeRtt;
      drained_time_.reset();
      probe_rtt_exit_time_ = kNever;
    }
    if (state_ != State::kProbeRtt) return;
    if (!drained_time_) {
      if (static_cast<double>(sample.bytes_in_flight) <= kMinimumSegmentCount * mss_) {
        drained_time_ = sample.now;
      }
    } else if (sample.now > *drained_time_ + kProbeRttDuration &&
               sample.acked_send_time >= *drained_time_) {
      min_rtt_time_ = sample.now;
      probe_rtt_exit_time_ = sample.now;
      state_ = State::kStartup;
      if (has_filled_path_) enter_probe_bandwidth(sample.now);
    }
  }

  void update_window(const AckSample& sample) {
    const auto acked_bytes = static_cast<double>(sample.acked_bytes);
    if (sample.lost_bytes > 0 && !recovery_start_time_) {
      // Packet conservation (section 4.2.3.4).
      saved_window_ = window_;
      recovery_start_time_ = sample.now;
      is_conserving_ = true;
    } else if (recovery_start_time_ && sample.acked_send_time > *recovery_start_time_) {
      window_ = std::max(window_, saved_window_);
      recovery_start_time_.reset();
      is_conserving_ = false;
    }
    if (is_conserving_) {
      window_ = std::max(static_cast<double>(sample.bytes_in_flight) + acked_bytes, mss_);
      return;
    }
    const bool is_starting = state_ == State::kStartup || state_ == State::kDrain;
    double target = compute_flight_size(is_starting ? kStartupGain : kWindowGain);
    if (has_filled_path_) {
      target += std::min(ack_excess_.get_max(), 0.1 * get_bandwidth());
      window_ = std::min(window_ + acked_bytes, target);
    } else if (window_ < target || round_count_ <= 1) {
      window_ += acked_bytes;
    }
    window_ = std::max(window_, kMinimumSegmentCount * mss_);
  }

  void enter_probe_bandwidth(TimePoint now) {
    state_ = State::kProbeBandwidth;
    phase_index_ = (2 + random_.draw_below(kCycleGains.size() - 1)) % kCycleGains.size();
    phase_start_time_ = now;
  }

  [[nodiscard]] double get_bandwidth() const {
    return policer_.get_policed_rate().value_or(bandwidth_.get_max());
  }

  [[nodiscard]] double get_pacing_gain() const {
    if (state_ == State::kStartup) return kStartupGain;
    if (state_ == State::kDrain) return 1 / kStartupGain;
    if (state_ == State::kProbeRtt || policer_.get_policed_rate()) return 1;
    return kCycleGains[phase_index_];
  }

  // `gain` bandwidth-delay products and three send quanta (section 4.2.3.2).
  [[nodiscard]] double compute_flight_size(double gain) const {
    const double send_quantum = std::max(pacing_rate_ / 1000, 2 * mss_);
    const double probe_allowance = phase_index_ == 0 ? 2 * mss_ : 0;
    return gain * get_bandwidth() * to_seconds(min_rtt_) + 3 * send_quantum + probe_allowance +
           mss_;
  }

  RandomSource& random_;
  double mss_;
  double window_;
  double saved_window_ = 0;
  Duration min_rtt_;
  TimePoint min_rtt_time_;
  double pacing_rate_;
  State state_ = State::kStartup;

  WindowedMax<10> bandwidth_;
  WindowedMax<2> ack_excess_;
  AckAggregation aggregation_;
  PolicerDetector policer_;
  std::uint64_t round_end_bytes_ = 0;
  std::uint64_t round_count_ = 0;
  bool is_round_start_ = false;

  double startup_bandwidth_ = 0;
  int flat_round_count_ = 0;
  bool has_filled_path_ = false;
  std::size_t phase_index_ = 2;
  TimePoint phase_start_time_;
  std::optional<TimePoint> drained_time_;
  TimePoint probe_rtt_exit_time_ = TimePoint::min();
  std::optional<TimePoint> recovery_start_time_;
  bool is_conserving_ = false;
};

}  // namespace

std::unique_ptr<Controller> create_bbr_controller(TimePoint now, const PathInfo& path,
                                                  RandomSource& random) {
  return std::make_unique<BbrController>(now, path, random);
}

}  // namespace haul::congestion
