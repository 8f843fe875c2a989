// The default algorithm's window for all subflows on one interface.
#pragma once

#include <vector>

#include "transport/congestion/collapse_limiter.h"
#include "transport/congestion/contention_detector.h"
#include "transport/congestion/delay_signature.h"
#include "transport/congestion/delay_window.h"
#include "transport/congestion/loss_window.h"
#include "transport/congestion/pause_classifier.h"
#include "transport/congestion/queue_sharing.h"
#include "transport/congestion/route_change_detector.h"
#include "transport/congestion/share_probe.h"
#include "transport/congestion/yield_experiment.h"

namespace haul::congestion {

// Uses the larger of a DelayWindow and a LossWindow, and applies each congestion signal to all
// links in the same queue. Sizes are in bytes and rates in bytes per second.
class LinkController {
 public:
  // `links` lists all links of the truck, this one during its lifetime. It must outlive them.
  LinkController(TimePoint now, const PathInfo& path, std::vector<LinkController*>& links);
  LinkController(const LinkController&) = delete;
  LinkController& operator=(const LinkController&) = delete;
  ~LinkController();

  void handle_ack(const AckSample& sample);
  void handle_timeout(TimePoint now);
  void handle_spurious_loss() { loss_window_.undo_timeout(); }

  [[nodiscard]] double get_window() const;
  [[nodiscard]] double get_pacing_rate() const;
  [[nodiscard]] double get_bandwidth_estimate() const;
  [[nodiscard]] double get_outage_allowance() const;
  [[nodiscard]] Duration get_segment_time() const {
    return from_seconds(mss_ / collapse_limiter_.get_rate());
  }
  [[nodiscard]] double get_max_ack_size() const { return delay_window_.get_max_ack_size(); }
  [[nodiscard]] double get_max_burst_size() const { return delay_window_.get_max_burst_size(); }
  [[nodiscard]] bool is_fast() const { return model_.is_fast(); }
  [[nodiscard]] double get_rtt() const { return model_.get_rtt(); }
  [[nodiscard]] InterfaceId get_interface_id() const { return interface_id_; }
  [[nodiscard]] TimePoint get_ack_time() const { return ack_time_; }
  [[nodiscard]] bool has_competitors() const { return is_contended() || contention_.is_minority(); }
  [[nodiscard]] bool is_paused() const { return share_probe_.is_paused(ack_time_); }

 private:
  void compare_signatures();
  void select_coupled_links();
  void update_model(AckSample sample);
  void start_contention();
  void adopt_flight_size(double rate);
  void run_yield_experiment(const Round& round);
  [[nodiscard]] double compute_adopted_fraction() const;
  void handle_loss(const AckSample& sample);
  void measure_share(const AckSample& sample);
  void limit_share(double share);
  [[nodiscard]] bool is_active(TimePoint now) const;
  // Whether `predicate` holds for another active link that is not known to have a separate queue.
  template <typename Predicate>
  [[nodiscard]] bool has_neighbor(Predicate predicate) const;
  [[nodiscard]] bool is_in_contended_queue() const;
  [[nodiscard]] double get_unlimited_window() const;
  [[nodiscard]] double get_unlimited_pacing_rate() const;
  [[nodiscard]] double select_window(double delay_window) const;
  [[nodiscard]] double sum_loss_windows() const;
  [[nodiscard]] double get_delay_window() const;
  [[nodiscard]] bool is_competing() const {
    return is_contended() || loss_window_.get_window() > delay_window_.get_window();
  }
  [[nodiscard]] bool is_contended() const {
    return contention_.is_contended(ack_time_) || yield_experiment_.is_yielding();
  }

  std::vector<LinkController*>& links_;
  std::vector<LinkController*> coupled_links_{this};
  InterfaceId interface_id_;
  double mss_;
  PathModel model_;
  DelayWindow delay_window_{model_, mss_};
  LossWindow loss_window_{mss_};
  CollapseLimiter collapse_limiter_{model_, mss_};
  RouteChangeDetector route_change_detector_;
  ContentionDetector contention_{model_};
  YieldExperiment yield_experiment_{model_, mss_};
  PauseClassifier pause_classifier_;
  ShareProbe share_probe_;
  DelaySignature signature_;
  QueueSharing sharing_;
  TimePoint ack_time_;
  TimePoint next_comparison_time_;
};

}  // namespace haul::congestion
