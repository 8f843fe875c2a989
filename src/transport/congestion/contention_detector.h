// Decides from the queueing delay when other flows use the link, so that the delay window must be
// off.
#pragma once

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// Other flows empty a shallow queue when they back off, so the delay window would take their share.
// They show as loss at a full queue that no probe of this link caused. In a deep queue a ShareProbe
// finds them, and in a tiny one a YieldExperiment. Each verdict ends when the queue stays empty.
class ContentionDetector {
 public:
  // `model` must outlive this object.
  explicit ContentionDetector(const PathModel& model) : model_(model) {}

  // Returns true if `round` starts or prolongs contention. A random loss ends it. If
  // `is_neighbor_contended`, another link in what seems to be this queue has found other flows.
  bool handle_round(TimePoint now, const Round& round, bool is_neighbor_contended);
  void handle_probe() { steady_round_count_ = 0; }
  // Other flows would have kept a queue.
  void handle_drained_queue() { is_minority_ = false; }
  // Returns true if the link was not contended.
  bool mark_contended(TimePoint now);
  // A ShareProbe has found that the truck has `share` of the queue, and whether that is too much.
  void handle_share(double share, bool is_dominant);

  [[nodiscard]] bool is_contended(TimePoint now) const {
    return is_minority_ || (now < end_time_ && has_shallow_queue());
  }
  [[nodiscard]] bool is_minority() const { return is_minority_; }

 private:
  [[nodiscard]] bool has_shallow_queue() const;

  const PathModel& model_;
  TimePoint end_time_ = TimePoint::min();
  std::int64_t steady_round_count_ = 0;  // Since the last probe or overflow.
  bool is_minority_ = false;             // The last measured share was below one half.
  bool had_full_queue_loss_ = false;     // In the previous round.
};

}  // namespace haul::congestion
