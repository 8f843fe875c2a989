#include "transport/congestion/model_based.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <map>
#include <utility>

#include "transport/congestion/ack_aggregation.h"
#include "transport/congestion/delay_signature.h"
#include "transport/congestion/path_model.h"
#include "transport/congestion/windowed_filter.h"

namespace haul::congestion {
namespace {

constexpr double kInitialSegmentCount = 32;
constexpr double kMinSegmentCount = 4;
constexpr double kStartupGain = 2.5;
constexpr double kProbeFraction = 0.25;
constexpr int kCycleRoundCount = 6;
constexpr double kMaxQueueFraction = 1;  // Of the minimum RTT.
constexpr double kMaxAggregationSeconds = 0.05;
constexpr double kDecreaseFactor = 0.7;
constexpr double kFullQueueFraction = 0.6;
constexpr Duration kMinRttLifetime = 10s;

// Sizes are in bytes, rates in bytes per second and RTTs in seconds.
class Link {
 public:
  Link(TimePoint now, const PathInfo& path)
      : mss_(std::max(path.mss, 1U)),
        model_(now, path.handshake_rtt),
        min_rtt_(model_.get_rtt()),
        min_rtt_time_(now) {
    rate_.reset(kInitialSegmentCount * mss_ / min_rtt_ / kStartupGain);
  }

  void handle_ack(const AckSample& sample, const std::map<InterfaceId, Link>& links) {
    const auto round = model_.handle_ack(sample, 0);
    rate_.add_sample(model_.get_rate());
    excess_.add_sample(aggregation_.measure_excess(
        sample.now, static_cast<double>(sample.acked_bytes), rate_.get_max()));
    if (sample.rtt) {
      signature_.add_sample(sample.acked_send_time, model_.get_latest_rtt());
      if (model_.get_latest_rtt() <= min_rtt_) min_rtt_time_ = sample.now;
      min_rtt_ = std::min(min_rtt_, model_.get_latest_rtt());
    }
    if (!round) return;
    link_count_ = 1 + static_cast<double>(std::ranges::count_if(links, [this](const auto& entry) {
                    const auto comparison = signature_.compare(entry.second.signature_);
                    return &entry.second != this && comparison && comparison->shares_queue;
                  }));
    update_limit(*round);
    update_gain(sample.now, *round);
    rate_.advance_slot();
    excess_.advance_slot();
  }

  [[nodiscard]] double get_window() const {
    const double rate = rate_.get_max();
    const double gain = gain_ < 1 ? gain_ : std::max(gain_, 1 + kMaxQueueFraction / link_count_);
    const double window =
        gain * rate * min_rtt_ + std::min(excess_.get_max(), rate * kMaxAggregationSeconds);
    return std::max(std::min(window, limit_), kMinSegmentCount * mss_);
  }
  [[nodiscard]] double get_rate() const { return std::max(rate_.get_max(), mss_); }
  [[nodiscard]] double get_pacing_rate() const { return gain_ * get_rate(); }

  int active_subflow_count = 0;

 private:
  // Loss at a full queue bounds the flight. The bound grows like Reno's window, and doubles its
  // step in each round without a queue.
  void update_limit(const Round& round) {
    const double full_rtt = std::lerp(min_rtt_, model_.get_full_rtt(), kFullQueueFraction);
    const bool is_full = round.loss_count > 0 && round.get_mean_loss_rtt() > full_rtt;
    if (std::exchange(has_decreased_, false)) return;
    if (round.is_overflow() || is_full) {
      limit_ = std::max(kDecreaseFactor * (round.acked_bytes + round.lost_bytes),
                        round.is_overflow() ? round.acked_bytes : 0);
      limit_step_ = 0;
      has_decreased_ = true;
      return;
    }
    const bool is_empty = round.get_mean_rtt() < (1 + kProbeFraction / 2) * min_rtt_;
    limit_step_ = std::clamp(is_empty ? 2 * limit_step_ : 0, mss_ / link_count_ / 2, get_window());
    limit_ += limit_step_;
  }

