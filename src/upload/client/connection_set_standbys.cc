// The part of ConnectionSet that keeps standby connections and moves to a better one.
#include "upload/client/connection_set.h"
#include "upload/client/standby_policy.h"

namespace haul::upload {
namespace {

constexpr ExponentialBackoff kMultipathBackoff{.first_delay = 30s, .max_delay = 8min};
constexpr Duration kFailoverStandbyInterval = 1s;

}  // namespace

void ConnectionSet::maintain_standbys(TimePoint now, bool is_busy) {
  const bool is_takeover_unproven =
      is_busy && active_->sender.get_delivery_tracker().get_delivery_time() <= promotion_time_;
  for (const auto& connection : connections_) {
    if (connection->role != ConnectionRole::kStandby || connection->is_closed) continue;
    if (is_takeover_unproven &&
        connection->sender.get_delivery_tracker().has_unconfirmed_payload() &&
        connection->session.get_server() == active_->session.get_server()) {
      continue;
    }
    connection->is_closed = !config_.keeps_standby_connections ||
                            is_standby_obsolete(now, connections_, *active_, *connection);
    if (!connection->is_closed || !connection->is_multipath() || !active_->is_multipath()) continue;
    // The standby shows that an interface no longer strips options.
    for (const mptcp::PathStatus& path : active_->session.get_status().paths) {
      if (path.state != mptcp::PathState::kStripsOptions ||
          connection->get_path_state(path.interface_id) != mptcp::PathState::kActive)
        continue;
      next_standby_time_ = now + kStandbyRetryDelay;
      active_->session.get_stream().replace_subflow(path.interface_id);
    }
  }
  if (!is_busy || now < next_standby_time_) return;

  const SocketAddress server = active_->session.get_server();
  const std::vector<InterfaceId> interfaces = list_enabled_interfaces(server);
  std::vector<InterfaceId> uncovered = find_uncovered_interfaces(connections_, interfaces);
  if (config_.keeps_standby_connections && !uncovered.empty()) {
    open_connection(now, server, ConnectionRole::kStandby, std::move(uncovered));
  } else if (!interfaces.empty()) {
    retry_multipath(now, interfaces);
  }
}

std::vector<InterfaceId> ConnectionSet::list_enabled_interfaces(const SocketAddress& server) const {
  std::vector<InterfaceId> interfaces;
  for (const NetworkInterface& interface : driver_.get_endpoint().get_interfaces()) {
    if (interface.address.is_v4() == server.ip.is_v4() &&
        get_interface_use(policy_, interface.id) != mptcp::InterfaceUse::kDisabled) {
      interfaces.push_back(interface.id);
    }
  }
  return interfaces;
}

// Whether a long path can join is known only after two of its round trips, so its standby starts
// with the SYN that lost the race. The standby is closed if the join succeeds.
void ConnectionSet::continue_spare_handshakes(TimePoint now) {
  if (!config_.keeps_standby_connections) return;
  // open_connection() appends to `connections_`.
  for (std::size_t index = 0, count = connections_.size(); index < count; ++index) {
    const ClientSession& session = connections_[index]->session;
    for (const mptcp::PathStatus& path : session.get_status().paths) {
      if (!path.has_spare_handshake || has_working_subflow(connections_, path.interface_id))
        continue;
      open_connection(now, session.get_server(), ConnectionRole::kStandby, {{path.interface_id}},
                      &session.get_stream());
    }
  }
}

// A standby on interfaces that have joined the active connection could only compete with it.
void ConnectionSet::close_superseded_handshakes() {
  if (active_ == nullptr || !active_->is_multipath()) return;
  const auto has_joined = [this](InterfaceId id) {
    return active_->get_path_state(id) == mptcp::PathState::kActive;
  };
  for (const auto& connection : connections_) {
    connection->is_closed |= connection.get() != active_ && connection->handshake_interfaces &&
                             connection->session.get_server() == active_->session.get_server() &&
                             std::ranges::all_of(*connection->handshake_interfaces, has_joined);
  }
}

// A new connection that races on every interface may settle on the failing one again, so an
// interface that cannot join the active connection gets a connection of its own.
void ConnectionSet::open_failover_standby(TimePoint now) {
  if (!config_.keeps_standby_connections || active_ == nullptr || !active_->has_answered ||
      now < next_failover_standby_time_ || get_path_health(now) == Health::kWorking) {
    return;
  }
  const SocketAddress server = active_->session.get_server();
  std::vector<InterfaceId> interfaces = list_enabled_interfaces(server);
  std::erase_if(interfaces, [this](InterfaceId id) {
    return covers_interface(*active_, id) || has_working_subflow(connections_, id) ||
           has_connecting_standby(connections_, id);
  });
  if (interfaces.empty()) return;
  next_failover_standby_time_ = now + kFailoverStandbyInterval;
  open_connection(now, server, ConnectionRole::kStandby, std::move(interfaces));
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
    if (may_compare(*standby) &&
        RateProbe::is_worthwhile(now, *active_, *standby, queue_.get_unsent_bytes())) {
      return start_probe(now, *standby);
    }
  }
}

bool ConnectionSet::may_compare(const Connection& other) const {
  return !probe_ && config_.selects_faster_connection && has_preferred_path(other, policy_) &&
         other.session.get_server() == active_->session.get_server() &&
         !(other.is_multipath() && active_->is_multipath()) &&
         !has_common_interface(other, *active_);
}

void ConnectionSet::start_probe(TimePoint now, Connection& duplicate) {
  duplicate.role = ConnectionRole::kDuplicate;
  probe_.emplace(now, *active_, duplicate);
}

}  // namespace haul::upload
