#include "upload/client/server_connections.h"

#include <algorithm>

#include "base/backoff.h"

namespace haul::upload {
namespace {

using mptcp::InterfaceUse;
using mptcp::PathState;
using Kind = ConnectionFailure::Kind;

// A connection that has worked this long replaces the others on its link.
constexpr Duration kSettleTime = 2s;
constexpr Duration kHandshakeTimeout = 30s;
constexpr ExponentialBackoff kLinkBackoff{.first_delay = 250ms, .max_delay = 4s};
constexpr ExponentialBackoff kMultipathBackoff{.first_delay = 15s, .max_delay = 8min};
constexpr Duration kSpareLifetime = 1200ms;
// Up to this RTT, a stall and new handshakes fit into the 2 s failover limit.
constexpr Duration kMaxSpareReplacementRtt = 250ms;
// Up to this RTT, they also leave time for a retransmission.
constexpr Duration kMaxDeferredLinkRtt = 150ms;
// While the server reports an overload, a path works. Only a middlebox could then be at fault.
constexpr Duration kOverloadReplacementDelay = 15s;
// Only the current server must be found within 2 s of a link's return. The transport's first SYNs
// are frequent anyway.
constexpr int kOtherServerProbeFactor = 4;
constexpr Duration kIsolationTime = 1min;
constexpr std::size_t kMaxLinkConnectionCount = 3;
// Written bytes cannot be withdrawn. A connection whose rate has collapsed is replaced if an urgent
// upload would wait this long for them, in every estimate during kBacklogConfirmationTime.
constexpr Duration kMaxBacklogTime = 5s;
constexpr Duration kBacklogConfirmationTime = 1s;
constexpr std::uint64_t kBacklogAllowance = 32 * kKibibyte;  // About the cost of a replacement.

bool is_settled(TimePoint now, const Connection& connection) {
  return connection.get_working_duration(now) >= kSettleTime;
}

// A new connection would not overtake the bytes in flight on a working path.
bool has_long_backlog(const Connection& connection) {
  const mptcp::StreamStatus& status = connection.get_status();
  double bandwidth = 0;
  std::uint64_t end_offset = status.acked_offset + kBacklogAllowance;
  for (const mptcp::PathStatus& path : status.paths) {
    if (path.state != PathState::kActive) continue;
    bandwidth += path.bandwidth_estimate;
    end_offset += path.bytes_in_flight;
  }
  end_offset += static_cast<std::uint64_t>(bandwidth * to_seconds(kMaxBacklogTime));
  return bandwidth > 0 && !connection.is_blocked() && status.written_offset > end_offset;
}

// The server raises a pool's share only once it has read the urgent Open, which it does at once on
// a new connection. One that started after `open_time` has no bytes before that Open.
bool has_throttled_open(const Connection& connection, TimePoint open_time) {
  return open_time != kNever && connection.get_start_time() < open_time &&
         connection.get_blocked_time() >= open_time &&
         connection.get_unreceipted_bytes() > kBacklogAllowance;
}

bool delays_urgent_upload(TimePoint now, const ServerConnections::Member& member) {
  return member.backlog_time <= now - kBacklogConfirmationTime;
}

}  // namespace

ServerConnections::ServerConnections(TimePoint now, ConnectionContext& context,
                                     const SocketAddress& server)
    : context_(context), server_(server), pool_id_(context.random.draw_u64()), start_time_(now) {}

ServerConnections::~ServerConnections() {
  while (!members_.empty()) close_connection(0);
}

void ServerConnections::supervise_connections(TimePoint now, bool is_busy, bool is_current) {
  is_current_ = is_current;
  // Saves the retransmissions of their SYN/ACKs.
  if (!is_busy && is_working(now)) spare_expiry_time_ = std::min(spare_expiry_time_, now);
  update_links(now);
  for (std::size_t index = members_.size(); index-- > 0;) {
    update_member(now, members_[index]);
    if (!members_[index].connection->get_failure()) continue;
    handle_failure(now, members_[index]);
    close_connection(index);
  }
  check_reachability();
  if (failure_) return;

  close_superseded_connections(now);
  open_multipath_connection(now, is_busy);
  const bool has_stalled = is_stalled(now);
  const bool delays_upload = is_busy && std::ranges::all_of(members_, [now](const Member& member) {
                               return delays_urgent_upload(now, member);
                             });
  const Duration backoff_delay =
      context_.is_overloaded ? kOverloadReplacementDelay : kQueuedHandshakeTimeout;
  for (Link& link : links_) {
    if (std::ranges::any_of(members_, [&](const Member& member) {
          return covers_link(now, member, link) && (member.link_id || !link.is_long || !is_busy);
        })) {
      link.covered_time = now;
      if (now - link.attempt_time >= kHandshakeTimeout) link.attempt_count = 0;
    } else if (context_.is_backing_off() && !delays_upload
                   ? is_stalled(now - backoff_delay * members_.size())
                   : has_stalled || (is_busy && !can_defer_link(now, link))) {
      open_plain_connection(now, link);
    }
  }
}

bool ServerConnections::is_stalled(TimePoint time) const {
  return std::ranges::all_of(members_, [&](const Member& member) {
    const Connection& connection = *member.connection;
    return connection.is_stalled(time) &&
           (connection.is_welcomed() ||
            (context_.is_backing_off() && member.link_id && !connection.is_handshake_queued()));
  });
}

bool ServerConnections::can_defer_link(TimePoint now, const Link& link) const {
  const auto has_become_long = [&](const Member& member) {
    const mptcp::PathStatus* path = member.connection->find_path(link.id);
    return path != nullptr && path->handshake_rtt > kMaxDeferredLinkRtt;
  };
  return !context_.needs_every_link && link.min_rtt > 0s && link.min_rtt <= kMaxDeferredLinkRtt &&
         std::ranges::none_of(members_, has_become_long) &&
         std::ranges::any_of(members_, [&](const Member& member) {
           const Connection& connection = *member.connection;
           const ConnectionState state = connection.get_state(now);
           // Before the welcome, a proxy may have answered for a dead server.
           return (connection.is_welcomed() || !state.may_have_proxy) && !state.is_stalled &&
                  !state.has_no_path && !state.is_backup && state.min_rtt <= kMaxDeferredLinkRtt;
         });
}

void ServerConnections::update_links(TimePoint now) {
  const mptcp::InterfacePolicy& policy = context_.config.interface_policy;
  const Connection* multipath = find_multipath_connection();
  std::vector<Link> links;
  for (const NetworkInterface& interface : context_.endpoint.get_interfaces()) {
    if (!context_.endpoint.can_reach(interface, server_) ||
        get_interface_use(policy, interface.id) == InterfaceUse::kDisabled) {
      continue;
    }
    Link* known = find_link(interface.id);
    Link& link = links.emplace_back(known != nullptr && known->address == interface.address
                                        ? std::move(*known)
                                        : Link{interface.id, interface.address, now});
    const bool is_joined =
        multipath != nullptr && multipath->get_path_state(link.id) == PathState::kActive;
    if (std::exchange(link.is_joined, is_joined) != is_joined || multipath == nullptr ||
        multipath->is_connecting()) {
      link.join_change_time = now;
    }
    link.min_rtt = find_min_rtt(link);
    if (now >= spare_expiry_time_) link.spare_stream.reset();
    // An overloaded server delays the first answer on every link.
    link.is_long = link.min_rtt >= mptcp::kLongPathRtt * (has_worked_ ? 2 : 3) / 2;
  }
  links_ = std::move(links);
  if (now >= spare_expiry_time_) spare_expiry_time_ = kNever;
}

Duration ServerConnections::find_min_rtt(const Link& link) const {
  Duration min_rtt = Duration::max();
  const auto add_paths = [&](const mptcp::StreamStatus& status) {
    for (const mptcp::PathStatus& path : status.paths) {
      if (path.interface_id == link.id && path.min_rtt > 0s)
        min_rtt = std::min(min_rtt, path.min_rtt);
    }
  };
  for (const Member& member : members_) add_paths(member.connection->get_status());
  if (link.spare_stream) add_paths(link.spare_stream->get_status());
  return min_rtt == Duration::max() ? 0s : min_rtt;
}

void ServerConnections::update_member(TimePoint now, Member& member) {
  Connection& connection = *member.connection;
  if (!member.link_id && !connection.is_connecting() && !connection.get_status().is_multipath) {
    for (Link& link : links_) {
      const PathState state = connection.get_path_state(link.id);
      if (state != PathState::kActive && state != PathState::kSilent) continue;
      member.link_id = link.id;
      link.strips_options = true;
      if (!has_racing_link(now)) delay_multipath(now);
    }
  }
  mptcp::InterfacePolicy policy = make_policy(now, member.link_id, connection.is_connecting());
  if (is_redundant(now, member)) policy.overrides[*member.link_id] = InterfaceUse::kBackup;
  connection.set_interface_policy(std::move(policy));
  // An answer on another connection shows that the link's outage has ended.
  const bool is_link_active =
      member.link_id && std::ranges::any_of(members_, [&](const Member& other) {
        return other.connection->get_path_state(*member.link_id) == PathState::kActive;
      });
  connection.set_probe_interval(
      is_link_active ? std::min(context_.probe_interval, kLinkBackoff.first_delay)
                     : context_.probe_interval * (is_current_ ? 1 : kOtherServerProbeFactor));
  connection.get_stream().set_idle(context_.is_idle && connection.is_welcomed());
  if (connection.is_welcomed())
    welcome_time_ = std::max(welcome_time_, connection.get_welcome_time());
  if (connection.is_welcomed() && !connection.is_stalled(now)) {
    for (const ConnectionId id : std::exchange(abandoned_ids_, {}))
      connection.queue_message(AbandonConnection{id});
  }
  has_worked_ |= is_settled(now, connection);
  context_.has_authenticated_server |= connection.is_welcomed();
  member.backlog_time = (context_.has_overtaking_upload && has_long_backlog(connection)) ||
                                has_throttled_open(connection, context_.overtaking_open_time)
                            ? std::min(member.backlog_time, now)
                            : kNever;
  if (Link* link = find_link(member.link_id); link != nullptr && connection.is_welcomed()) {
    if (std::exchange(link->has_failed_handshake, false)) link->attempt_count = 0;
    if (is_settled(now, connection)) link->error.reset();
  }
  if (!connection.is_connecting() && !connection.is_welcomed() &&
      connection.is_stalled(now - kHandshakeTimeout)) {
    connection.fail(Kind::kTransport,
                    {ErrorCause::kTimeout, fmt::format("the TLS handshake stalled for {} s",
                                                       to_seconds(kHandshakeTimeout))});
  }
}

void ServerConnections::handle_failure(TimePoint now, const Member& member) {
  const Connection& connection = *member.connection;
  const Kind kind = connection.get_failure()->kind;
  Error error = connection.get_failure()->error;
  // The settings are known to be right, so whoever refuses without a proof may be a captive portal.
  if (context_.has_authenticated_server && !connection.is_authenticated() && !error.is_temporary())
    error.cause = ErrorCause::kUnavailable;
  const bool is_repeated = std::exchange(context_.last_error, error.message) == error.message;
  context_.counters.record_failure_count += kind == Kind::kRewrite ? 1 : 0;
  has_worked_ |= kind == Kind::kRewrite;  // The path is at fault.
  if (kind == Kind::kServer || (links_.empty() && members_.size() == 1)) {
    failure_ = error;
  } else if (Link* link = find_link(member.link_id)) {
    // An altered handshake can cause a refusal too, but hardly the same one twice.
    link->has_failed_handshake =
        !connection.is_welcomed() && (error.is_temporary() || is_repeated ||
                                      (link->error && link->error->message == error.message));
    // After a late fallback, altered options may be the cause, so plain TCP is tried first.
    if (kind == Kind::kTransport && connection.get_status().remote_token != 0)
      link->has_failed_handshake = false;
    link->error = error;
    if (kind == Kind::kRewrite) link->isolation_end_time = now + kIsolationTime;
  } else if (!member.link_id) {
    const bool has_server_restarted =
        connection.get_stream().get_failure() == mptcp::StreamFailure::kUnknownToPeer;
    const bool had_worked =
        connection.get_welcome_time() <= (has_server_restarted ? now : now - kSettleTime);
    // Any link may be the cause. On a connection of its own, it harms no other.
    if (kind == Kind::kRewrite || !had_worked) delay_multipath(now);
    // A reset may have ended the plain handshakes too. Their replacements must get to finish.
    for (const Member& other : members_) {
      Link* other_link = find_link(other.link_id);
      if (connection.is_authenticated() && other_link != nullptr &&
          !other.connection->get_failure())
        other_link->has_failed_handshake = false;
    }
  }
}

void ServerConnections::delay_multipath(TimePoint now) {
  if (now - multipath_time_ > kMultipathBackoff.max_delay) multipath_failure_count_ = 0;
  multipath_time_ = now + kMultipathBackoff.get_delay(multipath_failure_count_++);
}

// The error is permanent only if it is so on every link.
void ServerConnections::check_reachability() {
  if (failure_ || links_.empty() || !std::ranges::all_of(links_, &Link::has_failed_handshake) ||
      std::ranges::any_of(members_, [](const Member& member) {
        return member.connection->is_authenticated() || member.connection->is_handshake_queued() ||
               member.connection->get_status().is_multipath;
      })) {
    return;
  }
  for (const Link& link : links_) {
    if (!failure_ || !failure_->is_temporary()) failure_ = link.error;
  }
}

bool ServerConnections::is_superseded(TimePoint now, const Member& member) const {
  const Connection& connection = *member.connection;
  const Link* link = find_link(member.link_id);
  if (member.link_id && link == nullptr) return true;
  if (!member.link_id) {
    // Without a working subflow, the multipath connection waits for a link to return. With one, it
    // takes half of the link from its replacement, mostly for the same ranges. On a long link it
    // may hold megabytes above a gap that its reinjection is about to fill.
    return !connection.is_connecting() && std::ranges::any_of(links_, [&](const Link& other) {
      return other.is_joined && has_working_plain_connection(now, other) &&
             connection.is_stalled(other.is_long ? now - kSettleTime : now);
    });
  }
  // Until its ranges have arrived on another connection, it may still be the first to deliver them.
  const bool is_expendable =
      connection.is_stalled(connection.is_obstructed() ? now : now - kSettleTime);
  return std::ranges::any_of(members_, [&](const Member& other) {
    const Connection& replacement = *other.connection;
    if (&other == &member || replacement.is_connecting() || replacement.is_stalled(now) ||
        !covers_link(now, other, *link) ||
        (other.link_id ? other.link_id != member.link_id : !link->is_joined || link->is_long)) {
      return false;
    }
    if (connection.get_status().sent_offset == 0) return true;
    if (connection.is_stalled(now)) return is_expendable && replacement.is_welcomed();
    if (other.link_id && !connection.is_authenticated()) {
      return replacement.is_authenticated() || &other > &member;
    }
    return is_settled(now, replacement) &&
           (other.link_id ? &other < &member : now - link->join_change_time >= kSettleTime);
  });
}

bool ServerConnections::is_overtaken(TimePoint now, const Member& member) const {
  return delays_urgent_upload(now, member) &&
         std::ranges::any_of(members_, [&](const Member& other) {
           const Connection& replacement = *other.connection;
           return other.backlog_time == kNever && replacement.is_welcomed() &&
                  !replacement.is_stalled(now) &&
                  std::ranges::any_of(links_, [&](const Link& link) {
                    return member.connection->get_path_state(link.id) == PathState::kActive &&
                           replacement.get_path_state(link.id) == PathState::kActive;
                  });
         });
}

bool ServerConnections::is_redundant(TimePoint now, const Member& member) const {
  const Link* link = find_link(member.link_id);
  const Connection* multipath = find_multipath_connection();
  return link != nullptr && link->is_long && link->is_joined && multipath != nullptr &&
         multipath->is_welcomed() && !multipath->needs_replacement(now);
}

bool ServerConnections::has_working_plain_connection(TimePoint now, const Link& link) const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    return member.link_id == link.id && member.connection->is_welcomed() &&
           !member.connection->is_stalled(now);
  });
}

