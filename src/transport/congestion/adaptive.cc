#include "transport/congestion/adaptive.h"

#include <algorithm>
#include <cmath>
#include <list>
#include <vector>

#include "base/error.h"
#include "transport/congestion/link_controller.h"

namespace haul::congestion {
namespace {

// The measurements of a link without subflows are discarded after this time.
constexpr Duration kLinkLifetime = 90s;

// The sender asks for these several times per segment.
struct LinkLimits {
  double window = 0;
  double pacing_rate = 0;
  double bandwidth_estimate = 0;
  double max_ack_size = 0;
  double max_burst_size = 0;
};

struct Link {
  Link(TimePoint now, const PathInfo& path, std::vector<LinkController*>& links,
       std::uint64_t& group_change_count)
      : controller(now, path, links), change_count(group_change_count) {}

  LinkController& modify_controller() {
    ++change_count;
    return controller;
  }
  const LinkLimits& get_limits() {
    if (std::exchange(limits_change_count, change_count) != change_count) {
      limits = {controller.get_window(), controller.get_pacing_rate(),
                controller.get_bandwidth_estimate(), controller.get_max_ack_size(),
                controller.get_max_burst_size()};
    }
    return limits;
  }

  LinkController controller;
  std::uint64_t& change_count;  // Of all controllers of the group, which modify each other.
  std::uint64_t limits_change_count = 0;
  LinkLimits limits;
  double bytes_in_flight = 0;
  int subflow_count = 0;
  int active_subflow_count = 0;  // Those with bytes in flight.
};

class SubflowController final : public Controller {
 public:
  explicit SubflowController(Link& link) : link_(link) { ++link_.subflow_count; }
  SubflowController(const SubflowController&) = delete;
  SubflowController& operator=(const SubflowController&) = delete;
  ~SubflowController() override {
    set_bytes_in_flight(0);
    --link_.subflow_count;
  }

  void handle_send(TimePoint /*now*/, std::uint32_t size, std::uint64_t bytes_in_flight) override {
    set_bytes_in_flight(bytes_in_flight + size);
  }
  void handle_ack(const AckSample& sample) override {
    set_bytes_in_flight(sample.bytes_in_flight);
    link_.modify_controller().handle_ack(sample);
  }
  void handle_timeout(TimePoint now) override {
    set_bytes_in_flight(0);
    link_.modify_controller().handle_timeout(now);
  }
  void handle_spurious_loss(TimePoint /*now*/) override {
    link_.modify_controller().handle_spurious_loss();
  }

  [[nodiscard]] std::uint64_t get_window() const override {
    // A window of 1 lets an idle subflow send the segment whose ACK ends the pause.
    if (link_.controller.is_paused()) return 1;
    return static_cast<std::uint64_t>(std::ceil(link_.get_limits().window * compute_share()));
  }
  [[nodiscard]] std::uint64_t get_max_ack_size() const override {
    return static_cast<std::uint64_t>(
        std::min(link_.get_limits().max_ack_size, static_cast<double>(get_window()) / 2));
  }
  [[nodiscard]] double get_max_burst_size() const override {
    return link_.get_limits().max_burst_size;
  }
  [[nodiscard]] std::uint64_t get_outage_allowance() const override {
    return static_cast<std::uint64_t>(link_.controller.get_outage_allowance() * compute_share());
  }
  [[nodiscard]] Duration get_segment_time() const override {
    return link_.controller.get_segment_time();
  }
  [[nodiscard]] bool has_competitors() const override { return link_.controller.has_competitors(); }
  // On a fast link, what the other subflows leave of its rate, and at least an equal part. Shares
  // of the window would exceed that rate in total whenever pacing leaves some of the window unused.
  [[nodiscard]] double get_pacing_rate() const override {
    const double rate = link_.get_limits().pacing_rate;
    if (!link_.controller.is_fast()) return rate * compute_share();
    const double other_rate =
        (link_.bytes_in_flight - bytes_in_flight_) / link_.controller.get_rtt();
    return std::max(rate - other_rate, rate / (count_other_active_subflows() + 1));
  }
  [[nodiscard]] double get_bandwidth_estimate() const override {
    return link_.get_limits().bandwidth_estimate * compute_share();
  }

 private:
  void set_bytes_in_flight(std::uint64_t byte_count) {
    const auto size = static_cast<double>(byte_count);
    link_.active_subflow_count += (size > 0 ? 1 : 0) - (bytes_in_flight_ > 0 ? 1 : 0);
    link_.bytes_in_flight += size - std::exchange(bytes_in_flight_, size);
    HAUL_CHECK(link_.active_subflow_count >= 0 && link_.bytes_in_flight >= 0);
  }

  [[nodiscard]] int count_other_active_subflows() const {
    return link_.active_subflow_count - (bytes_in_flight_ > 0 ? 1 : 0);
  }

  // What the other subflows leave of the link's window, and at least an equal part.
  [[nodiscard]] double compute_share() const {
    const int other_count = count_other_active_subflows();
    if (other_count == 0) return 1;
    return std::max(1 - (link_.bytes_in_flight - bytes_in_flight_) / link_.get_limits().window,
                    1.0 / (other_count + 1));
  }

  Link& link_;
  double bytes_in_flight_ = 0;
};

class AdaptiveGroup final : public Group {
 public:
  std::unique_ptr<Controller> create_controller(TimePoint now, const PathInfo& path) override {
    links_.remove_if([now](const Link& link) {
      return link.subflow_count == 0 && now - link.controller.get_ack_time() > kLinkLifetime;
    });
    auto link = std::ranges::find(links_, path.interface_id, [](const Link& candidate) {
      return candidate.controller.get_interface_id();
    });
    if (link == links_.end())
      link = links_.emplace(links_.end(), now, path, controllers_, change_count_);
    ++change_count_;
    return std::make_unique<SubflowController>(*link);
  }

 private:
  std::vector<LinkController*> controllers_;
  std::uint64_t change_count_ = 0;
  std::list<Link> links_;
};

}  // namespace

std::shared_ptr<Group> create_adaptive_group() { return std::make_shared<AdaptiveGroup>(); }

}  // namespace haul::congestion
