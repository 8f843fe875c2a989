#include "truck/agent/check_in.h"

namespace haul::agent {
namespace {

constexpr Duration kFirstDelay = 3s;
constexpr Duration kInterval = 1h;
// A failed attempt sends a few SYNs and no handshake, so it can be repeated sooner.
constexpr Duration kRetryInterval = 20min;
constexpr Duration kConnectTimeout = 8s;
constexpr Duration kReportTime = 2s;

}  // namespace

CheckIn::CheckIn(TimePoint now, upload::ClientDriver& driver, const upload::ClientConfig& config,
                 std::function<void(upload::Client&)> start_handler)
    : driver_(driver),
      config_(config),
      start_handler_(std::move(start_handler)),
      start_time_(now + kFirstDelay) {}

const upload::Client* CheckIn::update(TimePoint now, const upload::TruckReport& report,
                                      const mptcp::InterfacePolicy& policy) {
  if (!client_) {
    if (now < start_time_ || policy.overrides.empty()) return nullptr;
    upload::ClientConfig config = config_;
    config.idle_timeout.reset();
    client_ = std::make_unique<upload::Client>(driver_, config, nullptr);
    if (start_handler_) start_handler_(*client_);
    client_->set_truck_report(report);
    end_time_ = now + kConnectTimeout;
    has_connected_ = false;
  }
  client_->set_interface_policy(policy);
  const upload::ClientStatus status = client_->get_status();
  if (status.server && !std::exchange(has_connected_, true)) end_time_ = now + kReportTime;
  if (now >= end_time_) {
    // A refused certificate costs a handshake, so it waits for the full interval.
    const bool was_silent = !has_connected_ && status.last_error.empty();
    const double jitter = 1 - driver_.get_random().draw_fraction() / 10;
    start_time_ = now + from_seconds(jitter * to_seconds(was_silent ? kRetryInterval : kInterval));
    client_.reset();
  }
  return status.server ? client_.get() : nullptr;
}

void CheckIn::postpone(TimePoint now) {
  client_.reset();
  start_time_ = now + kInterval;
}

}  // namespace haul::agent
