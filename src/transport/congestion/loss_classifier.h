// Tells the overflow of a queue from random loss.
#pragma once

#include "transport/congestion/path_model.h"
#include "transport/congestion/windowed_filter.h"

namespace haul::congestion {

// A drop-tail queue drops only when it is full, so loss at a low RTT is random. That gives the
// link's background loss rate; loss at a high RTT is congestion if it clearly exceeds this rate.
class LossClassifier {
 public:
  // Returns true if `sample` reports a loss that a full queue caused.
  bool handle_sample(const LinkSample& sample, const PathModel& model, bool is_round_complete);

  // The fraction of bytes lost at random.
  [[nodiscard]] double get_random_loss_rate() const;

 private:
  struct Counts {
    double segment_count = 0;
    double lost_segment_count = 0;
    double loss_event_count = 0;  // A burst of consecutive losses is one event.

    void add(const Counts& other);
    void halve();
  };

  void finish_round(const PathModel& model);
  [[nodiscard]] bool exceeds_background() const;

  WindowedMax<24> queue_delay_;  // Of each round's minimum, which a delay spike does not raise.
  WindowedMax<24> peak_rtt_;
  Counts background_;
  Counts round_background_;
  Counts full_queue_;  // In this round and, with decreasing weight, the earlier ones.
};

}  // namespace haul::congestion
