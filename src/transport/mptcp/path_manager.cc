#include "transport/mptcp/path_manager.h"

#include <algorithm>

#include "transport/mptcp/connection.h"
#include "transport/mptcp/subflow_status.h"

namespace haul::mptcp {
namespace {

// A subflow that lasts this long ends a series of failures.
constexpr Duration kStableLifetime = 10s;

}  // namespace

PathManager::PathManager(TimePoint now, Context& context, Connection& connection,
                         ConnectOptions options)
    : context_(context),
      connection_(connection),
      policy_(std::move(options.interface_policy)),
      paths_(now, context, connection, options.server),
      race_(now, context, connection, paths_, options),
      joiner_(context, connection, paths_),
      last_turn_time_(now) {}

TimePoint PathManager::manage_paths(TimePoint now) {
  last_turn_time_ = now;
  if (!std::exchange(are_paths_current_, true)) update_paths();
  TimePoint deadline = paths_.enable_nat64(now);
  deadline = std::min(deadline, race_.run_handshakes(now));
  const bool can_join = connection_.get_state() == StreamState::kEstablished &&
                        !connection_.get_fallback().has_fallen_back();
  return can_join ? std::min(deadline, joiner_.run_handshakes(now)) : deadline;
}

void PathManager::handle_handshake_reply(TimePoint now, const Route& route,
                                         const wire::Segment& segment) {
  last_turn_time_ = now;
  race_.handle_reply(now, route, segment);
  joiner_.handle_reply(now, route, segment);
}

void PathManager::cancel_joins() {
  for (const Path& path : paths_.get_paths()) joiner_.cancel_handshake(path);
}

void PathManager::cancel_attempts() {
  cancel_joins();
  for (const Path& path : paths_.get_paths()) race_.cancel_handshakes(path);
}

void PathManager::handle_join_completed(const Subflow& subflow) {
  const Path& path = *paths_.find_path(subflow.identity.route.interface_id);
  for (const auto& other : connection_.get_subflows()) {
    if (other.get() == &subflow || !path.carries(*other)) continue;
    connection_.reset_subflow(*other, {CloseCause::kLocal, Counter::kResetReplaced});
  }
}

void PathManager::handle_subflow_closed(const Subflow& subflow, CloseCause cause) {
  Path* path = paths_.find_path(subflow.identity.route.interface_id);
  add_subflow_status(subflow, path->history);
  path->history.congestion_window = path->history.bytes_in_flight = 0;
  const TimePoint now = std::max(last_turn_time_, subflow.liveness.get_last_receive_time());
  if (now - subflow.open_time > kStableLifetime) path->failure_count = 0;
  // Without options, the bytes that a subflow delivers do not reach the stream.
  if (cause != CloseCause::kStripsOptions &&
      subflow.get_sender().get_delivered_bytes() + subflow.totals.received_bytes > 0) {
    path->unproductive_failure_count = 0;
  }
  if (cause != CloseCause::kLocal) paths_.record_failure(now, *path, cause);
}

void PathManager::set_policy(InterfacePolicy policy) {
  policy_ = std::move(policy);
  invalidate_paths();
}

void PathManager::update_paths() {
  std::vector<InterfaceId> interface_ids;
  interface_ids.reserve(paths_.get_paths().size());
  for (const Path& path : paths_.get_paths()) interface_ids.push_back(path.interface.id);
  // A load generator has thousands of interfaces, of which each connection enables a few.
  if (policy_.default_use == InterfaceUse::kDisabled) {
    for (const auto& [interface_id, use] : policy_.overrides) interface_ids.push_back(interface_id);
  } else {
    for (const NetworkInterface& interface : context_.interfaces)
      interface_ids.push_back(interface.id);
  }
  for (const InterfaceId interface_id : interface_ids) update_path(interface_id);
  paths_.update_destinations();
}

void PathManager::update_path(InterfaceId interface_id) {
  const NetworkInterface* interface = context_.find_interface(interface_id);
  InterfaceUse use = get_interface_use(policy_, interface_id);
  if (interface == nullptr) use = InterfaceUse::kDisabled;
  Path* path = paths_.find_path(interface_id);
  if (path == nullptr) {
    if (interface == nullptr) return;
    path = &paths_.add_path(*interface);
  }

  const bool is_address_usable =
      interface != nullptr && interface->address == path->interface.address;
  if (!is_address_usable || use == InterfaceUse::kDisabled) close_path(*path, is_address_usable);
  if (interface != nullptr) path->interface = *interface;
  if (std::exchange(path->use, use) == use) return;
  connection_.raise_event();
  for (const auto& subflow : connection_.get_subflows()) {
    if (!path->carries(*subflow)) continue;
    subflow->identity.is_backup = use == InterfaceUse::kBackup;
    subflow->pending_priority_count = 2;
  }
}

void PathManager::close_path(Path& path, bool is_address_usable) {
  race_.cancel_handshakes(path);
  joiner_.cancel_handshake(path);
  for (const auto& subflow : connection_.get_subflows()) {
    if (!path.carries(*subflow)) continue;
    if (!connection_.get_fallback().can_rejoin()) {
      connection_.fail(StreamFailure::kInterfaceLost);
    } else if (is_address_usable) {
      connection_.reset_subflow(*subflow, {CloseCause::kLocal, Counter::kResetAddressRemoved,
                                           wire::ResetReason::kProhibited});
    } else {
      connection_.close_subflow(*subflow, CloseCause::kLocal);
    }
  }
  if (!is_address_usable) path.failure_count = 0;
}

PathState PathManager::get_path_state(const Path& path) const {
  bool is_silent = false;
  for (const auto& subflow : connection_.get_subflows()) {
    if (!path.carries(*subflow)) continue;
    if (subflow->is_working()) return PathState::kActive;
    if (subflow->is_option_probe_sent) return PathState::kStripsOptions;
    // A join was answered during the silence, so the link works and the subflow is not replaced.
    if (path.last_cause == CloseCause::kStripsOptions &&
        path.failure_time > subflow->liveness.get_silence_start_time()) {
      return PathState::kStripsOptions;
    }
    is_silent = is_silent || subflow->liveness.is_silent();
  }
  if (is_silent) return PathState::kSilent;
  if (!path.is_usable()) return PathState::kUnused;
  if (path.failure_count > 0 && path.last_cause == CloseCause::kRewrites)
    return PathState::kRewrites;
  if (connection_.get_fallback().has_fallen_back()) return PathState::kUnused;
  if (path.failure_count > 0) {
    return path.last_cause == CloseCause::kStripsOptions ? PathState::kStripsOptions
                                                         : PathState::kDown;
  }
  const int syn_count = race_.get_syn_count(path) + joiner_.get_syn_count(path);
  return syn_count > HandshakeAttempt::kInitialSynCount ? PathState::kDown : PathState::kConnecting;
}

std::vector<PathStatus> PathManager::get_path_statuses() const {
  std::vector<PathStatus> statuses;
  statuses.reserve(paths_.get_paths().size());
  for (const Path& path : paths_.get_paths()) {
    PathStatus& status = statuses.emplace_back(path.history);
    status.state = get_path_state(path);
    status.min_rtt = race_.get_handshake_rtt(path).value_or(status.min_rtt);
    for (const auto& subflow : connection_.get_subflows()) {
      if (path.carries(*subflow)) add_subflow_status(*subflow, status);
    }
  }
  return statuses;
}

}  // namespace haul::mptcp