void ServerConnections::close_superseded_connections(TimePoint now) {
  for (std::size_t index = members_.size(); index-- > 0;) {
    Connection& connection = *members_[index].connection;
    const bool must_close = is_overtaken(now, members_[index]);
    const bool is_unnecessary = must_close || is_superseded(now, members_[index]);
    connection.set_draining(is_unnecessary);
    if (is_unnecessary && !members_[index].link_id) delay_multipath(now);
    if (is_unnecessary && (must_close || !connection.is_authenticated() ||
                           connection.is_stalled(now) || !connection.has_unconfirmed_bytes())) {
      close_connection(index);
    }
  }
}

void ServerConnections::open_multipath_connection(TimePoint now, bool is_busy) {
  if (now < multipath_time_ || find_multipath_connection() != nullptr) return;
  if (!members_.empty() && (context_.is_overloaded || (context_.is_idle && !is_welcomed()))) return;
  if (!links_.empty() && !has_racing_link(now)) {
    // A plain connection never learns that its link would now pass the options.
    if (!is_busy || (!context_.needs_every_link && is_working(now))) return;
    for (Link& link : links_) link.strips_options = false;
    if (!has_racing_link(now)) return;
  }
  open_connection(now, std::nullopt);
  for (Link& link : links_) {
    if (!is_busy || context_.is_overloaded || link.spare_stream ||
        std::ranges::count(members_, link.id, &Member::link_id) > 0)
      continue;
    mptcp::ConnectOptions options = make_options(now, link.id);
    options.suspends_handshake = true;
    link.spare_stream = context_.endpoint.connect(now, std::move(options));
    link.spare_stream->set_observer(&context_.observer);
    spare_expiry_time_ = now + kSpareLifetime;
  }
}

