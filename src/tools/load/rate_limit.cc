#include "tools/load/rate_limit.h"

#include <algorithm>

namespace haul::load {
namespace {

class LimitedController final : public congestion::Controller {
 public:
  LimitedController(std::unique_ptr<Controller> controller, double max_rate)
      : controller_(std::move(controller)), max_rate_(max_rate) {}

  void handle_send(TimePoint now, std::uint32_t size, std::uint64_t bytes_in_flight) override {
    controller_->handle_send(now, size, bytes_in_flight);
  }
  void handle_ack(const congestion::AckSample& sample) override { controller_->handle_ack(sample); }
  void handle_timeout(TimePoint now) override { controller_->handle_timeout(now); }
  void handle_spurious_loss(TimePoint now) override { controller_->handle_spurious_loss(now); }

  [[nodiscard]] std::uint64_t get_window() const override { return controller_->get_window(); }
  [[nodiscard]] double get_pacing_rate() const override {
    return std::min(controller_->get_pacing_rate(), max_rate_);
  }
  [[nodiscard]] double get_bandwidth_estimate() const override {
    return std::min(controller_->get_bandwidth_estimate(), max_rate_);
  }

 private:
  std::unique_ptr<Controller> controller_;
  double max_rate_;
};

class LimitedGroup final : public congestion::Group {
 public:
  LimitedGroup(std::shared_ptr<Group> group, double max_rate)
      : group_(std::move(group)), max_rate_(max_rate) {}

  std::unique_ptr<congestion::Controller> create_controller(
      TimePoint now, const congestion::PathInfo& path) override {
    return std::make_unique<LimitedController>(group_->create_controller(now, path), max_rate_);
  }

 private:
  std::shared_ptr<Group> group_;
  double max_rate_;
};

}  // namespace

std::shared_ptr<congestion::Group> limit_subflow_rate(std::shared_ptr<congestion::Group> group,
                                                      double bytes_per_second) {
  return std::make_shared<LimitedGroup>(std::move(group), bytes_per_second);
}

}  // namespace haul::load
