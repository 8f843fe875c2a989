#include "transport/congestion/loss_classifier.h"

#include <algorithm>
#include <cmath>

namespace haul::congestion {
namespace {

constexpr double kMinimumQueueDelay = 0.004;
constexpr double kFullQueueFraction = 0.7;
constexpr double kBackgroundSegmentCount = 4000;
constexpr double kPriorSegmentCount = 100;
constexpr double kMaxBurstSegmentCount = 8;
constexpr double kMaxRandomLossRate = 0.15;
constexpr double kHeavyLossRate = 0.2;

bool is_heavy(const Round& round, double mss) {
  return round.get_loss_rate() > kHeavyLossRate && round.lost_bytes > 16 * mss;
}

}  // namespace

void LossClassifier::Counts::add(const Counts& other) {
  segment_count += other.segment_count;
  lost_segment_count += other.lost_segment_count;
  loss_event_count += other.loss_event_count;
}

void LossClassifier::Counts::halve() {
  segment_count /= 2;
  lost_segment_count /= 2;
  loss_event_count /= 2;
}

bool LossClassifier::handle_sample(const LinkSample& sample, const PathModel& model,
                                   bool is_round_complete) {
  if (is_round_complete) finish_round(model);
  peak_rtt_.add_sample(model.get_rtt());
  const double lost_segment_count = sample.lost_bytes / sample.mss;
  // A long burst is an outage, which says nothing about the loss rate afterwards.
  const Counts counts{.segment_count = sample.acked_bytes / sample.mss + lost_segment_count,
                      .lost_segment_count = std::min(lost_segment_count, kMaxBurstSegmentCount),
                      .loss_event_count = sample.lost_bytes > 0 ? 1.0 : 0.0};

  const double noise = kMinimumQueueDelay + 2 * model.get_jitter();
  const double queue_delay = model.get_queue_delay();
  // On a volatile link, the delay of a full queue varies with the rate.
  const double full_delay = model.is_volatile() ? 0 : kFullQueueFraction * queue_delay_.get_max();
  if (queue_delay > std::max(noise, full_delay)) {
    full_queue_.add(counts);
    return sample.lost_bytes > 0 && exceeds_background();
  }
  const double free_delay = peak_rtt_.get_max() - model.get_rtt();
  if (free_delay > std::max(noise, queue_delay) ||
      model.get_rtt() < model.get_min_rtt() + kMinimumQueueDelay) {
    round_background_.add(counts);
  }
  // When the link's rate rises, its queue is full at a lower delay than before.
  return sample.lost_bytes > 0 && queue_delay > noise &&
         is_heavy(model.get_current_round(), sample.mss);
}

void LossClassifier::finish_round(const PathModel& model) {
  const Round& round = model.get_last_round();
  queue_delay_.advance_slot();
  queue_delay_.add_sample(round.min_rtt - model.get_base_rtt());
  peak_rtt_.advance_slot();
  full_queue_.halve();
  if (round.get_loss_rate() < kHeavyLossRate || round_background_.loss_event_count < 4)
    background_.add(round_background_);
  round_background_ = {};
  if (background_.segment_count > kBackgroundSegmentCount) background_.halve();
}

double LossClassifier::get_random_loss_rate() const {
  return std::min(background_.lost_segment_count / (background_.segment_count + kPriorSegmentCount),
                  kMaxRandomLossRate);
}

bool LossClassifier::exceeds_background() const {
  const double expected_count = full_queue_.segment_count * background_.loss_event_count /
                                (background_.segment_count + kPriorSegmentCount);
  return full_queue_.loss_event_count > 1.5 * expected_count + 3 * std::sqrt(expected_count);
}

}  // namespace haul::congestion