bool ServerConnections::has_racing_link(TimePoint now) const {
  return std::ranges::any_of(links_, [now](const Link& link) { return link.may_race(now); });
}

TimePoint ServerConnections::get_idle_deadline() const {
  return find_multipath_connection() == nullptr && has_racing_link(multipath_time_)
             ? std::min(std::max(multipath_time_, get_overload_end_time()), spare_expiry_time_)
             : spare_expiry_time_;
}

bool ServerConnections::covers_link(TimePoint now, const Member& member, const Link& link) const {
  const Connection& connection = *member.connection;
  if (member.link_id.value_or(link.id) != link.id || delays_urgent_upload(now, member) ||
      get_interface_use(connection.get_interface_policy(), link.id) == InterfaceUse::kDisabled) {
    return false;
  }
  if (connection.is_connecting()) {
    // The race goes on without a link that strips options, as long as it has another.
    return member.link_id || connection.get_path_state(link.id) != PathState::kStripsOptions ||
           std::ranges::none_of(
               links_, [&](const Link& other) { return &other != &link && other.may_race(now); });
  }
  const mptcp::PathStatus* path = connection.find_path(link.id);
  if (member.link_id || link.is_joined ? connection.needs_replacement(now)
                                       : connection.is_stalled(now)) {
    return now < get_handshake_deadline(now, member, link);
  }
  // The transport replaces only the silent subflows of a confirmed multipath connection.
  const bool has_joined = !member.link_id && path != nullptr && path->delivered_bytes > 0;
  if (member.link_id && needs_immediate_replacement(link)) return false;
  if (member.link_id) return is_working(now + Connection::kStallTimeout) || connection.has_path();
  if (link.is_joined) return true;
  if (!connection.has_path() && (!connection.is_welcomed() || !has_joined)) return false;
  // A link that alters bytes or options is used only when the other subflows fail.
  const PathState state = connection.get_path_state(link.id);
  if (state == PathState::kRewrites) return connection.has_path();
  // A link that has carried a subflow is probably in a short outage.
  return state != PathState::kStripsOptions &&
         now - link.join_change_time <
             (has_joined ? kLinkBackoff.max_delay : Connection::kStallTimeout + 2 * link.min_rtt);
}

