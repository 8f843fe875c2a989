// The part of ConnectionSet that keeps standby connections and moves to a better one.
#include "upload/connection_set.h"
#include "upload/standby_policy.h"

namespace haul::upload {
namespace {

constexpr ExponentialBackoff kMultipathBackoff{.first_delay = 30s, .max_delay = 8min};

}  // namespace

void ConnectionSet::maintain_standbys(TimePoint now, bool is_busy) {
  for (const auto& connection : connections_) {
    if (connection->role != ConnectionRole::kStandby || connection->is_closed) continue;
    connection->is_closed = !config_.keeps_standby_connections ||
                            is_standby_obsolete(now, connections_, *active_, *connection);
    if (!connection->is_closed || !connection->is_multipath() || !active_->is_multipath()) continue;
    // The standby shows that an interface no longer strips options.
    next_standby_time_ = now + kStandbyRetryDelay;
    for (const mptcp::PathStatus& path : active_->session.get_status().paths) {
      if (path.state != mptcp::PathState::kStripsOptions) continue;
      active_->session.get_stream().replace_subflow(path.interface_id);
    }
  }
  if (!is_busy || now < next_standby_time_) return;

  const SocketAddress server = active_->session.get_server();
  std::vector<InterfaceId> interfaces;
  for (const NetworkInterface& interface : driver_.get_endpoint().get_interfaces()) {
    if (interface.address.is_v4() == server.ip.is_v4() &&
        get_interface_use(policy_, interface.id) != mptcp::InterfaceUse::kDisabled) {
      interfaces.push_back(interface.id);
    }
  }
  std::vector<InterfaceId> uncovered = find_uncovered_interfaces(connections_, interfaces);
  if (config_.keeps_standby_connections && !uncovered.empty()) {
    open_connection(now, server, ConnectionRole::kStandby, std::move(uncovered));
  } else if (!interfaces.empty()) {
    retry_multipath(now, interfaces);
  }
}

// A plain TCP connection never learns that its path would now pass the options.
void ConnectionSet::retry_multipath(TimePoint now, const std::vector<InterfaceId>& interfaces) {
  if (!config_.keeps_standby_connections) return;
  if (std::ranges::any_of(connections_, [](const auto& connection) {
        return connection->has_answered && connection->is_multipath();
      })) {
    next_multipath_time_ = kNever;
    multipath_attempt_count_ = 0;
    return;
  }
  if (next_multipath_time_ != kNever) {
    if (now < next_multipath_time_) return;
    open_connection(now, active_->session.get_server(), ConnectionRole::kStandby,
                    {{interfaces[multipath_attempt_count_++ % interfaces.size()]}});
  }
  const std::size_t round_count = multipath_attempt_count_ / interfaces.size();
  next_multipath_time_ = now + kMultipathBackoff.get_delay(round_count);
}

void ConnectionSet::select_best_connection(TimePoint now, bool is_busy) {
  if (!is_busy) return stop_probe();
  if (probe_) {
    const std::optional<bool> is_faster = probe_->evaluate(now);
    if (!is_faster) return;
    return *is_faster ? promote_connection(now, probe_->get_duplicate()) : stop_probe();
  }
  if (count_connections(ConnectionRole::kSuccessor) > 0) return;
  for (const auto& standby : connections_) {
    if (standby->role != ConnectionRole::kStandby || standby->is_closed || !standby->has_answered) {
      continue;
    }
    if (queue_.get_unsent_bytes() > 0 && is_standby_superior(*active_, *standby, policy_)) {
      standby->role = ConnectionRole::kSuccessor;
      return;
    }
    if (config_.selects_faster_connection && has_preferred_path(*standby, policy_) &&
        RateProbe::is_worthwhile(now, *active_, *standby, queue_.get_unsent_bytes())) {
      standby->role = ConnectionRole::kDuplicate;
      probe_.emplace(now, *active_, *standby);
      return;
    }
  }
}

}  // namespace haul::upload
