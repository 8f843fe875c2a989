#include "transport/congestion/linked_increase.h"

#include <algorithm>
#include <cmath>
#include <utility>
#include <vector>

#include "transport/congestion/window_controller.h"

namespace haul::congestion {
namespace {

class LinkedController;

class LinkedGroup final : public Group {
 public:
  explicit LinkedGroup(IncreaseRule increase_rule) : rule(increase_rule) {}
  std::unique_ptr<Controller> create_controller(TimePoint now, const PathInfo& path) override;

  IncreaseRule rule;
  std::vector<const LinkedController*> members;
};

// Sums and maxima over the subflows that take part in coupling; x is window / RTT.
struct GroupTotals {
  double rate_sum = 0;          // sum(x)
  double max_rate = 0;          // max(x)
  double max_rate_per_rtt = 0;  // max(x / RTT)
  double max_window = 0;
  double max_quality = 0;
  int subflow_count = 0;
};

class LinkedController final : public WindowController {
 public:
  LinkedController(LinkedGroup& group, const PathInfo& path)
      : WindowController(path), group_(group) {
    group_.members.push_back(this);
  }
  LinkedController(const LinkedController&) = delete;
  LinkedController& operator=(const LinkedController&) = delete;
  ~LinkedController() override { std::erase(group_.members, this); }

  void handle_ack(const AckSample& sample) override {
    bytes_since_loss_ += static_cast<float>(sample.acked_bytes);
    last_ack_time_ = sample.now;
    WindowController::handle_ack(sample);
  }

 private:
  double compute_increase(TimePoint /*now*/, double acked_segment_count) override {
    return acked_segment_count * compute_increase_per_segment();
  }

  double start_loss_episode() override {
    bytes_between_losses_ = std::exchange(bytes_since_loss_, 0);
    const double factor =
        group_.rule == IncreaseRule::kBalia ? std::min(compute_balia_alpha(sum_group()), 1.5) : 1;
    return get_segment_window() * (1 - factor / 2);
  }

  [[nodiscard]] double compute_increase_per_segment() const {
    const double reno_increase = 1 / get_segment_window();
    if (group_.rule == IncreaseRule::kReno) return reno_increase;
    const GroupTotals totals = sum_group();
    const double squared_sum = totals.rate_sum * totals.rate_sum;
    if (group_.rule == IncreaseRule::kLia) {
      return std::min(totals.max_rate_per_rtt / squared_sum, reno_increase);
    }
    const double coupled_increase = get_rate() / get_rtt_seconds() / squared_sum;
    if (group_.rule == IncreaseRule::kOlia) {
      return coupled_increase + compute_olia_alpha(totals) * reno_increase;
    }
    const double alpha = compute_balia_alpha(totals);
    return coupled_increase * (1 + alpha) / 2 * (4 + alpha) / 5;
  }

  // Moves window from the subflows with the largest window to the best subflows among the others.
  [[nodiscard]] double compute_olia_alpha(const GroupTotals& totals) const {
    const auto is_largest = [&](const LinkedController* member) {
      return is_coupled_with(*member) && member->get_coupled_window() == totals.max_window;
    };
    const auto is_collected = [&](const LinkedController* member) {
      return is_coupled_with(*member) && member->get_quality() == totals.max_quality &&
             !is_largest(member);
    };
    const auto collected_count = std::ranges::count_if(group_.members, is_collected);
    if (collected_count == 0) return 0;
    const double share = 1.0 / totals.subflow_count;
    if (is_collected(this)) return share / static_cast<double>(collected_count);
    if (!is_largest(this)) return 0;
    return -share / static_cast<double>(std::ranges::count_if(group_.members, is_largest));
  }

  [[nodiscard]] double compute_balia_alpha(const GroupTotals& totals) const {
    return totals.max_rate / get_rate();
  }

  [[nodiscard]] GroupTotals sum_group() const {
    GroupTotals totals;
    for (const LinkedController* member : group_.members) {
      if (!is_coupled_with(*member)) continue;
      const double rate = member->get_rate();
      totals.rate_sum += rate;
      totals.max_rate = std::max(totals.max_rate, rate);
      totals.max_rate_per_rtt = std::max(totals.max_rate_per_rtt, rate / member->get_rtt_seconds());
      totals.max_window = std::max(totals.max_window, member->get_coupled_window());
      totals.max_quality = std::max(totals.max_quality, member->get_quality());
      ++totals.subflow_count;
    }
    return totals;
  }

  // Failed and idle subflows are excluded.
  [[nodiscard]] bool is_coupled_with(const LinkedController& member) const {
    if (&member == this) return true;
    const Duration idle_timeout = from_seconds(4 * member.get_rtt_seconds());
    return !member.is_timed_out() && member.last_ack_time_ + idle_timeout >= last_ack_time_;
  }

  [[nodiscard]] double get_coupled_window() const {
    return std::max(std::floor(get_used_window()), 1.0);
  }
  [[nodiscard]] double get_rate() const { return get_coupled_window() / get_rtt_seconds(); }
  // OLIA's l / RTT^2, proportional to the square of the rate that Reno would reach on this path.
  [[nodiscard]] double get_quality() const {
    return std::max(bytes_since_loss_, bytes_between_losses_) /
           (get_rtt_seconds() * get_rtt_seconds());
  }

  LinkedGroup& group_;
  TimePoint last_ack_time_ = TimePoint::min();
  float bytes_since_loss_ = 0;
  float bytes_between_losses_ = 0;
};

std::unique_ptr<Controller> LinkedGroup::create_controller(TimePoint /*now*/,
                                                           const PathInfo& path) {
  return std::make_unique<LinkedController>(*this, path);
}

}  // namespace

std::shared_ptr<Group> create_linked_increase_group(IncreaseRule rule) {
  return std::make_shared<LinkedGroup>(rule);
}

}  // namespace haul::congestion