  // A probe continues while the rate follows it.
  void update_gain(TimePoint now, const Round& round) {
    const double rate = rate_.get_max();
    const bool has_grown = rate > (1 + kProbeFraction / 2) * std::exchange(prior_rate_, rate);
    phase_ = has_grown && !round.is_overflow() ? 0 : (phase_ + 1) % kCycleRoundCount;
    is_starting_ = is_starting_ && phase_ < 2 && !round.is_overflow();
    const double probe = (has_grown ? 2 : 1) * kProbeFraction / link_count_;
    gain_ = is_starting_ ? kStartupGain : phase_ == 0 ? 1 + probe : phase_ == 1 ? 1 - probe : 1;
    if (now - min_rtt_time_ < kMinRttLifetime) return;
    gain_ = 0.5;
    if (++drain_round_count_ <= 2) return;
    min_rtt_ = model_.get_latest_rtt();
    min_rtt_time_ = now;
    drain_round_count_ = 0;
    gain_ = 1;
  }

  double mss_;
  PathModel model_;
  DelaySignature signature_;
  AckAggregation aggregation_;
  WindowedMax<kCycleRoundCount + 2> rate_;
  WindowedMax<kCycleRoundCount + 2> excess_;
  double min_rtt_;
  TimePoint min_rtt_time_;
  double prior_rate_ = 0;
  double gain_ = kStartupGain;
  double limit_ = std::numeric_limits<double>::infinity();
  double limit_step_ = 0;
  double link_count_ = 1;  // In this link's queue.
  int phase_ = 0;
  int drain_round_count_ = 0;
  bool is_starting_ = true;
  bool has_decreased_ = false;
};

class ModelBasedController final : public Controller {
 public:
  ModelBasedController(Link& link, const std::map<InterfaceId, Link>& links)
      : link_(link), links_(links) {}
  ModelBasedController(const ModelBasedController&) = delete;
  ModelBasedController& operator=(const ModelBasedController&) = delete;
  ~ModelBasedController() override { set_active(false); }

  void handle_send(TimePoint /*now*/, std::uint32_t /*size*/, std::uint64_t /*flight*/) override {
    set_active(true);
  }
  void handle_ack(const AckSample& sample) override {
    set_active(sample.bytes_in_flight > 0);
    link_.handle_ack(sample, links_);
  }
  void handle_timeout(TimePoint /*now*/) override { set_active(false); }
  void handle_spurious_loss(TimePoint /*now*/) override {}

  [[nodiscard]] std::uint64_t get_window() const override {
    return static_cast<std::uint64_t>(link_.get_window() * compute_share());
  }
  [[nodiscard]] double get_pacing_rate() const override {
    return link_.get_pacing_rate() * compute_share();
  }
  [[nodiscard]] double get_bandwidth_estimate() const override {
    return link_.get_rate() * compute_share();
  }

 private:
  void set_active(bool is_active) {
    link_.active_subflow_count +=
        (is_active ? 1 : 0) - (std::exchange(is_active_, is_active) ? 1 : 0);
  }
  [[nodiscard]] double compute_share() const {
    return 1.0 / (link_.active_subflow_count + (is_active_ ? 0 : 1));
  }

  Link& link_;
  const std::map<InterfaceId, Link>& links_;
  bool is_active_ = false;
};

class ModelBasedGroup final : public Group {
 public:
  std::unique_ptr<Controller> create_controller(TimePoint now, const PathInfo& path) override {
    Link& link = links_.try_emplace(path.interface_id, now, path).first->second;
    return std::make_unique<ModelBasedController>(link, links_);
  }

 private:
  std::map<InterfaceId, Link> links_;
};

}  // namespace

std::shared_ptr<Group> create_model_based_group() { return std::make_shared<ModelBasedGroup>(); }

}  // namespace haul::congestion
