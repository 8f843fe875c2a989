#include "truck/agent/lane_suspension.h"

#include "truck/agent/backoff.h"

namespace haul::agent {
namespace {

constexpr Duration kProbeSynInterval = 2s;
constexpr Duration kProbeTimePerServer = 6s;

}  // namespace

Suspension LaneSuspension::begin(TimePoint now, const Error& error, bool is_unreachable) {
  const bool is_repeated = count_ > 0 && is_unreachable_ == is_unreachable;
  const Duration delay = draw_backoff(++count_, driver_.get_random());
  error_ = error;
  is_unreachable_ = is_unreachable;
  end_time_ = now + delay;
  next_probe_time_ = now;
  return {error, delay, is_unreachable, is_repeated};
}

void LaneSuspension::end() {
  error_.reset();
  stop_probe();
}

bool LaneSuspension::can_end(TimePoint now) const {
  const bool is_answered = probe_ && probe_->get_state() == mptcp::StreamState::kEstablished;
  return is_answered || (now >= end_time_ && !policy_.overrides.empty());
}

void LaneSuspension::probe_servers(TimePoint now) {
  if (!is_unreachable_ || now < next_probe_time_) return;
  probe_ = driver_.get_endpoint().connect(
      now, {.server = servers_[probe_count_++ % servers_.size()], .interface_policy = policy_});
  probe_->set_probe_interval(kProbeSynInterval);
  probe_->set_observer(&observer_);
  next_probe_time_ = now + kProbeTimePerServer;
}

void LaneSuspension::handle_policy_change() {
  if (probe_) probe_->set_interface_policy(policy_);
}

}  // namespace haul::agent