bool ServerConnections::needs_immediate_replacement(const Link& link) const {
  return link.is_long && std::ranges::none_of(members_, [](const Member& member) {
           return member.connection->has_path();
         });
}

TimePoint ServerConnections::get_handshake_deadline(TimePoint now, const Member& member,
                                                    const Link& link) const {
  const Connection& connection = *member.connection;
  const TimePoint stall_time = connection.get_stall_time();
  if (connection.is_welcomed() || !connection.has_path()) return stall_time;
  // While another connection works, a stalled handshake is not urgent.
  if (member.link_id && is_working(now))
    return stall_time + kQueuedHandshakeTimeout * link.attempt_count;
  const mptcp::PathStatus* path = connection.find_path(link.id);
  if (!context_.config.has_handshake_queue || !connection.is_handshake_queued() ||
      welcome_time_ > connection.get_start_time() || path == nullptr || path->sent_bytes == 0) {
    return stall_time;
  }
  // A further handshake would lengthen the queue, and other servers come first. On plain TCP a
  // proxy or a portal is the likelier cause. See journal/upload-handshake-overload.md.
  if (connection.get_status().is_multipath) return stall_time + kHandshakeTimeout;
  const bool is_first_retry = context_.server_count == 1 && link.attempt_count <= 1;
  return stall_time +
         (is_first_retry ? kLinkBackoff.first_delay
                         : 3 * Connection::kStallTimeout * static_cast<int>(context_.server_count));
}

