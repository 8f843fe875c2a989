#include "transport/congestion/link_controller.h"

#include <algorithm>
#include <cmath>

#include "transport/congestion/cubic_function.h"

namespace haul::congestion {
namespace {

using Evidence = YieldExperiment::Evidence;

constexpr double kMinSegmentCount = 2;
constexpr double kHeadroomSegmentCount = 3;  // Added to the delay windows of one queue, in total.
// Seconds. Larger ACKs come from an overloaded receiver, whose backlog is a queue.
constexpr double kMaxAckDelay = 0.05;
constexpr double kPacingGain = 1.06;
// Above this share, the loss window is reduced to the other flows' total.
constexpr double kMaxShare = 0.7;
// The first measurements limit the loss window to this fraction of the other flows' total.
constexpr double kMaxInitialWindowRatio = 0.28;

}  // namespace

LinkController::LinkController(TimePoint now, const PathInfo& path,
                               std::vector<LinkController*>& links)
    : links_(links),
      interface_id_(path.interface_id),
      mss_(std::max(path.mss, 1U)),
      model_(now, path.handshake_rtt),
      ack_time_(now) {
  links_.push_back(this);
}

LinkController::~LinkController() {
  std::erase(links_, this);
  for (LinkController* link : links_) {
    std::erase(link->coupled_links_, this);
    link->sharing_.remove_link(interface_id_);
  }
}

void LinkController::handle_ack(const AckSample& sample) {
  pause_classifier_.handle_ack(sample, sample.now - ack_time_, model_);
  ack_time_ = sample.now;
  if (sample.rtt) signature_.add_sample(sample.acked_send_time, to_seconds(*sample.rtt));
  if (sample.now >= next_comparison_time_) compare_signatures();
  select_coupled_links();
  update_model(sample);
  collapse_limiter_.handle_ack(sample);
  if (sample.lost_bytes > 0) handle_loss(sample);
  if (sample.acked_bytes > 0)
    loss_window_.increase(sample, model_, get_unlimited_window(), sum_loss_windows());
  if (sample.rtt) measure_share(sample);
}

void LinkController::handle_timeout(TimePoint now) {
  // While other subflows on the link are acknowledged, the cause is not the link.
  if (to_seconds(now - ack_time_) > model_.get_rtt()) loss_window_.handle_timeout(now);
}

double LinkController::get_window() const {
  return std::min(get_unlimited_window(), collapse_limiter_.get_window());
}

double LinkController::get_pacing_rate() const {
  return std::min(get_unlimited_pacing_rate(), collapse_limiter_.get_pacing_rate());
}

// A busy receiver acknowledges many segments at once. They occupy the window, but not the link.
double LinkController::get_unlimited_window() const {
  const double ack_size = std::min(model_.get_ack_size(), model_.get_rate() * kMaxAckDelay);
  return select_window(get_delay_window()) + std::max(ack_size - kHeadroomSegmentCount * mss_, 0.0);
}

double LinkController::get_unlimited_pacing_rate() const {
  const double window = select_window(delay_window_.get_window());
  // Only pacing can send less than the minimum window.
  if (window == kMinSegmentCount * mss_) {
    const double delay_rate = delay_window_.get_window() / model_.get_base_rtt();
    // The loss window probes above that rate.
    return std::max(
        (is_contended() ? 0 : delay_rate) + loss_window_.get_window() / model_.get_rtt(),
        CollapseLimiter::kMinRate);
  }
  if (yield_experiment_.is_reclaiming())
    return std::max(yield_experiment_.get_reclaimed_rate(), CollapseLimiter::kMinRate);
  // After a stall, flows without pacing would take the queue that has become free.
  if (contention_.is_minority() && model_.may_stall())
    return window / std::min(PathModel::kNominalDelay, model_.get_base_rtt());
  // The window then exceeds what the queue holds, so only pacing limits the loss.
  if (delay_window_.get_aggregation_size() > 0 && !is_competing())
    return kPacingGain * (1 + delay_window_.get_probe_gain()) * delay_window_.get_rate();
  return kPacingGain * window / model_.get_base_rtt();
}

double LinkController::select_window(double delay_window) const {
  return std::max(
      {is_contended() ? 0 : delay_window, loss_window_.get_window(), kMinSegmentCount * mss_});
}

double LinkController::get_bandwidth_estimate() const {
  if (collapse_limiter_.is_active()) return collapse_limiter_.get_rate();
  return model_.has_measured_rate() ? std::max(model_.get_rate(), mss_)
                                    : get_window() / model_.get_rtt();
}

double LinkController::get_outage_allowance() const {
  if (is_competing() || is_paused() || collapse_limiter_.is_active()) return 0;
  return pause_classifier_.get_allowance(model_);
}

void LinkController::compare_signatures() {
  next_comparison_time_ = ack_time_ + DelaySignature::kBinDuration;
  for (const LinkController* link : links_) {
    if (link == this) continue;
    sharing_.record_comparison(link->interface_id_, link->model_.get_min_rtt(),
                               signature_.compare(link->signature_));
  }
  model_.set_base_rtt_limit(sharing_.compute_base_rtt_limit());
}

bool LinkController::is_active(TimePoint now) const {
  return now - ack_time_ <= from_seconds(2 * model_.get_rtt()) + DelaySignature::kBinDuration;
}

// Without a verdict, two links are coupled if both compete with other flows.
void LinkController::select_coupled_links() {
  coupled_links_ = {this};
  for (LinkController* link : links_) {
    if (link == this || !link->is_active(ack_time_)) continue;
    if (sharing_.shares_queue_with(link->interface_id_)
            .value_or(is_competing() && link->is_competing()))
      coupled_links_.push_back(link);
  }
}

template <typename Predicate>
bool LinkController::has_neighbor(Predicate predicate) const {
  return std::ranges::any_of(links_, [&](const LinkController* link) {
    return link != this && link->is_active(ack_time_) &&
           sharing_.shares_queue_with(link->interface_id_).value_or(true) && predicate(*link);
  });
}

// Whether the queue of a contended neighbor explains this link's RTT. A link that has joined a full
// queue overestimates its base RTT, so a similar RTT also counts. Never true for a contended link,
// since two of them would confirm each other.
bool LinkController::is_in_contended_queue() const {
  const double queue_delay = model_.get_queue_delay();
  return !is_contended() && has_neighbor([&](const LinkController& link) {
    const double difference = std::min(std::abs(link.model_.get_queue_delay() - queue_delay),
                                       std::abs(link.model_.get_rtt() - model_.get_rtt()));
    return link.is_contended() && difference < queue_delay / 2;
  });
}

void LinkController::update_model(AckSample sample) {
  // Behind a standing queue the link limits the rate, whatever else does.
  if (model_.get_rtt() > delay_window_.get_target_rtt()) sample.is_application_limited = false;
  if (delay_window_.get_probe_gain() > 0) contention_.handle_probe();
  if (const auto round = model_.handle_ack(sample, delay_window_.estimate_random_loss(sample))) {
    delay_window_.handle_round(*round);
    if (route_change_detector_.handle_round(*round, model_, delay_window_.get_target_rtt(),
                                            delay_window_.get_rate()) &&
        (round->get_mean_rtt() >= model_.get_full_rtt() || !is_in_contended_queue())) {
      model_.handle_route_change(round->get_mean_rtt());
      sharing_ = {};
    }
    if (is_competing() && loss_window_.detect_missed_overflow(*round)) {
      for (LinkController* link : coupled_links_)
        link->loss_window_.handle_missed_overflow(ack_time_);
    }
    run_yield_experiment(*round);
    if (contention_.handle_round(sample.now, *round, is_in_contended_queue())) start_contention();
  }
  delay_window_.handle_ack(sample);
  if (model_.get_rtt() < delay_window_.get_target_rtt()) contention_.handle_drained_queue();
  if (is_contended() || yield_experiment_.is_reclaiming()) delay_window_.stop_probe();
}

void LinkController::run_yield_experiment(const Round& round) {
  // A policer leaves no delay signature, so a similar RTT must stand for it.
  auto neighbor_evidence = Evidence::kNone;
  for (const Evidence evidence : {Evidence::kSuspected, Evidence::kConfirmed}) {
    const bool is_found = has_neighbor([&](const LinkController& link) {
      return link.yield_experiment_.get_evidence() == evidence &&
             std::abs(link.model_.get_rtt() - model_.get_rtt()) < model_.get_rtt() / 2;
    });
    if (is_found) neighbor_evidence = evidence;
  }
  const double rate = delay_window_.get_rate();
  if (yield_experiment_.handle_round(ack_time_, round, rate, neighbor_evidence))
    adopt_flight_size(CubicFunction::kDecreaseFactor * compute_adopted_fraction() * rate);
  for (const LinkController* link : links_) yield_experiment_.align_with(link->yield_experiment_);
  if (yield_experiment_.is_reclaiming())
    delay_window_.set_rate(yield_experiment_.get_reclaimed_rate());
}

void LinkController::start_contention() {
  // The flight is then what the delay window took from that neighbor and its competitors.
  const bool has_contended_neighbor =
      has_neighbor([](const LinkController& link) { return link.is_contended(); });
  const double fraction =
      has_contended_neighbor ? 0 : LossWindow::kShallowQueueDecrease * compute_adopted_fraction();
  for (LinkController* link : coupled_links_) {
    if (link->contention_.mark_contended(ack_time_))
      link->adopt_flight_size(fraction * link->model_.get_rate());
  }
}

void LinkController::adopt_flight_size(double rate) {
  loss_window_.raise_window(ack_time_, rate * model_.get_rtt());
}

// The link may have no other flows, so the loss window starts from this fraction of the flight.
double LinkController::compute_adopted_fraction() const {
  // A minority proves other flows, and the flight may be what the delay window took from them.
  const auto is_minority = [](const LinkController& link) {
    return link.contention_.is_minority();
  };
  if (is_minority(*this) || has_neighbor(is_minority)) return 0;
  // Links that may be in this queue keep the rate of the fastest of them, in total.
  double max_rate = 0;
  double total_rate = 0;
  for (const LinkController* link : links_) {
    if (!sharing_.shares_queue_with(link->interface_id_).value_or(true)) continue;
    max_rate = std::max(max_rate, link->get_bandwidth_estimate());
    total_rate += link->get_bandwidth_estimate();
  }
  return max_rate / total_rate;
}

void LinkController::handle_loss(const AckSample& sample) {
  if (!loss_window_.is_new_episode(sample.lost_send_time)) return;
  // Stalls of a link that is alone would otherwise deepen its yield.
  if (yield_experiment_.get_evidence() == Evidence::kSuspected) return;
  const double total_window = sum_loss_windows();
  for (LinkController* link : coupled_links_)
    link->loss_window_.decrease(ack_time_, model_, total_window);
}

double LinkController::sum_loss_windows() const {
  double total_window = 0;
  for (const LinkController* link : coupled_links_) total_window += link->loss_window_.get_window();
  return total_window;
}

void LinkController::measure_share(const AckSample& sample) {
  if (const auto share = share_probe_.handle_ack(sample)) return limit_share(*share);
  if (!share_probe_.is_due(ack_time_, model_, delay_window_.get_target_rtt()) ||
      loss_window_.get_window() <= get_delay_window()) {
    return;
  }
  const TimePoint end_time = share_probe_.start_measurement(ack_time_, model_);
  for (LinkController* link : coupled_links_) link->share_probe_.pause_until(end_time, model_);
}

// No fair share exceeds one half. Without other flows, this returns the queue to its target.
void LinkController::limit_share(double share) {
  const bool is_initial = share_probe_.is_initial();
  const double fair_share = (is_initial ? kMaxInitialWindowRatio : 1) * (1 - share);
  // A change of the rate distorts a measurement, so a minority needs two to become excessive.
  const bool is_excessive =
      share > kMaxShare ? !contention_.is_minority() : is_initial && share > fair_share;
  for (LinkController* link : coupled_links_) {
    link->share_probe_.finish_measurement(ack_time_);
    link->contention_.handle_share(share, share > kMaxShare);
    if (share > kMaxShare) link->loss_window_.reset_growth();
    if (!is_excessive) continue;
    const double window = link->loss_window_.get_window();
    link->loss_window_.set_window(
        std::clamp(link->model_.get_rate() * link->delay_window_.get_target_rtt(),
                   fair_share / share * window, window));
  }
}

double LinkController::get_delay_window() const {
  const double window = delay_window_.get_window();
  const double headroom = kHeadroomSegmentCount * mss_ / static_cast<double>(coupled_links_.size());
  return window + std::max(std::min(headroom, window), delay_window_.get_aggregation_size());
}

}  // namespace haul::congestion
