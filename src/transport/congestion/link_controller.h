// The control law of the default algorithm, for all subflows on one interface.
#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "transport/congestion/cubic_function.h"
#include "transport/congestion/delay_signature.h"
#include "transport/congestion/drain_experiment.h"
#include "transport/congestion/loss_classifier.h"
#include "transport/congestion/rate_cycle.h"
#include "transport/congestion/share_estimator.h"

namespace haul::congestion {

// Sends at the measured bandwidth and ignores random loss, until other flows fill the queue. Then
// it uses additive increase and multiplicative decrease, as one flow together with the links that
// share that queue. docs/congestion-control.md describes the modes.
class LinkController {
 public:
  // Registers in `links`, which holds all links of the truck and must outlive this object.
  LinkController(TimePoint now, double handshake_rtt, double mss,
                 std::vector<LinkController*>& links);
  LinkController(const LinkController&) = delete;
  LinkController& operator=(const LinkController&) = delete;
  ~LinkController();

  void add_handshake_rtt(double rtt) { model_.add_handshake_rtt(rtt); }
  void handle_sample(const LinkSample& sample);
  void handle_timeout(TimePoint now);
  void handle_spurious_loss();

  [[nodiscard]] double get_window() const;
  [[nodiscard]] double get_pacing_rate(double bytes_in_flight) const;
  [[nodiscard]] double get_bandwidth_estimate() const;
  [[nodiscard]] const PathModel& get_model() const { return model_; }

 private:
  enum class Mode : std::uint8_t {
    kModel,     // RateCycle decides.
    kHoldRate,  // Other flows build a queue that has not overflowed yet.
    kCompete,   // Overflows drive the window.
  };

  struct Relation {
    const LinkController* link = nullptr;
    DelaySignature::Comparison comparison;
  };

  using Links = absl::InlinedVector<LinkController*, 4>;

  void handle_round(TimePoint now);
  [[nodiscard]] const LinkController& select_leader(TimePoint now) const;
  void follow(TimePoint now, const LinkController& leader);
  bool detect_policer(TimePoint now);
  [[nodiscard]] bool is_policed(TimePoint now) const { return now < policer_expiry_time_; }
  [[nodiscard]] bool has_policed_neighbor(TimePoint now) const;
  [[nodiscard]] bool has_shallow_queue() const;
  [[nodiscard]] bool is_in_volatile_cell(TimePoint now) const;
  [[nodiscard]] bool is_congestion_loss(const LinkSample& sample) const;
  void review_contention(TimePoint now);
  void correct_share(TimePoint now);
  void scale_rate(double factor);

  void handle_overflow(const LinkSample& sample);
  // Returns true if other flows caused the overflow.
  bool attribute_overflow(const LinkSample& sample);
  void reduce_window(TimePoint now);
  void increase_window(const LinkSample& sample);

  void start_competing(TimePoint now);
  void enter_competition(TimePoint now);
  void hold_rate(TimePoint now);
  void resume_model(TimePoint now);

  [[nodiscard]] bool can_start_experiment() const;
  [[nodiscard]] bool has_unmeasured_shared_queue(TimePoint now) const;
  [[nodiscard]] bool is_experiment_due(TimePoint now) const;
  void finish_experiment(TimePoint now, DrainExperiment::Result result);

  void correct_startup_share(TimePoint now, const DrainExperiment& experiment);

  [[nodiscard]] double get_mode_window() const;

  void update_relations(TimePoint now);
  [[nodiscard]] std::optional<bool> find_relation(const LinkController& other) const;
  // This link and the active ones that share its queue; with `includes_unknown`, that may share it.
  [[nodiscard]] Links select_sharing_links(TimePoint now, bool includes_unknown) const;
  [[nodiscard]] Links select_coupled_links(TimePoint now) const;

  std::vector<LinkController*>& links_;
  std::vector<Relation> relations_;
  TimePoint relation_update_time_;
  DelaySignature signature_;

  PathModel model_;
  LossClassifier loss_classifier_;
  RateCycle::Conditions conditions_;
  RateCycle cycle_;
  Mode mode_ = Mode::kModel;

  double held_rate_ = 0;
  double competing_window_ = 0;
  double window_before_loss_ = 0;
  CubicFunction cubic_;
  ShareEstimator share_estimator_;
  int startup_correction_count_ = 0;
  double overflow_queue_delay_ = 0;  // The size of the queue; 0 until it has overflowed.
  bool has_only_startup_overflow_ = false;
  TimePoint overflow_time_ = TimePoint::min();
  TimePoint competition_end_time_ = TimePoint::min();
  TimePoint empty_queue_time_;
  TimePoint reduction_time_;
  TimePoint congestion_time_;  // Of the latest queue or overflow.

  int lossy_round_count_ = 0;
  double policed_rate_ = 0;
  TimePoint policer_expiry_time_;

  std::optional<DrainExperiment> experiment_;
  bool is_base_rtt_verified_ = false;  // By an experiment, or by a queue on top of it.
  TimePoint experiment_end_time_ = TimePoint::min();
  TimePoint next_experiment_time_;
};

}  // namespace haul::congestion
