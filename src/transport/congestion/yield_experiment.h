// Finds other flows where no queueing delay shows them: behind a policer or in a tiny queue.
#pragma once

#include <cstdint>

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// After persistent loss the link yields: it uses only its loss window. Then it reclaims most of its
// earlier rate. Scattered loss at that rate confirms that other flows have taken the capacity, and
// starts a longer yield. Otherwise the link is alone, and the time until the next yield grows.
// Sizes are in bytes and rates in bytes per second.
class YieldExperiment {
 public:
  // About other flows, in ascending order.
  enum class Evidence : std::uint8_t { kNone, kSuspected, kConfirmed };

  // `model` must outlive this object.
  YieldExperiment(const PathModel& model, double mss) : model_(model), mss_(mss) {}

  // Returns true if `round` starts an experiment, which will reclaim most of `max_rate`. With the
  // `neighbor_evidence` of a link that may share the bottleneck, less loss suffices.
  bool handle_round(TimePoint now, const Round& round, double max_rate, Evidence neighbor_evidence);
  // Links behind one policer must reclaim together to exceed it.
  void align_with(const YieldExperiment& other);

  [[nodiscard]] bool is_yielding() const { return phase_ == Phase::kYielding; }
  [[nodiscard]] bool is_reclaiming() const { return phase_ == Phase::kReclaiming; }
  [[nodiscard]] Evidence get_evidence() const {
    if (is_confirmed_) return Evidence::kConfirmed;
    return is_yielding() ? Evidence::kSuspected : Evidence::kNone;
  }
  [[nodiscard]] double get_reclaimed_rate() const { return reclaimed_rate_; }

 private:
  enum class Phase : std::uint8_t { kIdle, kYielding, kReclaiming };

  void continue_yield(TimePoint now, const Round& round);
  void continue_reclaim(TimePoint now, const Round& round, Evidence neighbor_evidence);
  void start_yield(TimePoint now, Duration duration);
  [[nodiscard]] Duration compute_min_yield_duration() const;

  const PathModel& model_;
  double mss_;
  Phase phase_ = Phase::kIdle;
  TimePoint end_time_ = TimePoint::min();  // Of the phase; the earliest one while idle.
  Duration yield_duration_{};
  Duration idle_duration_{};
  TimePoint loss_time_;    // Of the last loss in this yield, or its start.
  double loss_rate_ = 0;   // The delivery rate at that loss.
  double yield_rate_ = 0;  // The delivery rate in the last round of this yield without loss.
  double reclaimed_rate_ = 0;
  bool is_confirmed_ = false;
};

}  // namespace haul::congestion
