#include "transport/congestion/adaptive.h"

#include <algorithm>
#include <list>
#include <vector>

#include "transport/congestion/link_controller.h"

namespace haul::congestion {
namespace {

// The measurements of a link without subflows are discarded after this time.
constexpr Duration kLinkLifetime = 90s;

class SubflowController;

struct Link {
  Link(TimePoint now, const PathInfo& path, std::vector<LinkController*>& links)
      : interface_id(path.interface_id),
        controller(now, to_seconds(path.handshake_rtt), std::max(path.mss, 1U), links) {}

  InterfaceId interface_id;
  LinkController controller;
  std::vector<const SubflowController*> subflows;
};

class SubflowController final : public Controller {
 public:
  SubflowController(Link& link, const PathInfo& path) : link_(link), mss_(std::max(path.mss, 1U)) {
    link_.subflows.push_back(this);
  }
  SubflowController(const SubflowController&) = delete;
  SubflowController& operator=(const SubflowController&) = delete;
  ~SubflowController() override { std::erase(link_.subflows, this); }

  void handle_send(TimePoint /*now*/, std::uint32_t size, std::uint64_t bytes_in_flight) override {
    bytes_in_flight_ = static_cast<double>(bytes_in_flight + size);
  }

  void handle_ack(const AckSample& sample) override {
    if (sample.mss > 0) mss_ = sample.mss;
    bytes_in_flight_ = static_cast<double>(sample.bytes_in_flight);
    LinkSample link_sample{
        .now = sample.now,
        .acked_send_time = sample.acked_send_time,
        .lost_send_time = sample.lost_send_time,
        .mss = mss_,
        .acked_bytes = static_cast<double>(sample.acked_bytes),
        .lost_bytes = static_cast<double>(sample.lost_bytes),
        .bytes_in_flight = bytes_in_flight_ + sum_other_subflows().bytes_in_flight,
        .rtt = to_seconds(sample.rtt.value_or(0ns)),
        .is_application_limited = sample.is_application_limited};
    if (sample.delivery_interval > 0ns) {
      delivery_rate_ = static_cast<double>(sample.delivered_bytes - sample.prior_delivered_bytes) /
                       to_seconds(sample.delivery_interval);
      delivery_time_ = sample.now;
      is_application_limited_ = sample.is_application_limited;
      add_delivery_rates(link_sample);
    }
    link_.controller.handle_sample(link_sample);
  }

  void handle_timeout(TimePoint now) override {
    bytes_in_flight_ = 0;
    // While other subflows on the link are acknowledged, the cause is not the link.
    const Duration silence = now - link_.controller.get_model().get_last_sample_time();
    if (to_seconds(silence) > link_.controller.get_model().get_rtt())
      link_.controller.handle_timeout(now);
  }

  void handle_spurious_loss(TimePoint /*now*/) override { link_.controller.handle_spurious_loss(); }

  [[nodiscard]] std::uint64_t get_window() const override {
    const double window = link_.controller.get_window() * compute_share(sum_other_subflows());
    return static_cast<std::uint64_t>(std::max(window, 2 * mss_));
  }

  [[nodiscard]] double get_pacing_rate() const override {
    const Others others = sum_other_subflows();
    return link_.controller.get_pacing_rate(bytes_in_flight_ + others.bytes_in_flight) *
           compute_share(others);
  }

  [[nodiscard]] double get_bandwidth_estimate() const override {
    return link_.controller.get_bandwidth_estimate() * compute_share(sum_other_subflows());
  }

  [[nodiscard]] bool is_link_volatile() const override {
    return link_.controller.get_model().is_volatile();
  }

 private:
  struct Others {
    double bytes_in_flight = 0;
    int active_count = 0;
  };

  [[nodiscard]] Others sum_other_subflows() const {
    Others others;
    for (const SubflowController* subflow : link_.subflows) {
      if (subflow == this || subflow->bytes_in_flight_ == 0) continue;
      others.bytes_in_flight += subflow->bytes_in_flight_;
      ++others.active_count;
    }
    return others;
  }

  // What the other subflows leave of the link's window, and at least an equal part.
  [[nodiscard]] double compute_share(const Others& others) const {
    if (others.active_count == 0) return 1;
    return std::max(1 - others.bytes_in_flight / link_.controller.get_window(),
                    1.0 / (others.active_count + 1));
  }

  void add_delivery_rates(LinkSample& sample) const {
    for (const SubflowController* subflow : link_.subflows) {
      if (subflow->delivery_rate_ == 0) continue;
      // The part of the last round trip that the subflow's latest sample covers.
      const double age = to_seconds(sample.now - subflow->delivery_time_);
      const double weight = 1 - age / link_.controller.get_model().get_rtt();
      if (weight <= 0) continue;
      sample.delivery_rate += weight * subflow->delivery_rate_;
      sample.is_application_limited &= subflow->is_application_limited_;
    }
  }

  Link& link_;
  double mss_;
  double bytes_in_flight_ = 0;
  double delivery_rate_ = 0;
  TimePoint delivery_time_;
  bool is_application_limited_ = false;
};

class AdaptiveGroup final : public Group {
 public:
  std::unique_ptr<Controller> create_controller(TimePoint now, const PathInfo& path) override {
    links_.remove_if([now](const Link& link) {
      return link.subflows.empty() &&
             now - link.controller.get_model().get_last_sample_time() > kLinkLifetime;
    });
    auto link = std::ranges::find(links_, path.interface_id, &Link::interface_id);
    if (link == links_.end()) link = links_.emplace(links_.end(), now, path, controllers_);
    link->controller.add_handshake_rtt(to_seconds(path.handshake_rtt));
    return std::make_unique<SubflowController>(*link, path);
  }

 private:
  std::vector<LinkController*> controllers_;
  std::list<Link> links_;
};

}  // namespace

std::shared_ptr<Group> create_adaptive_group() { return std::make_shared<AdaptiveGroup>(); }

}  // namespace haul::congestion
