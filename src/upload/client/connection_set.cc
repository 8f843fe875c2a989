#include "upload/client/connection_set.h"

#include "upload/client/standby_policy.h"

namespace haul::upload {
namespace {

// An authenticated message after this much silence ends an outage.
constexpr Duration kMinOutageTime = 2s;
constexpr Duration kProbeInterval = 1s;
constexpr Duration kFinalProbeInterval = 200ms;
constexpr Duration kFinalProbingTime = 5s;  // Before the deadline.
constexpr Duration kRaceInterval = 500ms;
constexpr Duration kChallengeDelayStep = 2s;
constexpr Duration kMaxChallengeDelay = 6s;
// For this long after a rate comparison, a connection is replaced after this long without a commit.
constexpr Duration kRedundancyTime = 2s;
constexpr Duration kRedundancyTimeout = 1s;
// For this long after a stall, an answered challenger sends beside the active connection.
constexpr Duration kRecoveryTime = 1s;
constexpr std::size_t kMaxChallengerCount = 4;
constexpr std::uint32_t kRedundantBacklogLimit = 32 * kKibibyte;
// How long a connection attempt is protected from replacement.
constexpr Duration kAttemptTime = 5s;
// Multiplied by the number of handshakes that are waiting.
constexpr Duration kQueuedHandshakeTimeout = 5s;
// A connection that lasted this long is not part of a failure loop.
constexpr Duration kMinUsefulLifetime = 5s;
constexpr Duration kMoveRetryDelay = 30s;

// True if another connection to the same server has no better prospects than `connection`.
bool is_attempt_viable(TimePoint now, const Connection& connection) {
  return !connection.handshake_interfaces && !connection.is_delivery_overdue(now) &&
         (connection.is_connecting() || connection.get_health(now) != Health::kStalled);
}

// True if the server acknowledges the TLS handshake but has not finished it, as under overload.
bool is_handshake_queued(const Connection& connection) {
  return !connection.session.is_authenticated() &&
         connection.session.get_status().acked_offset > 0 && connection.has_active_path();
}

void demote_to_standby(Connection& connection) {
  connection.sender.close_all_openings();
  connection.role = ConnectionRole::kStandby;
}

}  // namespace

ConnectionSet::ConnectionSet(ClientDriver& driver, const ClientConfig& config, UploadQueue& queue,
                             mptcp::StreamObserver& observer)
    : driver_(driver),
      config_(config),
      queue_(queue),
      observer_(observer),
      servers_(config.servers),
      policy_(config.interface_policy) {}

void ConnectionSet::receive_replies(TimePoint now) {
  // The active connection comes first, so that its recovery precedes a challenger's answer.
  Connection* const previous_active = active_;
  if (previous_active != nullptr) receive_from(now, *previous_active);
  for (const auto& connection : connections_) {
    if (connection.get() != previous_active) receive_from(now, *connection);
  }
  remove_closed_connections();
}

void ConnectionSet::receive_from(TimePoint now, Connection& connection) {
  ClientSession& session = connection.session;
  const std::vector<UploadReply> replies = session.receive_replies(now);
  connection.sender.track_delivery();
  if (session.get_last_message_time() == now &&
      now - std::exchange(last_message_time_, now) >= kMinOutageTime) {
    queue_.extend_deadline(now);
  }
  if (session.is_authenticated() && !connection.has_answered) handle_answer(now, connection);
  if (const auto servers = session.take_preferred_servers()) {
    servers_.set_preferred_servers(*servers);
    request_supervision();
  }
  for (const UploadReply& reply : replies) {
    if (!connection.sender.is_expected(reply)) continue;
    update_answered_role(now, connection);
    if (connection.role == ConnectionRole::kStandby) break;
    if (&connection != active_ && connection.role != ConnectionRole::kDuplicate) {
      // A server that cannot open the upload either is no better than the active one.
      const auto* failed = std::get_if<Failed>(&reply);
      if (failed == nullptr || !failed->should_reopen) promote_connection(now, connection);
    }
    connection.sender.handle_reply(now, reply);
  }
  if (session.get_failure()) handle_failure(now, connection);
}

// A connection that is a challenger after this call takes over.
void ConnectionSet::update_answered_role(TimePoint now, Connection& connection) {
  if (active_ == nullptr || !active_->session.is_authenticated()) return;
  if (connection.role == ConnectionRole::kDuplicate) {
    if (!may_challenge(now) || active_->get_health(now) == Health::kWorking ||
        connection.get_health(now) != Health::kWorking) {
      return;
    }
    probe_.reset();
    connection.role = ConnectionRole::kChallenger;
  } else if (connection.role == ConnectionRole::kChallenger &&
             get_active_health(now) == Health::kWorking) {
    if (is_recovery_unproven(now) && may_compare(connection)) return start_probe(now, connection);
    demote_to_standby(connection);
  }
}

// The first replies after a stall may confirm only bytes that had arrived before it, or one record
// of a path that is too slow to deliver the next in time.
bool ConnectionSet::is_recovery_unproven(TimePoint now) const { return now < recovery_end_time_; }

void ConnectionSet::handle_answer(TimePoint now, Connection& connection) {
  connection.has_answered = true;
  connection.handshake_interfaces.reset();
  servers_.record_answer(connection.session.get_server());
  last_error_.clear();
  request_supervision();
  // With nothing to open there is no reply to wait for.
  if (connection.role != ConnectionRole::kStandby && &connection != active_ &&
      !connection.sender.has_open_handles()) {
    promote_connection(now, connection);
  }
}

void ConnectionSet::handle_failure(TimePoint now, Connection& connection) {
  const SessionFailure& failure = *connection.session.get_failure();
  connection.is_closed = true;
  last_error_ = failure.error.message;
  counters_.record_failure_count += failure.is_record_failure ? 1 : 0;
  rewrite_tracker_.record_rewrite(now, failure.rewriting_interfaces);
  if (connection.role == ConnectionRole::kStandby ||
      connection.role == ConnectionRole::kDuplicate) {
    next_standby_time_ = now + (connection.has_answered ? kProbeInterval : kStandbyRetryDelay);
    return;
  }
  const bool was_useful =
      connection.has_answered && (queue_.get_last_progress_time() > connection.start_time ||
                                  now - connection.start_time >= kMinUsefulLifetime);
  const SocketAddress& server = connection.session.get_server();
  servers_.record_failure(now, server, failure.error, was_useful, driver_.get_random());
  if (failure.rewriting_interfaces.empty()) servers_.record_stall(server);
  next_race_time_ = now;
  if (servers_.is_refused_by_all()) queue_.fail_all_uploads(failure.error);
}

void ConnectionSet::promote_connection(TimePoint now, Connection& connection) {
  if (connection.role == ConnectionRole::kDuplicate) probe_.reset();
  stop_probe();
  if (active_ != nullptr) {
    if (is_commit_overdue(now)) {
      commit_timeout_.record_move(now);
      next_move_time_ = now + kMoveRetryDelay;
    }
    counters_.takeover_count += active_->has_answered ? 1 : 0;
    if (connection.role == ConnectionRole::kChallenger) {
      redundancy_end_time_ = {};
      delay_challenge_after_takeover(now);
    }
    // The challenger's path may pass only small packets, so the replaced connection goes on sending
    // what it holds, as a standby. Closing discards only what is in flight.
    if (connection.role == ConnectionRole::kChallenger &&
        active_->get_health(now) == Health::kStalled) {
      const std::vector<InterfaceId> suspects = active_->session.find_stall_suspects();
      rewrite_tracker_.record_rewrite(now, suspects);
      active_->is_closed |= !suspects.empty() || !active_->has_active_path();
    }
    demote_to_standby(*active_);
  }
  active_ = &connection;
  active_->role = ConnectionRole::kActive;
  promotion_time_ = now;
  request_supervision();
}

// Replacing each new connection before its transport has recovered, as from an MTU black hole,
// would never make progress.
void ConnectionSet::delay_challenge_after_takeover(TimePoint now) {
  const bool was_productive = queue_.get_last_progress_time() > active_->start_time;
  unproductive_takeover_count_ = was_productive ? 0 : unproductive_takeover_count_ + 1;
  if (unproductive_takeover_count_ < 2) return;
  next_challenge_time_ =
      now + std::min((unproductive_takeover_count_ - 1) * kChallengeDelayStep, kMaxChallengeDelay);
}

void ConnectionSet::stop_probe() {
  if (probe_) demote_to_standby(probe_->get_duplicate());
  probe_.reset();
}

// After a rate comparison, a connection can advance with bytes that the other one has delivered.
bool ConnectionSet::is_active_redundant(TimePoint now) const {
  return now < redundancy_end_time_ && !queue_.is_empty() &&
         now - std::max(queue_.get_last_progress_time(), last_probe_start_time_) >=
             kRedundancyTimeout;
}

Health ConnectionSet::get_active_health(TimePoint now) const {
  if (is_active_redundant(now)) return Health::kStalled;
  return active_ == nullptr || is_commit_overdue(now) ? Health::kStalled : get_path_health(now);
}

// During a rate comparison, the slower connection is expected to send redundant bytes.
Health ConnectionSet::get_path_health(TimePoint now) const {
  const bool is_overdue = !probe_ && active_->is_delivery_overdue(now);
  return std::max(active_->get_health(now), is_overdue ? Health::kSuspect : Health::kWorking);
}

bool ConnectionSet::is_commit_overdue(TimePoint now) const {
  return servers_.get_server_count() > 1 &&
         active_->session.get_stall_detector().get_commit_wait_time() <=
             now - commit_timeout_.get_duration(now);
}

void ConnectionSet::remove_closed_connections() {
  if (probe_ && (active_->is_closed || probe_->get_duplicate().is_closed)) stop_probe();
  std::erase_if(connections_, [this](const std::unique_ptr<Connection>& connection) {
    if (!connection->is_closed) return false;
    if (connection.get() == active_) active_ = nullptr;
    closed_path_totals_.add_counts(connection->session.get_stream().get_status().paths);
    request_supervision();
    return true;
  });
}

void ConnectionSet::close_all_connections() {
  for (const auto& connection : connections_) connection->is_closed = true;
  remove_closed_connections();
  next_supervision_time_ = kNever;
}

void ConnectionSet::supervise_connections(TimePoint now, bool is_busy) {
  // An idle client has no timer, so each of its rare events is a reason to look.
  if (now < next_supervision_time_ && next_supervision_time_ != kNever) return;
  for (const auto& connection : connections_) connection->session.refresh_status(now);
  apply_interface_policy(now);
  if (active_ == nullptr) replace_missing_connection(now);
  if (is_busy) continue_spare_handshakes(now);
  close_superseded_handshakes();
  if (active_ != nullptr && !active_->sender.is_commit_expected()) {
    active_->session.get_stall_detector().handle_commit();
  }
  if (active_ != nullptr) {
    commit_timeout_.record_wait(now, active_->session.get_stall_detector().get_commit_wait_time());
  }
  if (probe_) {
    if (now >= redundancy_end_time_) last_probe_start_time_ = now;
    redundancy_end_time_ = now + kRedundancyTime;
  }
  const Health health = get_active_health(now);
  if (health == Health::kStalled ||
      (health == Health::kSuspect && active_->is_delivery_overdue(now))) {
    recovery_end_time_ = now + kRecoveryTime;
  }
  if (health != Health::kWorking) {
    if (is_busy) open_failover_standby(now);
    challenge_active_connection(now, health);
  } else if (active_->session.is_authenticated()) {
    withdraw_challengers(now);
    move_to_preferred_server(now);
    maintain_standbys(now, is_busy);
    select_best_connection(now, is_busy);
  }
  remove_closed_connections();
  schedule_supervision(now, is_busy);
}

void ConnectionSet::schedule_supervision(TimePoint now, bool is_busy) {
  if (active_ == nullptr) {
    next_supervision_time_ = std::min(servers_.find_next_retry_time(now), now + kProbeInterval);
    return;
  }
  const bool is_waiting = is_busy || std::ranges::any_of(connections_, [](const auto& connection) {
                            return connection->is_reply_expected();
                          });
  const bool is_simple = connections_.size() == 1 && active_->is_multipath() &&
                         !active_->is_new(now) && active_->get_health(now) == Health::kWorking;
  const Duration interval = is_simple ? kMultipathProgressInterval : kFallbackProgressInterval / 2;
  next_supervision_time_ = is_waiting ? now + interval : kNever;
}

void ConnectionSet::apply_interface_policy(TimePoint now) {
  policy_ = rewrite_tracker_.demote_interfaces(now, config_.interface_policy,
                                               driver_.get_endpoint().get_interfaces());
  const bool is_final = queue_.get_deadline() <= now + kFinalProbingTime;
  for (const auto& connection : connections_) {
    mptcp::Stream& stream = connection->session.get_stream();
    stream.set_probe_interval(is_final ? kFinalProbeInterval : kProbeInterval);
    mptcp::InterfacePolicy policy = make_policy(connection->handshake_interfaces);
    if (policy == connection->policy) continue;
    connection->policy = policy;
    stream.set_interface_policy(std::move(policy));
  }
}

void ConnectionSet::replace_missing_connection(TimePoint now) {
  if (connections_.empty()) {
    const auto server = servers_.select_server(now, [](const SocketAddress&) { return true; });
    if (server) promote_connection(now, open_connection(now, *server, ConnectionRole::kActive));
    return;
  }
  // The others, and any new connection, race as challengers.
  challenge_active_connection(now, Health::kSuspect);
  const auto& best = std::ranges::min_element(connections_, {}, [&](const auto& connection) {
    return std::tuple(!connection->has_answered, connection->get_health(now),
                      !has_preferred_path(*connection, policy_));
  });
  ++counters_.takeover_count;
  promote_connection(now, **best);
}

bool ConnectionSet::may_challenge(TimePoint now) const {
  return active_ == nullptr || queue_.get_last_progress_time() > active_->start_time ||
         now >= next_challenge_time_;
}

void ConnectionSet::challenge_active_connection(TimePoint now, Health health) {
  if (!may_challenge(now)) return;
  // A standby leads to the same server, so it helps only if the fault is on the path. The duplicate
  // of a rate comparison goes on sending, and takes over in receive_from().
  if (active_ == nullptr || get_path_health(now) != Health::kWorking || is_active_redundant(now)) {
    for (const auto& connection : connections_) {
      if (connection->role != ConnectionRole::kStandby) continue;
      // A replaced connection on the same path would only repeat the active one's flight.
      if (health == Health::kSuspect && active_ != nullptr &&
          has_common_interface(*connection, *active_))
        continue;
      connection->role = ConnectionRole::kChallenger;
    }
  }
  if (health != Health::kStalled || active_ == nullptr) return;
  servers_.record_stall(active_->session.get_server());
  if (now >= next_race_time_) race_new_connection(now);
}

void ConnectionSet::race_new_connection(TimePoint now) {
  // A further handshake would lengthen the queue. See journal/upload-handshake-overload.md.
  std::uint32_t queued_count = 0;
  TimePoint last_start_time;
  bool is_queue_confirmed = false;
  for (const auto& connection : connections_) {
    if (!is_handshake_queued(*connection)) continue;
    ++queued_count;
    last_start_time = std::max(last_start_time, connection->start_time);
    // A terminating proxy also acknowledges for a dead server, but only on plain TCP.
    is_queue_confirmed |= connection->is_multipath();
  }
  const bool is_waiting = now < last_start_time + kQueuedHandshakeTimeout * queued_count;
  if (is_waiting && is_queue_confirmed) return;

  Connection* replaced = nullptr;
  if (count_connections(ConnectionRole::kChallenger) >= kMaxChallengerCount) {
    const auto oldest = std::ranges::find_if(connections_, [now](const auto& connection) {
      return connection->role == ConnectionRole::kChallenger &&
             connection->get_health(now) == Health::kStalled &&
             now - connection->start_time >= kAttemptTime;
    });
    if (oldest == connections_.end()) return;
    replaced = oldest->get();
  }
  const auto server = servers_.select_server(now, [&](const SocketAddress& address) {
    return std::ranges::none_of(connections_, [&](const auto& connection) {
      if (connection->session.get_server() != address) return false;
      if (is_waiting && is_handshake_queued(*connection)) return true;
      return is_attempt_viable(now, *connection) &&
             !(connection.get() == active_ && is_active_redundant(now));
    });
  });
  if (!server) return;
  if (replaced != nullptr) replaced->is_closed = true;
  open_connection(now, *server, ConnectionRole::kChallenger);
  next_race_time_ = now + kRaceInterval;
}

void ConnectionSet::withdraw_challengers(TimePoint now) {
  servers_.record_answer(active_->session.get_server());
  for (const auto& connection : connections_) {
    const bool is_failed_successor =
        connection->role == ConnectionRole::kSuccessor &&
        connection->get_health(now) == Health::kStalled &&
        (connection->has_answered || now - connection->start_time >= kAttemptTime);
    if (connection->role != ConnectionRole::kChallenger && !is_failed_successor) continue;
    connection->is_closed |= connection->get_health(now) == Health::kStalled ||
                             (!connection->has_answered && !connection->handshake_interfaces);
    if (!connection->is_closed && is_recovery_unproven(now) && may_compare(*connection)) continue;
    demote_to_standby(*connection);
  }
}

void ConnectionSet::move_to_preferred_server(TimePoint now) {
  if (servers_.is_preferred(active_->session.get_server()) || now < next_move_time_) return;
  const auto server = servers_.select_server(
      now, [this](const SocketAddress& address) { return servers_.is_preferred(address); });
  if (!server) return;
  next_move_time_ = now + kMoveRetryDelay;
  open_connection(now, *server, ConnectionRole::kSuccessor);
}

void ConnectionSet::send_uploads(TimePoint now, bool is_paused) {
  for (const auto& connection : connections_) {
    Sender& sender = connection->sender;
    const bool may_open = connection->role != ConnectionRole::kStandby && !is_paused;
    const bool may_send = connection->role == ConnectionRole::kActive ||
                          connection->role == ConnectionRole::kDuplicate;
    // Bytes in the send buffer must be sent even after the server has reported that it has them.
    const bool may_be_redundant = probe_ || !sender.has_opened_upload();
    connection->session.get_stream().set_backlog_limit(
        may_be_redundant ? std::optional(kRedundantBacklogLimit) : std::nullopt);
    sender.update_openings(now, may_open);
    while (may_send && !is_paused) {
      const std::uint64_t sent_bytes = sender.send_payload(now);
      counters_.payload_bytes += sent_bytes;
      if (sent_bytes == 0 || connection->session.get_payload_capacity() == 0) break;
      sender.update_openings(now, may_open);
    }
    connection->session.flush_messages(now);
  }
}

TimePoint ConnectionSet::get_next_deadline() const {
  return active_ == nullptr ? next_supervision_time_
                            : std::min(next_supervision_time_, active_->sender.get_next_deadline());
}

Connection& ConnectionSet::open_connection(TimePoint now, const SocketAddress& server,
                                           ConnectionRole role,
                                           std::optional<std::vector<InterfaceId>> interfaces,
                                           mptcp::Stream* handshake_source) {
  const mptcp::ConnectOptions options{.server = server,
                                      .stream = config_.stream,
                                      .interface_policy = make_policy(interfaces),
                                      .congestion_group = config_.congestion_group,
                                      .handshake_source = handshake_source};
  Connection& connection = *connections_.emplace_back(std::make_unique<Connection>(
      now, driver_.get_endpoint(), *config_.tls_context, options, observer_, queue_));
  connection.role = role;
  connection.handshake_interfaces = std::move(interfaces);
  ++counters_.opened_connection_count;
  return connection;
}

mptcp::InterfacePolicy ConnectionSet::make_policy(
    const std::optional<std::vector<InterfaceId>>& interfaces) const {
  if (!interfaces) return policy_;
  mptcp::InterfacePolicy policy{.default_use = mptcp::InterfaceUse::kDisabled};
  for (const InterfaceId id : *interfaces) policy.overrides[id] = get_interface_use(policy_, id);
  return policy;
}

std::size_t ConnectionSet::count_connections(ConnectionRole role) const {
  return std::ranges::count(connections_, role,
                            [](const auto& connection) { return connection->role; });
}

void ConnectionSet::summarize(TimePoint now, ClientStatus& status) const {
  status.counters = counters_;
  status.connection_count = connections_.size();
  status.last_error = last_error_;
  PathTotals totals = closed_path_totals_;
  for (const auto& connection : connections_) {
    const mptcp::StreamStatus stream_status = connection->session.get_stream().get_status();
    if (connection.get() != active_) {
      totals.add_counts(stream_status.paths);
      continue;
    }
    totals.add_active_paths(stream_status.paths);
    status.is_multipath = stream_status.is_multipath;
    if (connection->has_answered) status.server = connection->session.get_server();
  }
  status.paths = totals.list_paths();
  for (mptcp::PathStatus& path : status.paths) {
    if (rewrite_tracker_.is_avoided(now, path.interface_id))
      path.state = mptcp::PathState::kRewrites;
  }
}

std::string ConnectionSet::describe_stall(TimePoint now) const {
  if (driver_.get_endpoint().get_interfaces().empty()) {
    return "no network interface has a route to a server";
  }
  if (active_ != nullptr && active_->has_answered && active_->get_health(now) != Health::kStalled) {
    if (!active_->sender.get_reopen_cause().empty()) return active_->sender.get_reopen_cause();
    return fmt::format("server {} answers but does not commit",
                       active_->session.get_server().to_string());
  }
  if (!last_error_.empty() || active_ == nullptr) return last_error_;
  if (last_message_time_ != TimePoint{} && now - last_message_time_ < kAttemptTime) {
    return fmt::format("server {} answers, but every connection to it stalls",
                       active_->session.get_server().to_string());
  }
  return fmt::format("server {} is unreachable on every path",
                     active_->session.get_server().to_string());
}

}  // namespace haul::upload