void ServerConnections::open_plain_connection(TimePoint now, Link& link) {
  if (expects_late_answers(now, link.id) && (link.attempt_count > 0 || is_stalled(now))) return;
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].link_id == link.id) indexes.push_back(index);
  }
  if (link.attempt_count > 0 && !link.spare_stream) {
    Duration delay = kLinkBackoff.get_delay(link.attempt_count - 1);
    const bool has_stalled =
        link.is_joined || std::ranges::any_of(indexes, [this](std::size_t index) {
          return members_[index].connection->is_welcomed();
        });
    if (!is_working(now))
      delay = std::min(
          delay, !link.has_failed_handshake ? kLinkBackoff.first_delay : Connection::kStallTimeout);
    // On a congested link each replacement makes the stall worse, so it waits for longer ones.
    const bool awaits_stall = has_stalled && !needs_immediate_replacement(link);
    if (now < std::max(link.attempt_time, awaits_stall ? link.covered_time : TimePoint{}) + delay)
      return;
  }
  // The oldest has had the most time to recover, and the newest too little.
  if (indexes.size() >= kMaxLinkConnectionCount) close_connection(indexes[1]);
  if (Connection* race = find_multipath_connection();
      race != nullptr && race->is_connecting() &&
      race->get_path_state(link.id) == PathState::kStripsOptions) {
    link.strips_options = true;
  }
  // A NAT that has lost one mapping has also lost that of the spare, which is as old.
  if (link.min_rtt < kMaxSpareReplacementRtt &&
      std::ranges::any_of(members_, [&](const Member& member) {
        const PathState state = member.connection->get_path_state(link.id);
        return (state == PathState::kActive || state == PathState::kSilent) &&
               member.connection->is_stalled(now);
      })) {
    link.spare_stream.reset();
  }
  link.attempt_time = now;
  ++link.attempt_count;
  open_connection(now, link.id);
}

