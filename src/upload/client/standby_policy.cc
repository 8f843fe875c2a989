#include "upload/client/standby_policy.h"

namespace haul::upload {
namespace {

using mptcp::PathState;

constexpr Duration kStandbyHandshakeTimeout = 10s;

// The working path of a plain TCP connection.
std::optional<InterfaceId> find_fallback_interface(const Connection& connection) {
  if (connection.is_multipath()) return std::nullopt;
  const auto& paths = connection.session.get_status().paths;
  const auto path = std::ranges::find(paths, PathState::kActive, &mptcp::PathStatus::state);
  if (path == paths.end()) return std::nullopt;
  return path->interface_id;
}

}  // namespace

bool covers_interface(const Connection& connection, InterfaceId id) {
  if (connection.is_closed) return false;
  if (connection.is_connecting() && connection.handshake_interfaces) {
    return std::ranges::count(*connection.handshake_interfaces, id) > 0;
  }
  const PathState state = connection.get_path_state(id);
  if (connection.is_multipath()) return state != PathState::kStripsOptions;
  return connection.is_connecting() || state == PathState::kActive || state == PathState::kSilent;
}

bool has_working_subflow(const Connections& connections, InterfaceId id) {
  return std::ranges::any_of(connections, [id](const auto& connection) {
    return !connection->is_closed && connection->get_path_state(id) == PathState::kActive;
  });
}

bool has_connecting_standby(const Connections& connections, InterfaceId id) {
  return std::ranges::any_of(connections, [id](const auto& connection) {
    return connection->handshake_interfaces && connection->is_connecting() &&
           covers_interface(*connection, id);
  });
}

bool has_common_interface(const Connection& first, const Connection& second) {
  return std::ranges::any_of(first.session.get_status().paths, [&](const mptcp::PathStatus& path) {
    return path.state == PathState::kActive &&
           second.get_path_state(path.interface_id) == PathState::kActive;
  });
}

std::vector<InterfaceId> find_uncovered_interfaces(const Connections& connections,
                                                   const std::vector<InterfaceId>& interfaces) {
  std::vector<InterfaceId> uncovered = interfaces;
  std::erase_if(uncovered, [&](InterfaceId id) {
    return std::ranges::any_of(connections,
                               [id](const auto& other) { return covers_interface(*other, id); });
  });
  return uncovered;
}

bool is_standby_obsolete(TimePoint now, const Connections& connections, const Connection& active,
                         const Connection& standby) {
  if (standby.session.get_server() != active.session.get_server()) return true;
  if (!standby.session.is_authenticated()) {
    return now - standby.start_time >= kStandbyHandshakeTimeout;
  }
  const std::optional<InterfaceId> interface = find_fallback_interface(standby);
  if (!standby.is_multipath() && !interface) return true;
  return std::ranges::any_of(connections, [&](const auto& other) {
    if (other.get() == &standby || other->is_closed || !other->session.is_authenticated()) {
      return false;
    }
    return interface ? other->get_path_state(*interface) == PathState::kActive
                     : other->is_multipath();
  });
}

bool has_preferred_path(const Connection& connection, const mptcp::InterfacePolicy& policy) {
  return std::ranges::any_of(
      connection.session.get_status().paths, [&](const mptcp::PathStatus& path) {
        return (path.state == PathState::kActive || path.state == PathState::kSilent) &&
               get_interface_use(policy, path.interface_id) == mptcp::InterfaceUse::kActive;
      });
}

bool is_standby_superior(const Connection& active, const Connection& standby,
                         const mptcp::InterfacePolicy& policy) {
  if (!standby.session.is_authenticated()) return false;
  const std::optional<InterfaceId> interface = find_fallback_interface(active);
  if (interface && standby.is_multipath() &&
      standby.get_path_state(*interface) == PathState::kActive) {
    return true;
  }
  return has_preferred_path(standby, policy) && !has_preferred_path(active, policy);
}

}  // namespace haul::upload
