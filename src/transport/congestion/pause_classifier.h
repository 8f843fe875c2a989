// Tells a link that drops its flight in a handover from one that queues it.
#pragma once

#include "transport/congestion/path_model.h"

namespace haul::congestion {

// Segments that are sent into an outage cost no capacity, and those that follow it use the link one
// round trip before an ACK could. A link that only stalls has its whole window waiting already.
class PauseClassifier {
 public:
  // `pause` is the time since the link's previous ACK. Call it before `model` handles `sample`.
  void handle_ack(const AckSample& sample, Duration pause, const PathModel& model);

  // The bytes to send beyond the window in the next pause; 0 if the last one was a stall.
  [[nodiscard]] double get_allowance(const PathModel& model) const;

 private:
  double size_since_pause_ = 0;
  bool was_stall_ = false;
};

}  // namespace haul::congestion
