// The control law for a link whose queue no loss-based flow fills.
#pragma once

#include <cstdint>

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// Paces at the measured bandwidth with a short queue, and probes periodically for more. Loss is not
// an input, so random loss costs only the retransmissions.
class RateCycle {
 public:
  // What the owner knows about the link beyond the model.
  struct Conditions {
    double random_loss_rate = 0;
    double rate_share = 1;  // Of the truck's links that share this link's queue.
    bool has_competitors = false;
  };

  // Both references must outlive this object.
  RateCycle(TimePoint now, PathModel& model, const Conditions& conditions);

  void handle_sample(const LinkSample& sample);
  void handle_round(TimePoint now);
  // Limits the flight size to what the queue held when it overflowed.
  void record_overflow(TimePoint now, bool is_new_episode);

  [[nodiscard]] bool is_in_startup() const { return phase_ == Phase::kStartup; }
  [[nodiscard]] bool is_cruising() const { return phase_ == Phase::kCruise; }
  [[nodiscard]] bool is_probe_due() const;
  // No effect in startup or during a probe.
  void start_probe(TimePoint now);
  void start_drain(TimePoint now) { enter_phase(now, Phase::kDrain); }
  void start_cruise(TimePoint now) { enter_phase(now, Phase::kCruise); }

  [[nodiscard]] double get_window() const;
  [[nodiscard]] double get_pacing_rate(double bytes_in_flight) const;
  [[nodiscard]] double get_bandwidth_estimate() const;

 private:
  enum class Phase : std::uint8_t { kStartup, kDrain, kCruise, kProbe };

  void enter_phase(TimePoint now, Phase phase);
  void update_startup_window(const LinkSample& sample);
  void finish_startup_round(TimePoint now);
  void finish_probe_round(TimePoint now);

  [[nodiscard]] double get_probe_gain() const;
  [[nodiscard]] double get_loss_factor() const;
  [[nodiscard]] double get_target_flight_size() const;
  [[nodiscard]] bool is_near_overflow(double bytes_in_flight) const;

  PathModel& model_;
  const Conditions& conditions_;
  double initial_window_;
  double startup_window_;
  double probed_bandwidth_ = 0;
  double overflow_queue_size_ = 0;  // 0 if unknown.
  TimePoint overflow_time_;
  TimePoint phase_start_time_;
  int phase_round_count_ = 0;
  int flat_round_count_ = 0;
  int growth_round_count_ = 0;
  Phase phase_ = Phase::kStartup;
};

}  // namespace haul::congestion
