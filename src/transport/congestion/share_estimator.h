// Estimates the window of the competing flows from the growth of their queue.
#pragma once

#include <optional>

namespace haul::congestion {

// Between losses, a Reno flow with a window of W segments grows by 1/W per round trip, and so does
// the RTT of a queue that such flows fill. The slope of the RTT therefore gives W within seconds,
// whatever the number of flows. Additive increase alone needs W round trips to converge.
class ShareEstimator {
 public:
  // `window` is in segments, summed over the coupled links. Returns the factor by which it should
  // change, once enough round trips have shown a steady slope.
  std::optional<double> add_round(double mean_rtt, double window);
  // The RTT varies without a trend, as it does beside BBR flows.
  [[nodiscard]] bool is_trendless() const;
  // The RTT of the next round trips does not reflect the growth of other flows.
  void skip_rounds() { skipped_round_count_ = 2; }
  void handle_window_change(double factor);

 private:
  double previous_rtt_ = 0;
  // Sums with exponentially decreasing weights. Growth is in segments per round trip: what a flow
  // with our window would have added at the queue's relative slope.
  double growth_sum_ = 0;
  double absolute_growth_sum_ = 0;
  double weight_sum_ = 0;
  double total_factor_ = 1;
  int round_count_ = 0;
  int skipped_round_count_ = 0;
};

}  // namespace haul::congestion
