// Detects other flows in a queue that is too shallow for the delay window to yield.
#pragma once

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// Other flows empty a shallow queue when they back off, and a policer has none, so the delay window
// would take their share. They show as loss at a full queue that no probe of this link caused. A
// policer hides them, and always counts as contended.
class ContentionDetector {
 public:
  // `model` must outlive this object.
  explicit ContentionDetector(const PathModel& model) : model_(model) {}

  // Returns true if `round` starts or prolongs contention. A random loss ends it.
  bool handle_round(TimePoint now, const Round& round);
  void handle_probe() { steady_round_count_ = 0; }
  // Returns true if the link was not contended.
  bool mark_contended(TimePoint now);
  void mark_uncontended() { end_time_ = TimePoint::min(); }

  [[nodiscard]] bool is_contended(TimePoint now) const {
    return now < end_time_ && has_shallow_queue();
  }

 private:
  [[nodiscard]] bool has_shallow_queue() const;
  [[nodiscard]] bool has_policer() const;
  [[nodiscard]] bool exceeds_queue_fraction(double rtt, double fraction) const;

  const PathModel& model_;
  TimePoint end_time_ = TimePoint::min();
  std::int64_t steady_round_count_ = 0;  // Since the last probe or overflow.
  bool had_full_queue_loss_ = false;     // In the previous round.
};

}  // namespace haul::congestion
