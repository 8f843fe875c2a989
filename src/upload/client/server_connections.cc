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
constexpr Duration kIsolationTime = 1min;
constexpr std::size_t kMaxLinkConnectionCount = 3;

bool is_settled(TimePoint now, const Connection& connection) {
  return connection.get_working_duration(now) >= kSettleTime;
}

}  // namespace

ServerConnections::ServerConnections(TimePoint now, ConnectionContext& context,
                                     const SocketAddress& server)
    : context_(context), server_(server), pool_id_(context.random.draw_u64()), start_time_(now) {}

ServerConnections::~ServerConnections() {
  while (!members_.empty()) close_connection(0);
}

void ServerConnections::supervise_connections(TimePoint now, bool is_busy) {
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
  if (is_busy) continue_spare_handshakes(now);
  open_multipath_connection(now, is_busy);
  const bool needs_every_link =
      is_busy || std::ranges::all_of(members_, [now](const auto& member) {
        return member.connection->is_welcomed() && member.connection->is_stalled(now);
      });
  for (Link& link : links_) {
    if (needs_every_link && !is_covered(now, link)) open_plain_connection(now, link);
  }
}

void ServerConnections::update_links(TimePoint now) {
  const mptcp::InterfacePolicy& policy = context_.config.interface_policy;
  const Connection* multipath = find_multipath_connection();
  std::vector<Link> links;
  for (const NetworkInterface& interface : context_.endpoint.get_interfaces()) {
    if (interface.address.is_v4() != server_.ip.is_v4() ||
        get_interface_use(policy, interface.id) == InterfaceUse::kDisabled) {
      continue;
    }
    Link* known = find_link(interface.id);
    Link& link = links.emplace_back(known != nullptr && known->address == interface.address
                                        ? std::move(*known)
                                        : Link{interface.id, interface.address, now});
    const bool is_joined =
        multipath != nullptr &&
        (multipath->is_connecting() || multipath->get_path_state(link.id) == PathState::kActive);
    if (std::exchange(link.is_joined, is_joined) != is_joined) link.join_change_time = now;
  }
  links_ = std::move(links);
}