void ServerConnections::open_connection(TimePoint now, std::optional<InterfaceId> link_id) {
  Link* link = find_link(link_id);
  members_.push_back(
      {std::make_unique<Connection>(now, ++context_.counters.opened_connection_count,
                                    context_.endpoint, *context_.config.tls_context,
                                    make_options(now, link_id), pool_id_, context_.observer,
                                    link == nullptr ? nullptr : std::move(link->spare_stream)),
       link_id});
}

mptcp::ConnectOptions ServerConnections::make_options(TimePoint now,
                                                      std::optional<InterfaceId> link_id) const {
  return {.server = server_,
          .stream = context_.config.stream,
          .interface_policy = make_policy(now, link_id, true),
          .congestion_group = context_.config.congestion_group,
          .offers_multipath = !link_id};
}

void ServerConnections::close_connection(std::size_t index) {
  context_.closed_path_totals.add_counts(
      members_[index].connection->get_stream().get_status().paths);
  if (members_[index].connection->is_authenticated()) {
    abandoned_ids_.push_back(members_[index].connection->get_id());
  }
  members_.erase(members_.begin() + static_cast<std::ptrdiff_t>(index));
}

mptcp::InterfacePolicy ServerConnections::make_policy(TimePoint now,
                                                      std::optional<InterfaceId> link_id,
                                                      bool is_connecting) const {
  const mptcp::InterfacePolicy& configured = context_.config.interface_policy;
  if (link_id) {
    const Link* link = find_link(link_id);
    const bool is_isolated = link != nullptr && now < link->isolation_end_time;
    return {InterfaceUse::kDisabled,
            {{*link_id,
              is_isolated ? InterfaceUse::kBackup : get_interface_use(configured, *link_id)}}};
  }
  mptcp::InterfacePolicy policy = configured;
  for (const Link& link : links_) {
    if (now < link.isolation_end_time || (is_connecting && link.strips_options)) {
      policy.overrides[link.id] = InterfaceUse::kDisabled;
    }
  }
  return policy;
}

bool ServerConnections::is_answering(TimePoint now) const {
  return std::ranges::any_of(members_, [now](const Member& member) {
    return member.connection->is_authenticated() && !member.connection->is_silent(now);
  });
}

