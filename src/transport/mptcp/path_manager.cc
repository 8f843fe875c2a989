// Which paths need a handshake, and when. path_manager_handshake.cc performs them.
#include "transport/mptcp/path_manager.h"

#include <algorithm>

#include "transport/mptcp/connection.h"

namespace haul::mptcp {
namespace {

constexpr std::size_t kMaxRemoteAddressCount = 8;
// Backup interfaces enter the race for the first subflow this late.
constexpr Duration kBackupRaceDelay = 1s;
// After this many unanswered SYNs with MP_CAPABLE, a plain SYN goes beside them.
constexpr int kCapableOnlySynCount = 3;
// A silent subflow may have lost its NAT mapping, which only a new SYN restores.
constexpr Duration kReplacementDelay = 100ms;
// A subflow that lasts this long ends a series of failures.
constexpr Duration kStableLifetime = 10s;
constexpr int kMaxFailureCount = 10;

bool is_on_interface(const Subflow& subflow, InterfaceId interface_id) {
  return !subflow.has_ended() && subflow.identity.route.interface_id == interface_id;
}

}  // namespace

PathManager::PathManager(TimePoint now, Context& context, Connection& connection,
                         ConnectOptions options)
    : context_(context),
      connection_(connection),
      policy_(std::move(options.interface_policy)),
      remote_addresses_{{.address = options.server}},
      start_time_(now),
      last_turn_time_(now),
      server_port_(options.server.port),
      offers_multipath_(options.offers_multipath) {
  if (options.handshake_source == nullptr) return;
  take_spare_handshake(dynamic_cast<Connection&>(*options.handshake_source).get_path_manager());
}

TimePoint PathManager::manage_paths(TimePoint now) {
  last_turn_time_ = now;
  if (!std::exchange(are_paths_current_, true)) update_paths();
  if (candidate_ && candidate_->deadline <= now) {
    establish_connection(now, *std::exchange(candidate_, nullptr));
  }
  TimePoint deadline = candidate_ ? candidate_->deadline : kNever;
  for (Path& path : paths_) {
    deadline = std::min(deadline, expire_spare_handshake(now, path));
    if (path.use == InterfaceUse::kDisabled || select_remote_address(path) == nullptr) continue;
    if (connection_.get_state() == StreamState::kConnecting) {
      deadline = std::min(deadline, race_first_subflow(now, path));
    } else if (connection_.get_state() == StreamState::kEstablished &&
               !connection_.get_fallback().has_fallen_back()) {
      deadline = std::min(deadline, maintain_subflow(now, path));
    }
  }
  return deadline;
}

TimePoint PathManager::race_first_subflow(TimePoint now, Path& path) {
  const bool has_active_path = std::ranges::any_of(paths_, [&](const Path& other) {
    return other.use == InterfaceUse::kActive && select_remote_address(other) != nullptr;
  });
  if (path.use == InterfaceUse::kBackup && has_active_path &&
      now < start_time_ + kBackupRaceDelay) {
    return start_time_ + kBackupRaceDelay;
  }
  if (!path.attempt && now < get_retry_time(path)) return get_retry_time(path);
  if (!offers_multipath_) return run_attempt(now, path, path.attempt, AttemptKind::kPlain);
  if (candidate_ && !path.attempt) return kNever;
  const TimePoint deadline = run_attempt(now, path, path.attempt, AttemptKind::kCapable);
  if (candidate_ || !path.attempt || path.attempt->send_count < kCapableOnlySynCount)
    return deadline;
  return std::min(deadline, run_attempt(now, path, path.plain_attempt, AttemptKind::kPlain));
}

TimePoint PathManager::maintain_subflow(TimePoint now, Path& path) {
  // RFC 8684 section 3.1 allows no join before a DATA_ACK, but none arrives on a dead first path.
  bool needs_subflow =
      connection_.get_fallback().is_confirmed() || !connection_.has_working_subflow();
  TimePoint start_time = TimePoint::min();
  for (const auto& subflow : connection_.get_subflows()) {
    if (!is_on_interface(*subflow, path.interface.id)) continue;
    // One that answers without options is about to be reset, which delays the next join.
    if (subflow->liveness.is_silent() && subflow->options_missing_time == kNever) {
      start_time = subflow->liveness.get_silence_start_time() + kReplacementDelay;
    } else {
      needs_subflow = false;
    }
  }
  if (!needs_subflow) {
    cancel_attempt(path.attempt);
    return kNever;
  }
  start_time = std::max(start_time, get_retry_time(path));
  if (!path.attempt && now < start_time) return start_time;
  return run_attempt(now, path, path.attempt, AttemptKind::kJoin);
}

TimePoint PathManager::get_retry_time(const Path& path) const {
  if (path.failure_count == 0) return TimePoint::min();
  const int factor = 1 << (path.failure_count - 1);
  const bool has_alternative = connection_.has_working_subflow();
  if (path.last_cause == CloseCause::kRewrites) {
    // TLS catches what the checksum misses, so a rewriting path is better than none.
    return path.failure_time + (has_alternative ? std::min<Duration>(5s * factor, 5min) : 0s);
  }
  const bool is_persistent = path.last_cause != CloseCause::kFailed && has_alternative;
  return path.failure_time + (is_persistent
                                  ? std::min<Duration>(500ms * (factor - 1), 30s)
                                  : std::min<Duration>(50ms * (factor - 1), probe_interval_));
}

void PathManager::record_failure(TimePoint now, Path& path, CloseCause cause) {
  path.last_cause = cause;
  path.failure_count = std::min(path.failure_count + 1, kMaxFailureCount);
  // The jitter spreads the joins of trucks that failed together.
  path.failure_time =
      now + from_seconds(0.01 * path.failure_count * context_.random.draw_fraction());
  connection_.raise_event();
}

void PathManager::handle_join_completed(const Subflow& subflow) {
  for (const auto& other : connection_.get_subflows()) {
    if (other.get() == &subflow || !is_on_interface(*other, subflow.identity.route.interface_id))
      continue;
    connection_.reset_subflow(*other, {CloseCause::kLocal, Counter::kResetReplaced});
  }
}

void PathManager::handle_subflow_closed(const Subflow& subflow, CloseCause cause) {
  Path* path = find_path(subflow.identity.route.interface_id);
  add_subflow_status(subflow, path->history);
  path->history.congestion_window = path->history.bytes_in_flight = 0;
  const TimePoint now = std::max(last_turn_time_, subflow.liveness.get_last_receive_time());
  if (now - subflow.open_time > kStableLifetime) path->failure_count = 0;
  if (cause != CloseCause::kLocal) record_failure(now, *path, cause);
}

void PathManager::add_remote_address(const wire::AddAddress& option) {
  if (std::ranges::count(remote_addresses_, option.address_id, &RemoteAddress::address_id) == 0 &&
      remote_addresses_.size() < kMaxRemoteAddressCount && !option.address.is_unspecified()) {
    remote_addresses_.push_back(
        {option.address_id, {option.address, option.port.value_or(server_port_)}});
  }
}

void PathManager::remove_remote_address(std::uint8_t address_id) {
  std::erase_if(remote_addresses_,
                [&](const auto& remote) { return remote.address_id == address_id; });
}

const PathManager::RemoteAddress* PathManager::select_remote_address(const Path& path) const {
  const auto remote = std::ranges::find_if(remote_addresses_, [&](const RemoteAddress& candidate) {
    return candidate.address.ip.is_v4() == path.interface.address.is_v4();
  });
  return remote == remote_addresses_.end() ? nullptr : &*remote;
}

void PathManager::set_policy(InterfacePolicy policy) {
  policy_ = std::move(policy);
  invalidate_paths();
}

PathManager::Path* PathManager::find_path(InterfaceId interface_id) {
  const auto path =
      std::ranges::find(paths_, interface_id, [](const Path& entry) { return entry.interface.id; });
  return path == paths_.end() ? nullptr : &*path;
}

void PathManager::update_paths() {
  std::vector<InterfaceId> interface_ids;
  interface_ids.reserve(paths_.size());
  for (const Path& path : paths_) interface_ids.push_back(path.interface.id);
  // A load generator has thousands of interfaces, of which each connection enables a few.
  if (policy_.default_use == InterfaceUse::kDisabled) {
    for (const auto& [interface_id, use] : policy_.overrides) interface_ids.push_back(interface_id);
  } else {
    for (const NetworkInterface& interface : context_.interfaces)
      interface_ids.push_back(interface.id);
  }
  for (const InterfaceId interface_id : interface_ids) update_path(interface_id);
}

void PathManager::update_path(InterfaceId interface_id) {
  const NetworkInterface* interface = context_.find_interface(interface_id);
  InterfaceUse use = get_interface_use(policy_, interface_id);
  if (interface == nullptr) use = InterfaceUse::kDisabled;
  Path* path = find_path(interface_id);
  if (path == nullptr) {
    if (interface == nullptr) return;
    path = &paths_.emplace_back(
        Path{.interface = *interface, .history = {.interface_id = interface_id}});
  }

  const bool is_address_usable =
      interface != nullptr && interface->address == path->interface.address;
  if (!is_address_usable || use == InterfaceUse::kDisabled) close_path(*path, is_address_usable);
  if (interface != nullptr) path->interface = *interface;
  if (std::exchange(path->use, use) == use) return;
  connection_.raise_event();
  for (const auto& subflow : connection_.get_subflows()) {
    if (!is_on_interface(*subflow, interface_id)) continue;
    subflow->identity.is_backup = use == InterfaceUse::kBackup;
    subflow->pending_priority_count = 2;
  }
}

void PathManager::close_path(Path& path, bool is_address_usable) {
  cancel_attempt(path.attempt);
  cancel_attempt(path.plain_attempt);
  cancel_attempt(path.late_attempt);
  discard_candidate(path.spare);
  if (candidate_ && candidate_->identity.route.interface_id == path.interface.id) {
    discard_candidate(candidate_);
  }
  for (const auto& subflow : connection_.get_subflows()) {
    if (!is_on_interface(*subflow, path.interface.id)) continue;
    if (!connection_.get_fallback().is_confirmed()) {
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
    if (!is_on_interface(*subflow, path.interface.id)) continue;
    if (subflow->is_working()) return PathState::kActive;
    is_silent = is_silent || subflow->liveness.is_silent();
  }
  if (is_silent) return PathState::kSilent;
  if (path.use == InterfaceUse::kDisabled || select_remote_address(path) == nullptr)
    return PathState::kUnused;
  if (path.failure_count > 0 && path.last_cause == CloseCause::kRewrites)
    return PathState::kRewrites;
  if (connection_.get_fallback().has_fallen_back()) return PathState::kUnused;
  if (path.failure_count > 0) {
    return path.last_cause == CloseCause::kStripsOptions ? PathState::kStripsOptions
                                                         : PathState::kDown;
  }
  return path.attempt && path.attempt->send_count > kCapableOnlySynCount ? PathState::kDown
                                                                         : PathState::kConnecting;
}

std::vector<PathStatus> PathManager::get_path_statuses() const {
  std::vector<PathStatus> statuses;
  for (const Path& path : paths_) {
    PathStatus& status = statuses.emplace_back(path.history);
    status.state = get_path_state(path);
    status.has_spare_handshake = path.spare != nullptr;
    for (const auto& subflow : connection_.get_subflows()) {
      if (is_on_interface(*subflow, path.interface.id)) add_subflow_status(*subflow, status);
    }
  }
  return statuses;
}

}  // namespace haul::mptcp