void ServerConnections::update_member(TimePoint now, Member& member) {
  Connection& connection = *member.connection;
  if (!member.link_id && !connection.is_connecting() && !connection.get_status().is_multipath) {
    for (Link& link : links_) {
      const PathState state = connection.get_path_state(link.id);
      if (state != PathState::kActive && state != PathState::kSilent) continue;
      member.link_id = link.id;
      link.strips_options = true;
      if (std::ranges::all_of(links_, &Link::strips_options)) delay_multipath(now);
    }
  }
  connection.set_interface_policy(make_policy(now, member.link_id, connection.is_connecting()));
  has_worked_ |= is_settled(now, connection);
  if (Link* link = find_link(member.link_id); link != nullptr && connection.is_welcomed()) {
    link->has_failed_handshake = false;
    if (is_settled(now, connection)) {
      link->attempt_count = 0;
      link->error.reset();
    }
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
  const auto& [kind, error] = *connection.get_failure();
  context_.last_error = error.message;
  context_.counters.record_failure_count += kind == Kind::kRewrite ? 1 : 0;
  if (kind == Kind::kServer || links_.empty()) {
    failure_ = error;
  } else if (Link* link = find_link(member.link_id)) {
    link->error = error;
    link->has_failed_handshake = !connection.is_welcomed();
    if (kind == Kind::kRewrite) link->isolation_end_time = now + kIsolationTime;
  } else if (!member.link_id) {
    // Any link may have caused the failure. On connections of their own, it harms no other.
    const bool has_server_restarted =
        connection.get_stream().get_failure() == mptcp::StreamFailure::kUnknownToPeer;
    if (!has_server_restarted || !connection.is_welcomed()) delay_multipath(now);
  }
}

void ServerConnections::delay_multipath(TimePoint now) {
  if (now - multipath_time_ > kMultipathBackoff.max_delay) multipath_failure_count_ = 0;
  multipath_time_ = now + kMultipathBackoff.get_delay(multipath_failure_count_++);
}

// The error is permanent only if it is so on every link: a captive portal has a wrong certificate.
void ServerConnections::check_reachability() {
  if (failure_ || links_.empty() || !std::ranges::all_of(links_, &Link::has_failed_handshake) ||
      std::ranges::any_of(members_, [](const Member& member) {
        return member.connection->is_authenticated() ||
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
  return std::ranges::any_of(members_, [&](const Member& other) {
    const Connection& replacement = *other.connection;
    if (&other == &member || !replacement.is_welcomed() || replacement.is_stalled(now))
      return false;
    // Without a working path, the multipath connection waits for one to return.
    if (!member.link_id) {
      return connection.is_stalled(now - kSettleTime) && is_settled(now, replacement) &&
             std::ranges::any_of(links_, &Link::is_joined) && !connection.is_connecting();
    }
    if (other.link_id ? other.link_id != member.link_id : !link->is_joined) return false;
    if (connection.get_status().sent_offset == 0) return true;
    if (!is_settled(now, replacement)) return false;
    return other.link_id ? connection.is_stalled(now) || &other < &member
                         : now - link->join_change_time >= kSettleTime;
  });
}

void ServerConnections::close_superseded_connections(TimePoint now) {
  for (std::size_t index = members_.size(); index-- > 0;) {
    Connection& connection = *members_[index].connection;
    const bool is_unnecessary = is_superseded(now, members_[index]);
    connection.set_draining(is_unnecessary);
    if (is_unnecessary && (!connection.is_authenticated() || connection.is_stalled(now) ||
                           !connection.has_unconfirmed_bytes())) {
      close_connection(index);
    }
  }
}

// Whether a long path can join is known only after two of its round trips, so its own connection
// starts with the SYN that lost the race.
void ServerConnections::continue_spare_handshakes(TimePoint now) {
  for (const Link& link : links_) {
    if (std::ranges::count(members_, link.id, &Member::link_id) > 0) continue;
    const auto source = std::ranges::find_if(members_, [&](const Member& member) {
      const mptcp::PathStatus* path = member.connection->find_path(link.id);
      return path != nullptr && path->has_spare_handshake && path->state != PathState::kActive;
    });
    if (source != members_.end()) open_connection(now, link.id, &source->connection->get_stream());
  }
}

void ServerConnections::open_multipath_connection(TimePoint now, bool is_busy) {
  if (now < multipath_time_ || find_multipath_connection() != nullptr) return;
  const auto is_excluded = [now](const Link& link) {
    return link.strips_options || now < link.isolation_end_time;
  };
  if (!links_.empty() && std::ranges::all_of(links_, is_excluded)) {
    // A plain connection never learns that its link would now pass the options.
    if (!is_busy) return;
    for (Link& link : links_) link.strips_options = false;
    if (std::ranges::all_of(links_, is_excluded)) return;
  }
  open_connection(now, std::nullopt);
}

TimePoint ServerConnections::get_idle_deadline() const {
  const bool may_join = std::ranges::any_of(links_, [this](const Link& link) {
    return !link.strips_options && link.isolation_end_time <= multipath_time_;
  });
  return may_join && find_multipath_connection() == nullptr ? multipath_time_ : kNever;
}

bool ServerConnections::is_covered(TimePoint now, const Link& link) const {
  const auto connection_count = std::ranges::count(members_, link.id, &Member::link_id);
  return std::ranges::any_of(members_, [&](const Member& member) {
    const Connection& connection = *member.connection;
    if (get_interface_use(connection.get_interface_policy(), link.id) == InterfaceUse::kDisabled) {
      return false;
    }
    if (connection.is_connecting()) return true;
    const mptcp::PathStatus* path = connection.find_path(link.id);
    if (connection.is_stalled(now)) {
      // A further handshake would lengthen the queue. See journal/upload-handshake-overload.md.
      return connection.is_handshake_queued() && path != nullptr && path->sent_bytes > 0 &&
             now - connection.get_start_time() < kQueuedHandshakeTimeout * (connection_count + 1);
    }
    if (member.link_id || link.is_joined) return true;
    const bool cannot_join = path != nullptr && (path->state == PathState::kStripsOptions ||
                                                 path->state == PathState::kRewrites);
    return !cannot_join && now - link.join_change_time < Connection::kStallTimeout;
  });
}

void ServerConnections::open_plain_connection(TimePoint now, Link& link) {
  std::vector<std::size_t> indexes;
  for (std::size_t index = 0; index < members_.size(); ++index) {
    if (members_[index].link_id == link.id) indexes.push_back(index);
  }
  if (link.attempt_count > 0) {
    Duration delay = kLinkBackoff.get_delay(link.attempt_count - 1);
    if (indexes.empty() && !is_answering(now)) delay = std::min(delay, Connection::kStallTimeout);
    if (now < link.attempt_time + delay) return;
  }
  // The oldest has had the most time to recover, and the newest too little.
  if (indexes.size() >= kMaxLinkConnectionCount) close_connection(indexes[1]);
  link.attempt_time = now;
  ++link.attempt_count;
  open_connection(now, link.id);
}

void ServerConnections::open_connection(TimePoint now, std::optional<InterfaceId> link_id,
                                        mptcp::Stream* handshake_source) {
  const PoolConfig& config = context_.config;
  const mptcp::ConnectOptions options{.server = server_,
                                      .stream = config.stream,
                                      .interface_policy = make_policy(now, link_id, true),
                                      .congestion_group = config.congestion_group,
                                      .offers_multipath = !link_id || handshake_source != nullptr,
                                      .handshake_source = handshake_source};
  members_.push_back({std::make_unique<Connection>(now, ++context_.counters.opened_connection_count,
                                                   context_.endpoint, *config.tls_context, options,
                                                   pool_id_, context_.observer),
                      link_id});
}

void ServerConnections::close_connection(std::size_t index) {
  context_.closed_path_totals.add_counts(
      members_[index].connection->get_stream().get_status().paths);
  members_.erase(members_.begin() + static_cast<std::ptrdiff_t>(index));
}

mptcp::InterfacePolicy ServerConnections::make_policy(TimePoint now,
                                                      std::optional<InterfaceId> link_id,
                                                      bool is_connecting) const {
  const mptcp::InterfacePolicy& configured = context_.config.interface_policy;
  if (link_id) {
    return {InterfaceUse::kDisabled, {{*link_id, get_interface_use(configured, *link_id)}}};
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

bool ServerConnections::is_starting(TimePoint now, Duration timeout) const {
  if (members_.empty()) return false;
  const Connection& first = *members_.front().connection;
  if (first.get_start_time() != start_time_ || first.is_welcomed()) return false;
  // A terminating proxy also acknowledges for a dead server, but only on plain TCP.
  return !first.is_stalled(now) || (first.is_handshake_queued() &&
                                    first.get_status().is_multipath && now - start_time_ < timeout);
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
