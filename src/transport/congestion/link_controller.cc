#include "transport/congestion/link_controller.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <utility>

namespace haul::congestion {
namespace {

constexpr double kMinCompetingSegmentCount = 2;
constexpr Duration kRelationUpdateInterval = 100ms;

constexpr double kPolicerLossRate = 0.15;
constexpr double kMaxPolicerQueueDelay = 0.005;
constexpr int kPolicerRoundCount = 3;
constexpr double kPolicerDisproofFactor = 4;
constexpr Duration kPolicerLifetime = 30s;
// Loss below this fraction of the policed rate shows other flows, which a policer hurts more.
constexpr double kSharedPolicerFraction = 0.85;
constexpr double kSharedPolicerDecrease = 0.75;

constexpr double kLongPathRtt = 0.2;
constexpr double kRepeatedOverflowSeconds = 6;
constexpr double kSpareQueueDelay = 0.025;
constexpr double kSpareCapacityGrowth = 0.25;  // Per round trip.
constexpr double kMaxContendedIncrease = 1.5;  // Segments per round trip.
constexpr double kMaxContendedGrowth = 0.1;    // Per second, if that is more.
constexpr double kReentrySeconds = 2;
constexpr double kCompetingPacingGain = 1.25;
constexpr double kHeldWindowGain = 1.25;
constexpr double kHeldBandwidthFraction = 0.7;
constexpr double kCompetingBandwidthFraction = 0.8;

// Links that share a volatile queue can measure neither its owner nor their share, so they use a
// slower increase and a deeper decrease than CUBIC's. See journal/congestion-control.md.
constexpr Duration kVolatileCellLifetime = 30s;
constexpr double kVolatileCellIncrease = 0.5;  // Segments per round trip.
constexpr double kVolatileCellDecrease = 0.5;
constexpr double kVolatileCellCongestedRttFactor = 3;  // Of the minimum RTT.
// A single link does the same once its queue has not emptied for this long. Other flows keep it
// full; without them, a smaller window costs nothing until the queue empties.
constexpr Duration kVolatileCellBusyTime = 3s;

// Competitors count as gone after this long without a queue. A shallow queue is empty for longer
// after their back-off.
constexpr double kEmptyQueueSeconds = 0.6;
constexpr double kShallowEmptyQueueSeconds = 2;
constexpr double kShallowQueueRttFraction = 1.2;
constexpr double kMaxShallowLossRate = 0.003;
// In a queue this short the RTT's slope overstates the competitors' windows.
constexpr double kMinMeasurableQueueRttFraction = 0.5;
constexpr double kTrendlessSeconds = 2;
// Model-based flows queue about one RTT. More than this beyond it shows loss-based ones.
constexpr double kDeepQueueMargin = 0.045;

constexpr double kMinVerifyingQueueDelay = 0.016;
constexpr double kExperimentRttFraction = 0.7;
constexpr double kExperimentQueueMargin = 0.02;
constexpr double kSharedExperimentSeconds = 8;
constexpr double kOwnExperimentSeconds = 1;
// The share of a queue that is kept until ShareEstimator has measured the competitors.
constexpr double kInitialShare = 0.27;
constexpr int kMaxStartupCorrectionCount = 2;
constexpr double kMergeExponent = 0.75;
constexpr double kRecheckedFactor = 0.8;
constexpr double kRecheckRttCount = 6;
constexpr double kMinMeasurableShare = 0.05;

}  // namespace

LinkController::LinkController(TimePoint now, double handshake_rtt, double mss,
                               std::vector<LinkController*>& links)
    : links_(links),
      relation_update_time_(now),
      model_(now, handshake_rtt, mss),
      cycle_(now, model_, conditions_),
      empty_queue_time_(now),
      reduction_time_(now),
      congestion_time_(now),
      policer_expiry_time_(now),
      next_experiment_time_(now) {
  links_.push_back(this);
}

LinkController::~LinkController() {
  std::erase(links_, this);
  for (LinkController* link : links_) {
    std::erase_if(link->relations_, [this](const Relation& entry) { return entry.link == this; });
  }
}

void LinkController::handle_sample(const LinkSample& sample) {
  const bool is_rate_reduced = sample.acked_bytes > 0 &&
                               (experiment_ ? sample.acked_send_time > experiment_->get_start_time()
                                            : sample.acked_send_time <= experiment_end_time_);
  // Neither a stall nor an idle period counts toward the growth of the window.
  if (!model_.is_active(sample.now))
    cubic_.skip_time(sample.now, sample.now - model_.get_last_sample_time());
  const bool is_round_complete = model_.handle_sample(sample, is_rate_reduced);
  if (sample.rtt > 0) signature_.add_sample(sample.acked_send_time, sample.rtt);
  update_relations(sample.now);
  if (model_.get_queue_delay() < kSpareQueueDelay) empty_queue_time_ = sample.now;

  const bool is_overflow = loss_classifier_.handle_sample(sample, model_, is_round_complete);
  conditions_.random_loss_rate = loss_classifier_.get_random_loss_rate();
  if (is_overflow || is_congestion_loss(sample)) handle_overflow(sample);
  if (model_.is_volatile()) experiment_.reset();
  if (experiment_) {
    const bool stops_early = mode_ != Mode::kCompete && is_base_rtt_verified_ &&
                             !has_unmeasured_shared_queue(sample.now);
    if (const auto result = experiment_->handle_sample(sample, stops_early))
      finish_experiment(sample.now, *result);
  } else if (mode_ == Mode::kCompete) {
    increase_window(sample);
  } else if (mode_ == Mode::kModel) {
    cycle_.handle_sample(sample);
  }
  if (is_round_complete && !experiment_) handle_round(sample.now);
}

void LinkController::handle_timeout(TimePoint now) {
  experiment_.reset();
  if (mode_ == Mode::kCompete) reduce_window(now);
}

void LinkController::handle_spurious_loss() {
  competing_window_ = std::max(competing_window_, window_before_loss_);
}

void LinkController::handle_round(TimePoint now) {
  if (detect_policer(now)) return;
  is_base_rtt_verified_ |=
      std::max(model_.get_standing_queue_delay(), overflow_queue_delay_) > kMinVerifyingQueueDelay;
  const bool was_in_startup = cycle_.is_in_startup();
  cycle_.handle_round(now);
  if (was_in_startup) {
    for (LinkController* link : select_sharing_links(now, false))
      link->startup_correction_count_ = 0;
    return;
  }

  if (model_.get_standing_queue_delay() > model_.get_target_queue_delay() / 2 + model_.get_jitter())
    congestion_time_ = now;
  if (mode_ == Mode::kModel && cycle_.is_probe_due()) {
    // Links in one queue probe together. Separate probes would converge to one share each.
    for (LinkController* link : select_sharing_links(now, false)) {
      if (link->mode_ == Mode::kModel) link->cycle_.start_probe(now);
    }
  }
  if (const LinkController& leader = select_leader(now); &leader != this)
    return follow(now, leader);
  if (conditions_.has_competitors || mode_ == Mode::kCompete) correct_share(now);
  review_contention(now);
  if (!is_experiment_due(now)) return;
  for (LinkController* link : select_sharing_links(now, true)) {
    if (link->can_start_experiment()) {
      link->experiment_.emplace(now, link->model_);
    }
  }
}

// The links in one queue act as one flow, so the one with the most samples decides for all.
const LinkController& LinkController::select_leader(TimePoint now) const {
  return *std::ranges::max(select_sharing_links(now, false), {}, [](const LinkController* link) {
    return link->cycle_.is_in_startup() ? 0 : link->get_bandwidth_estimate();
  });
}

void LinkController::follow(TimePoint now, const LinkController& leader) {
  conditions_.has_competitors = leader.conditions_.has_competitors;
  next_experiment_time_ = leader.next_experiment_time_;
  if (mode_ == leader.mode_) return;
  if (leader.mode_ == Mode::kCompete) return enter_competition(now);
  resume_model(now);
  if (leader.mode_ == Mode::kHoldRate) hold_rate(now);
}

// A policer drops without queueing: heavy loss that persists while the RTT stays at its base.
bool LinkController::detect_policer(TimePoint now) {
  const Round& round = model_.get_last_round();
  // The loss had another cause, such as an MTU black hole.
  if (is_policed(now) && round.lost_bytes == 0 && !has_policed_neighbor(now) &&
      model_.get_recent_rate() > kPolicerDisproofFactor * policed_rate_) {
    policer_expiry_time_ = now;
    resume_model(now);
  }
  const bool is_lossy = round.get_loss_rate() > kPolicerLossRate &&
                        round.lost_bytes >= 3 * model_.get_mss() &&
                        model_.get_queue_delay() < kMaxPolicerQueueDelay + 2 * model_.get_jitter();
  // A lossy round ends startup, and the overshoot causes only one more.
  lossy_round_count_ = is_lossy ? lossy_round_count_ + (cycle_.is_in_startup() ? 2 : 1) : 0;
  const int required_count = has_policed_neighbor(now) ? 1 : kPolicerRoundCount;
  if (lossy_round_count_ < required_count || mode_ == Mode::kCompete) return false;
  policer_expiry_time_ = now + kPolicerLifetime;
  policed_rate_ = model_.get_recent_rate();
  loss_classifier_ = {};
  start_competing(now);
  reduce_window(now);
  return true;
}

bool LinkController::has_policed_neighbor(TimePoint now) const {
  return std::ranges::any_of(select_sharing_links(now, true), [&](const LinkController* link) {
    return link != this && link->is_policed(now);
  });
}

// With random loss, an overflow that was measured may have been none.
bool LinkController::has_shallow_queue() const {
  return overflow_queue_delay_ < kShallowQueueRttFraction * model_.get_base_rtt() &&
         conditions_.random_loss_rate < kMaxShallowLossRate;
}

// A link with a small part of the cell's rate has too few RTT samples to detect volatility, so the
// verdict of any link in the queue applies to all.
bool LinkController::is_in_volatile_cell(TimePoint now) const {
  if (now - kVolatileCellLifetime < model_.get_confirmed_jump_time() &&
      now - empty_queue_time_ >= kVolatileCellBusyTime) {
    return true;
  }
  return std::ranges::any_of(relations_, [&](const Relation& relation) {
    return relation.comparison.shares_queue &&
           now - kVolatileCellLifetime < std::max(model_.get_confirmed_jump_time(),
                                                  relation.link->model_.get_confirmed_jump_time());
  });
}

// Returns true for a loss that counts as congestion even if LossClassifier takes it for random.
bool LinkController::is_congestion_loss(const LinkSample& sample) const {
  if (sample.lost_bytes == 0) return false;
  return is_policed(sample.now) ||
         (is_in_volatile_cell(sample.now) &&
          model_.get_rtt() > kVolatileCellCongestedRttFactor * model_.get_min_rtt());
}

// Returns to the model when the other flows are gone or are model-based themselves.
void LinkController::review_contention(TimePoint now) {
  bool& has_competitors = conditions_.has_competitors;
  const double empty_seconds = to_seconds(now - congestion_time_);
  if (mode_ == Mode::kCompete) {
    const bool is_shallow = has_shallow_queue() && !model_.is_volatile();
    const double timeout = is_shallow                                ? kShallowEmptyQueueSeconds
                           : has_competitors || model_.is_volatile() ? kEmptyQueueSeconds
                                                                     : 0;
    const bool has_model_competitors = has_competitors && !model_.is_volatile() &&
                                       share_estimator_.is_trendless() &&
                                       now - from_seconds(kTrendlessSeconds) > overflow_time_;
    if (has_model_competitors || (!is_policed(now) && empty_seconds > timeout)) {
      resume_model(now);
    }
  } else if (mode_ == Mode::kHoldRate) {
    if (congestion_time_ < now || model_.is_volatile() || share_estimator_.is_trendless())
      resume_model(now);
  }
  if (empty_seconds > kEmptyQueueSeconds && mode_ != Mode::kCompete) has_competitors = false;
  if (has_competitors && !model_.is_volatile() && !share_estimator_.is_trendless() &&
      model_.get_standing_queue_delay() > model_.get_min_rtt() + kDeepQueueMargin) {
    hold_rate(now);
  }
}

void LinkController::correct_share(TimePoint now) {
  const Round& round = model_.get_last_round();
  if (!model_.has_standing_queue() || round.is_application_limited || model_.is_volatile()) {
    share_estimator_.skip_rounds();
  }
  const double window = mode_ == Mode::kCompete ? competing_window_ : model_.get_bytes_in_flight();
  auto factor = share_estimator_.add_round(round.get_mean_rtt(),
                                           window / model_.get_mss() / conditions_.rate_share);
  if (!factor) return;
  if (mode_ != Mode::kCompete) {
    factor = std::max(*factor, 1.0);
  } else if (overflow_queue_delay_ < kMinMeasurableQueueRttFraction * model_.get_base_rtt()) {
    factor = std::min(*factor, 1.0);
  }
  for (LinkController* link : select_coupled_links(now)) {
    link->hold_rate(now);
    link->scale_rate(*factor);
  }
}

void LinkController::scale_rate(double factor) {
  model_.scale_rate(factor);
  held_rate_ *= factor;
  competing_window_ =
      std::max(competing_window_ * factor, kMinCompetingSegmentCount * model_.get_mss());
  cubic_.scale_windows(factor);
  share_estimator_.handle_window_change(factor);
}

void LinkController::handle_overflow(const LinkSample& sample) {
  if (mode_ == Mode::kModel && !attribute_overflow(sample)) return;
  congestion_time_ = sample.now;
  if (sample.lost_send_time <= reduction_time_) return;
  overflow_time_ = sample.now;
  overflow_queue_delay_ = model_.get_queue_delay();
  start_competing(sample.now);
  const Links links = select_coupled_links(sample.now);
  // No experiment measures the share of a shallow queue, but each link has added its own startup.
  const bool merges_startups =
      links.size() > 1 &&
      overflow_queue_delay_ < kMinMeasurableQueueRttFraction * model_.get_base_rtt();
  for (LinkController* link : links) {
    link->reduce_window(sample.now);
    if (merges_startups && link->startup_correction_count_ == 0) {
      link->startup_correction_count_ = kMaxStartupCorrectionCount;
      link->scale_rate(1 / std::pow(static_cast<double>(links.size()), kMergeExponent));
    }
  }
}

// One overflow is the result of a probe or of a lower link rate. RateCycle then stays within the
// queue, so a further one shows other flows.
bool LinkController::attribute_overflow(const LinkSample& sample) {
  if (cycle_.is_in_startup() && model_.get_current_round().lost_bytes < 4 * sample.mss)
    return false;
  const Duration rtt = from_seconds(model_.get_rtt());
  const bool is_new_episode = sample.lost_send_time - rtt / 2 > overflow_time_;
  cycle_.record_overflow(sample.now, is_new_episode);
  overflow_queue_delay_ =
      std::max(is_new_episode ? 0 : overflow_queue_delay_, model_.get_queue_delay());
  if (!is_new_episode) return false;

  const Duration repeat_interval = std::max(from_seconds(kRepeatedOverflowSeconds), 10 * rtt);
  const bool is_repeated = sample.now - repeat_interval < std::exchange(overflow_time_, sample.now);
  // On a volatile link, other flows cannot be told from a change of the rate.
  if (conditions_.has_competitors || model_.is_volatile()) return true;
  // On a long path a wrong verdict lasts for seconds, so startup's overflow does not count there.
  const bool is_long_startup = cycle_.is_in_startup() && model_.get_base_rtt() > kLongPathRtt;
  const bool follows_long_startup = std::exchange(has_only_startup_overflow_, is_long_startup);
  if (is_repeated && !cycle_.is_in_startup() && !follows_long_startup) return true;
  if (cycle_.is_cruising()) model_.reset_bandwidth(model_.get_recent_rate());
  cycle_.start_drain(sample.now);
  return false;
}

void LinkController::reduce_window(TimePoint now) {
  const double mss = model_.get_mss();
  window_before_loss_ = competing_window_;
  double segment_count = cubic_.handle_loss(competing_window_ / mss);
  if (is_policed(now) &&
      window_before_loss_ / model_.get_rtt() < kSharedPolicerFraction * policed_rate_) {
    segment_count *= kSharedPolicerDecrease;
    cubic_ = {};
  }
  if (is_in_volatile_cell(now)) {
    segment_count = std::min(segment_count, kVolatileCellDecrease * window_before_loss_ / mss);
    cubic_ = {};
  }
  competing_window_ = std::max(segment_count, kMinCompetingSegmentCount) * mss;
  share_estimator_.skip_rounds();
  reduction_time_ = congestion_time_ = now;
}

void LinkController::increase_window(const LinkSample& sample) {
  if (sample.acked_send_time <= reduction_time_) return;
  window_before_loss_ = 0;
  if (sample.is_application_limited) return;
  // The link's rate has risen so far that the queue is empty.
  if (model_.is_volatile() && model_.get_queue_delay() < kSpareQueueDelay) {
    const double factor = 1 + kSpareCapacityGrowth * sample.acked_bytes / competing_window_;
    competing_window_ *= factor;
    return cubic_.scale_windows(factor);
  }
  const double segment_count = competing_window_ / sample.mss;
  if (is_in_volatile_cell(sample.now)) {
    competing_window_ +=
        kVolatileCellIncrease * conditions_.rate_share * sample.acked_bytes / segment_count;
    return;
  }
  CubicFunction::Growth growth;
  growth.cubic_scale *= conditions_.rate_share;
  growth.reno_increase *= conditions_.rate_share;
  const double increase =
      cubic_.compute_increase(sample.now, segment_count, sample.acked_bytes / sample.mss,
                              from_seconds(model_.get_base_rtt()), growth);
  // Pacing lets a flow miss overflows that others see, so convex growth would run unchecked.
  const double max_increase = std::max(kMaxContendedIncrease * conditions_.rate_share,
                                       kMaxContendedGrowth * model_.get_rtt() * segment_count);
  competing_window_ += (conditions_.has_competitors ? std::min(increase, max_increase) : increase) *
                       sample.acked_bytes / segment_count;
}

void LinkController::start_competing(TimePoint now) {
  for (LinkController* link : select_sharing_links(now, false)) link->enter_competition(now);
}

void LinkController::enter_competition(TimePoint now) {
  congestion_time_ = now;
  if (mode_ == Mode::kCompete) return;
  const double rate =
      std::max(model_.get_recent_rate(), kCompetingBandwidthFraction * model_.get_bandwidth());
  double window = std::min(rate * model_.get_rtt(), get_mode_window());
  // The model must not keep what it took from other flows during a short return to it.
  if (competing_window_ > 0 && now - from_seconds(kReentrySeconds) < competition_end_time_) {
    window = std::min(window, competing_window_);
  }
  competing_window_ = std::max(window, kMinCompetingSegmentCount * model_.get_mss());
  mode_ = Mode::kCompete;
  cubic_ = {};
  share_estimator_.skip_rounds();
  cycle_.start_cruise(now);
}

void LinkController::hold_rate(TimePoint now) {
  if (mode_ != Mode::kModel) return;
  mode_ = Mode::kHoldRate;
  held_rate_ = std::max(model_.get_recent_rate(), kHeldBandwidthFraction * model_.get_bandwidth());
  cycle_.start_cruise(now);
}

void LinkController::resume_model(TimePoint now) {
  if (mode_ == Mode::kCompete) competition_end_time_ = now;
  mode_ = Mode::kModel;
  cycle_.start_cruise(now);
}

bool LinkController::can_start_experiment() const {
  // On a volatile link, a change of the rate would be taken for the result.
  return !experiment_ && !cycle_.is_in_startup() && !model_.is_volatile();
}

// Several links have overflowed one queue before any experiment. If other flows had filled it
// before the first RTT sample, the base RTT includes their delay and no standing queue would ever
// show.
bool LinkController::has_unmeasured_shared_queue(TimePoint now) const {
  return experiment_end_time_ == TimePoint::min() && overflow_queue_delay_ > 0 &&
         select_sharing_links(now, false).size() > 1;
}

bool LinkController::is_experiment_due(TimePoint now) const {
  const double threshold =
      mode_ == Mode::kCompete
          ? 2 * model_.get_target_queue_delay()
          : kExperimentRttFraction * model_.get_base_rtt() + kExperimentQueueMargin;
  // A queue that has been full from the start looks like a constant RTT with random loss.
  const bool may_be_full =
      !is_base_rtt_verified_ && conditions_.random_loss_rate > kMaxShallowLossRate;
  if (may_be_full) return can_start_experiment();
  if (mode_ == Mode::kModel && has_unmeasured_shared_queue(now) &&
      std::ranges::all_of(select_sharing_links(now, false),
                          &LinkController::can_start_experiment)) {
    return true;
  }
  return can_start_experiment() && now >= next_experiment_time_ &&
         model_.get_standing_queue_delay() > threshold;
}

void LinkController::finish_experiment(TimePoint now, DrainExperiment::Result result) {
  using Result = DrainExperiment::Result;
  const DrainExperiment experiment = *experiment_;
  experiment_.reset();
  experiment_end_time_ = now;
  if (!std::exchange(is_base_rtt_verified_, true) && result == Result::kSharedQueue)
    loss_classifier_ = {};
  share_estimator_.skip_rounds();
  if (&select_leader(now) != this) return;
  conditions_.has_competitors = result != Result::kOwnQueue;
  if (result == Result::kOwnQueue) {
    next_experiment_time_ = now + from_seconds(kOwnExperimentSeconds);
    model_.reset_bandwidth(std::max(model_.get_recent_rate(), experiment.get_drain_rate()));
    // The back-off of other flows after an overflow empties a shallow queue too.
    const bool is_inconclusive =
        mode_ == Mode::kCompete && has_shallow_queue() &&
        reduction_time_ >= experiment.get_start_time() - from_seconds(model_.get_rtt());
    if (!is_inconclusive) resume_model(now);
    return;
  }
  next_experiment_time_ =
      now + from_seconds(std::max(kSharedExperimentSeconds, 10 * experiment.get_min_rtt()));
  if (result == Result::kLongerRoute && mode_ != Mode::kCompete) {
    model_.reset_base_rtt(experiment.get_min_rtt());
    conditions_.has_competitors = false;
    return resume_model(now);
  }
  correct_startup_share(now, experiment);
  if (experiment.get_max_rtt() > 2 * model_.get_min_rtt() + kDeepQueueMargin) hold_rate(now);
}

// Startup takes more than a fair share. A large share is underestimated, because the RTT cannot
// fall below its base, so a reduction is checked by a further experiment.
void LinkController::correct_startup_share(TimePoint now, const DrainExperiment& experiment) {
  if (startup_correction_count_ >= kMaxStartupCorrectionCount) return;
  const double share = experiment.estimate_share();
  if (share > kMinMeasurableShare) {
    const double factor = std::min(1.0, kInitialShare / share);
    const int count =
        factor < kRecheckedFactor ? startup_correction_count_ + 1 : kMaxStartupCorrectionCount;
    for (LinkController* link : select_sharing_links(now, false)) {
      link->startup_correction_count_ = count;
      link->scale_rate(factor);
    }
  }
  if (startup_correction_count_ < kMaxStartupCorrectionCount) {
    next_experiment_time_ = now + from_seconds(kRecheckRttCount * experiment.get_min_rtt());
  }
}

void LinkController::update_relations(TimePoint now) {
  if (now - relation_update_time_ < kRelationUpdateInterval) return;
  relation_update_time_ = now;
  for (const LinkController* link : links_) {
    if (link == this) continue;
    const auto comparison = signature_.compare(link->signature_);
    if (!comparison) continue;
    std::erase_if(relations_, [link](const Relation& entry) { return entry.link == link; });
    relations_.push_back({link, *comparison});
    if (!comparison->shares_queue) continue;
    if (link->mode_ == Mode::kCompete && cycle_.is_in_startup()) enter_competition(now);
  }
  // A link that joined later may never have seen the queue empty.
  double base_rtt_limit = std::numeric_limits<double>::infinity();
  for (const auto& [link, comparison] : relations_) {
    if (!comparison.shares_queue) continue;
    base_rtt_limit = std::min(base_rtt_limit,
                              link->model_.get_measured_base_rtt() + comparison.max_rtt_difference);
  }
  model_.set_base_rtt_limit(base_rtt_limit);
  double rate_sum = 0;
  for (const LinkController* link : select_coupled_links(now)) {
    rate_sum += link->get_bandwidth_estimate();
  }
  conditions_.rate_share = get_bandwidth_estimate() / rate_sum;
}

std::optional<bool> LinkController::find_relation(const LinkController& other) const {
  const auto entry = std::ranges::find(relations_, &other, &Relation::link);
  return entry == relations_.end() ? std::nullopt : std::optional(entry->comparison.shares_queue);
}

LinkController::Links LinkController::select_sharing_links(TimePoint now,
                                                           bool includes_unknown) const {
  Links links;
  for (LinkController* link : links_) {
    if (link == this ||
        (link->model_.is_active(now) && find_relation(*link).value_or(includes_unknown))) {
      links.push_back(link);
    }
  }
  return links;
}

// Without evidence either way, two links are coupled if both are congested.
LinkController::Links LinkController::select_coupled_links(TimePoint now) const {
  Links links;
  for (LinkController* link : select_sharing_links(now, mode_ == Mode::kCompete)) {
    if (link == this || link->mode_ == Mode::kCompete || find_relation(*link).has_value()) {
      links.push_back(link);
    }
  }
  return links;
}

double LinkController::get_mode_window() const {
  if (mode_ == Mode::kModel) return cycle_.get_window();
  if (mode_ == Mode::kCompete) return competing_window_;
  return kHeldWindowGain * held_rate_ * model_.get_rtt() +
         kMinCompetingSegmentCount * model_.get_mss();
}

double LinkController::get_window() const {
  return experiment_ ? std::min(get_mode_window(), experiment_->get_window()) : get_mode_window();
}

double LinkController::get_pacing_rate(double bytes_in_flight) const {
  if (mode_ == Mode::kModel) return cycle_.get_pacing_rate(bytes_in_flight);
  if (mode_ == Mode::kHoldRate) return held_rate_;
  // After a stall, the smoothed RTT understates the rate.
  if (model_.is_volatile()) return kCompetingPacingGain * competing_window_ / model_.get_base_rtt();
  return kCompetingPacingGain * get_bandwidth_estimate();
}

double LinkController::get_bandwidth_estimate() const {
  return mode_ == Mode::kCompete ? competing_window_ / model_.get_rtt()
                                 : cycle_.get_bandwidth_estimate();
}

}  // namespace haul::congestion