bool ServerConnections::is_working(TimePoint now) const {
  return std::ranges::any_of(members_, [now](const Member& member) {
    const Connection& connection = *member.connection;
    return connection.is_welcomed() && !connection.get_failure() && !connection.is_stalled(now);
  });
}

bool ServerConnections::is_welcomed() const {
  return std::ranges::any_of(members_,
                             [](const Member& member) { return member.connection->is_welcomed(); });
}

TimePoint ServerConnections::get_overload_end_time() const {
  TimePoint end_time;
  for (const Member& member : members_)
    end_time = std::max(end_time, member.connection->get_status().overload_end_time);
  return end_time;
}

bool ServerConnections::expects_late_answers(TimePoint now,
                                             std::optional<InterfaceId> link_id) const {
  return std::ranges::any_of(members_, [&](const Member& member) {
    return std::ranges::any_of(member.connection->get_status().paths,
                               [&](const mptcp::PathStatus& path) {
                                 return now < path.late_answer_deadline &&
                                        path.interface_id == link_id.value_or(path.interface_id);
                               });
  });
}

bool ServerConnections::is_starting(TimePoint now, Duration timeout) const {
  if (context_.is_idle) {
    return now - start_time_ < kHandshakeTimeout &&
           std::ranges::any_of(members_, [&](const Member& member) {
             const Connection& connection = *member.connection;
             return !connection.is_welcomed() &&
                    (!connection.is_connecting() || !connection.is_stalled(now));
           });
  }
  if (members_.empty()) return false;
  const Connection& first = *members_.front().connection;
  if (first.get_start_time() != start_time_ || first.is_welcomed()) return false;
  // On plain TCP a proxy also acknowledges for a dead server, so one more server is tried at once.
  if (!first.get_status().is_multipath) timeout = (timeout - kQueuedHandshakeTimeout) / 2;
  return !first.is_stalled(now) || (first.is_handshake_queued() && now - start_time_ < timeout);
}

const Connection* ServerConnections::describe_link(TimePoint now, LinkStatus& status) const {
  const InterfaceId id = status.interface_id;
  const Link* link = find_link(id);
  const Connection* multipath = find_multipath_connection();
  status.state = multipath == nullptr ? PathState::kUnused : multipath->get_path_state(id);
  if (link != nullptr && status.state == PathState::kUnused) {
    status.state = now < link->isolation_end_time ? PathState::kRewrites
                   : link->strips_options         ? PathState::kStripsOptions
                                                  : PathState::kDown;
  }
  const PathState join_state = status.state;

  const Connection* carrier = nullptr;
  for (const Member& member : members_) {
    const Connection& connection = *member.connection;
    if (connection.get_path_state(id) != PathState::kActive) {
      if (member.link_id == id && join_state != PathState::kRewrites) {
        status.state = connection.get_path_state(id);
      }
    } else if (!connection.is_authenticated() || connection.is_stalled(now)) {
      if (join_state == PathState::kRewrites) continue;
      status.state = connection.is_stalled(now) ? PathState::kSilent : PathState::kConnecting;
    } else if (carrier == nullptr || !member.link_id) {
      carrier = &connection;
    }
  }
  if (carrier == nullptr) {
    status.cause = link != nullptr && link->error ? link->error->message
                                                  : std::string(to_string(status.state));
    return nullptr;
  }
  status.state = PathState::kActive;
  status.kind = carrier == multipath ? LinkKind::kSubflow : LinkKind::kPlain;
  if (carrier != multipath) {
    const bool is_known =
        join_state == PathState::kStripsOptions || join_state == PathState::kRewrites;
    status.cause = is_known ? to_string(join_state) : "multipath_failed";
  }
  return carrier;
}

Connection* ServerConnections::find_multipath_connection() const {
  const auto member =
      std::ranges::find_if(members_, [](const Member& other) { return !other.link_id; });
  return member == members_.end() ? nullptr : member->connection.get();
}

ServerConnections::Link* ServerConnections::find_link(std::optional<InterfaceId> id) {
  return const_cast<Link*>(std::as_const(*this).find_link(id));
}

const ServerConnections::Link* ServerConnections::find_link(std::optional<InterfaceId> id) const {
  const auto link = std::ranges::find(links_, id, &Link::id);
  return link == links_.end() ? nullptr : &*link;
}

}  // namespace haul::upload
