// The opener's SYNs and the replies to them.
#include <algorithm>

#include "transport/mptcp/connection.h"
#include "transport/mptcp/path_manager.h"

namespace haul::mptcp {
namespace {

// A repeated SYN is harmless, so the first interval need not exceed the RTT.
constexpr Duration kFirstSynInterval = 250ms;
// A middlebox may hold stale state for one port, so an attempt then moves to another.
constexpr int kMaxSynCountPerPort = 16;
// How much longer than one more RTT a plain handshake waits for a multipath one.
constexpr Duration kMultipathGrace = 30ms;
// The limits of that wait: for other paths, whose SYNs left at the same time, and for a new SYN.
constexpr Duration kMaxRaceWait = 150ms;
constexpr Duration kMaxRetryWait = 1250ms;
// A new connection delivers data after 3.5 round trips, so on a path with at least this RTT one
// that starts only after a failure is too late for the 2 s failover limit.
constexpr Duration kMinSpareRtt = 350ms;
// After the last SYN of an attempt that lost the race, and after its answer.
constexpr Duration kLateAttemptLifetime = 1s;
constexpr Duration kSpareLifetime = 500ms;

// A listener that has lacked the third ACK for this long is not expected to get it.
constexpr Duration kMaxUnconfirmedSilence = 750ms;

// Whether a join that was refused with reason 1 shows that the peer has no such connection. RFC
// 8684 section 3.2 allows that reason for any refusal, and a token is unknown until the third ACK.
bool is_unknown_to_peer(TimePoint now, const Connection& connection) {
  if (connection.has_working_subflow()) return false;
  const Fallback& fallback = connection.get_fallback();
  return fallback.has_joined() ||
         std::ranges::all_of(connection.get_subflows(), [&](const auto& subflow) {
           return subflow->state != SubflowState::kOpen ||
                  (!fallback.is_confirmed() &&
                   now - subflow->liveness.get_silence_start_time() >= kMaxUnconfirmedSilence);
         });
}

FlowKey get_flow_key(const tcp::Offer& offer) { return {offer.local, offer.remote}; }

tcp::Parameters negotiate_parameters(TimePoint now, const tcp::Offer& offer,
                                     TimePoint first_send_time, const wire::Segment& syn_ack) {
  return {offer, tcp::read_peer_offer(syn_ack),
          tcp::measure_handshake_rtt(now, first_send_time, offer, syn_ack)};
}

}  // namespace

TimePoint PathManager::run_attempt(TimePoint now, Path& path, std::unique_ptr<Attempt>& attempt,
                                   AttemptKind kind) {
  const auto get_next_send_time = [&] {
    const Duration backoff = kFirstSynInterval * (1 << std::min(attempt->send_count - 1, 10));
    return attempt->last_send_time +
           from_seconds(to_seconds(std::min(backoff, probe_interval_)) * attempt->jitter);
  };
  if (attempt && now < get_next_send_time()) return get_next_send_time();
  if (!attempt || attempt->send_count % kMaxSynCountPerPort == 0) {
    const int send_count = attempt ? attempt->send_count : 0;
    cancel_attempt(attempt);
    attempt = create_attempt(now, path, kind);
    if (!attempt) return now + probe_interval_;
    attempt->send_count = send_count;
  }
  send_syn(now, *attempt);
  if (attempt->send_count == 4) connection_.raise_event();  // The path now counts as down.
  return get_next_send_time();
}

std::unique_ptr<PathManager::Attempt> PathManager::create_attempt(TimePoint now, const Path& path,
                                                                  AttemptKind kind) {
  const RemoteAddress& remote = *select_remote_address(path);
  const auto local = context_.select_local_address(path.interface.address, remote.address);
  if (!local) return nullptr;
  auto attempt = std::make_unique<Attempt>(Attempt{
      .kind = kind,
      .offer = {.local = *local,
                .remote = remote.address,
                .initial_sequence = context_.random.draw_u32(),
                .mtu = path.interface.mtu,
                .receive_buffer_size =
                    static_cast<std::uint32_t>(connection_.get_config().receive_buffer_size)},
      .identity = {.route = {.interface_id = path.interface.id},
                   .is_backup = path.use == InterfaceUse::kBackup},
      .nonce = context_.random.draw_u32(),
      .first_send_time = now});
  if (kind == AttemptKind::kJoin) {
    attempt->identity.local_address_id = allocate_address_id();
    ++context_.counters[Counter::kJoinsAttempted];
  }
  context_.flows.emplace(get_flow_key(attempt->offer), FlowOwner{.connection = &connection_});
  return attempt;
}

// Each subflow gets its own address ID, so that REMOVE_ADDR names it and not its replacement.
std::uint8_t PathManager::allocate_address_id() {
  const auto has_last_id = [&](const auto& subflow) {
    return subflow->identity.local_address_id == last_address_id_;
  };
  for (int count = 0; count < UINT8_MAX; ++count) {
    last_address_id_ = last_address_id_ % UINT8_MAX + 1;
    if (std::ranges::none_of(connection_.get_subflows(), has_last_id)) break;
  }
  return last_address_id_;
}

void PathManager::send_syn(TimePoint now, Attempt& attempt) {
  wire::Segment syn = tcp::make_syn(now, attempt.offer);
  if (attempt.kind == AttemptKind::kCapable) syn.options.mp_capable = make_mp_capable();
  if (attempt.kind == AttemptKind::kJoin) {
    syn.options.mp_join_syn = {.is_backup = attempt.identity.is_backup,
                               .address_id = attempt.identity.local_address_id,
                               .token = connection_.get_remote_key().token,
                               .nonce = attempt.nonce};
  }
  context_.enqueue_control_segment(attempt.identity.route, syn);
  ++attempt.send_count;
  attempt.last_send_time = now;
  attempt.jitter = 1 - context_.random.draw_fraction() / 4;
}

void PathManager::cancel_attempt(std::unique_ptr<Attempt>& attempt) {
  if (attempt) context_.flows.erase(get_flow_key(attempt->offer));
  attempt.reset();
}

void PathManager::discard_candidate(std::unique_ptr<Candidate>& candidate) {
  if (candidate) context_.flows.erase(get_flow_key(candidate->parameters.offer));
  candidate.reset();
}

void PathManager::cancel_joins() {
  for (Path& path : paths_) cancel_attempt(path.attempt);
}

void PathManager::cancel_attempts() {
  discard_candidate(candidate_);
  for (Path& path : paths_) {
    cancel_attempt(path.attempt);
    cancel_attempt(path.plain_attempt);
    cancel_attempt(path.late_attempt);
    discard_candidate(path.spare);
  }
}

void PathManager::handle_handshake_reply(TimePoint now, const Route& route,
                                         const wire::Segment& segment) {
  last_turn_time_ = now;
  for (Path& path : paths_) {
    for (std::unique_ptr<Attempt>* slot :
         {&path.attempt, &path.plain_attempt, &path.late_attempt}) {
      if (!*slot || (*slot)->offer.local != segment.destination ||
          (*slot)->offer.remote != segment.source)
        continue;
      const Attempt attempt = **slot;
      const bool is_reset = segment.has_flag(wire::kRst);
      if (!segment.has_flag(wire::kAck)) return;
      if (segment.ack != attempt.offer.initial_sequence + 1) {
        // The peer holds an earlier flow on these ports (RFC 9293 section 3.5.1).
        if (!is_reset) context_.enqueue_control_segment(route, tcp::make_reset_reply(segment));
        return;
      }
      if (!is_reset && !segment.has_flag(wire::kSyn)) return;
      cancel_attempt(*slot);
      if (slot == &path.late_attempt) {
        if (!is_reset) keep_spare_handshake(now, make_candidate(now, attempt, segment));
      } else if (is_reset) {
        handle_refusal(now, path, attempt.kind, segment.options);
      } else if (attempt.kind == AttemptKind::kJoin) {
        handle_join_syn_ack(now, path, attempt, segment);
      } else {
        handle_first_syn_ack(now, path, attempt, segment);
      }
      return;
    }
  }
}

void PathManager::handle_refusal(TimePoint now, Path& path, AttemptKind kind,
                                 const wire::Options& options) {
  if (kind != AttemptKind::kJoin) {
    record_failure(now, path, CloseCause::kRefused);
    const bool are_all_refused = std::ranges::all_of(paths_, [&](const Path& other) {
      return other.use == InterfaceUse::kDisabled || select_remote_address(other) == nullptr ||
             other.last_cause == CloseCause::kRefused;
    });
    if (are_all_refused && !candidate_) connection_.fail(StreamFailure::kRefused);
    return;
  }
  ++context_.counters[Counter::kJoinsResetByPeer];
  const auto reason = options.mp_tcp_reset.value_or(wire::MpTcpReset{}).reason;
  record_failure(
      now, path,
      reason == wire::ResetReason::kProhibited ? CloseCause::kRefused : CloseCause::kFailed);
  if (reason == wire::ResetReason::kMptcpError && is_unknown_to_peer(now, connection_)) {
    connection_.fail(StreamFailure::kUnknownToPeer);
  }
}

PathManager::Candidate PathManager::make_candidate(TimePoint now, const Attempt& attempt,
                                                   const wire::Segment& syn_ack) {
  Candidate candidate{
      .parameters = negotiate_parameters(now, attempt.offer, attempt.first_send_time, syn_ack),
      .identity = attempt.identity,
      .reset = tcp::make_reset_reply(syn_ack),
      .deadline = now};
  if (attempt.kind != AttemptKind::kCapable) return candidate;
  const auto& option = syn_ack.options.mp_capable;
  // A middlebox that mirrors the SYN's option returns it without a key.
  if (option && option->sender_key && !option->receiver_key && option->version == 1 &&
      is_usable(*option)) {
    candidate.remote_key = option->sender_key;
    candidate.allows_joins_to_source = (option->flags & wire::MpCapable::kNoJoinsToSource) == 0;
  } else {
    candidate.cause =
        option ? Counter::kFallbackUnusableOption : Counter::kFallbackSynAckWithoutOption;
  }
  return candidate;
}

void PathManager::handle_first_syn_ack(TimePoint now, Path& path, const Attempt& attempt,
                                       const wire::Segment& segment) {
  Candidate candidate = make_candidate(now, attempt, segment);
  if (candidate.remote_key) return establish_connection(now, candidate);

  if (attempt.kind == AttemptKind::kCapable) {
    record_failure(now, path, CloseCause::kStripsOptions);
  } else if (offers_multipath_) {
    // The path works now, so one more MP_CAPABLE distinguishes an outage from a middlebox.
    candidate.cause = Counter::kFallbackSynTimeout;
    if (path.attempt) send_syn(now, *path.attempt);
  }
  if (offers_multipath_ &&
      std::ranges::any_of(paths_, [](const Path& other) { return other.attempt != nullptr; })) {
    const Duration max_wait = attempt.kind == AttemptKind::kPlain ? kMaxRetryWait : kMaxRaceWait;
    candidate.deadline =
        now + std::min(candidate.parameters.handshake_rtt * 5 / 4 + kMultipathGrace, max_wait);
  } else if (candidate_) {
    candidate_->deadline = now;
  }
  if (candidate_) {
    if (candidate_->identity.route.interface_id != path.interface.id)
      keep_spare_handshake(now, candidate);
    return;
  }
  candidate_ = std::make_unique<Candidate>(candidate);
  // Without its flow, the SYN/ACK for a repeated SYN would be answered with a RST.
  context_.flows.emplace(get_flow_key(attempt.offer), FlowOwner{.connection = &connection_});
}

void PathManager::establish_connection(TimePoint now, const Candidate& candidate) {
  const SubflowIdentity& identity = candidate.identity;
  first_handshake_rtt_ = candidate.parameters.handshake_rtt;
  if (candidate_) keep_spare_handshake(now, *std::exchange(candidate_, nullptr));
  for (Path& path : paths_) {
    if (path.interface.id != identity.route.interface_id)
      path.late_attempt = std::move(path.attempt);
    cancel_attempt(path.attempt);
    cancel_attempt(path.plain_attempt);
  }
  discard_candidate(find_path(identity.route.interface_id)->spare);
  if (candidate.cause) ++context_.counters[*candidate.cause];
  if (!candidate.allows_joins_to_source) remove_remote_address(0);
  Subflow& subflow =
      connection_.establish(now, candidate.parameters, identity, candidate.remote_key);
  subflow.flow.get_receiver().request_ack();
  subflow.identity.is_backup = find_path(identity.route.interface_id)->use == InterfaceUse::kBackup;
  if (subflow.identity.is_backup) subflow.pending_priority_count = 2;
}

void PathManager::keep_spare_handshake(TimePoint now, Candidate candidate) {
  Path& path = *find_path(candidate.identity.route.interface_id);
  discard_candidate(path.spare);
  const Duration rtt = candidate.parameters.handshake_rtt;
  // An overloaded server delays every path alike, and must not get a second handshake for that.
  const bool is_needed = rtt >= kMinSpareRtt &&
                         (!candidate.remote_key || connection_.get_fallback().has_fallen_back() ||
                          rtt >= 2 * first_handshake_rtt_);
  candidate.deadline = is_needed ? now + kSpareLifetime : now;
  context_.flows[get_flow_key(candidate.parameters.offer)] = {.connection = &connection_};
  path.spare = std::make_unique<Candidate>(candidate);
  expire_spare_handshake(now, path);
  if (is_needed) connection_.raise_event();
}

void PathManager::take_spare_handshake(PathManager& source) {
  for (Path& path : source.paths_) {
    if (!path.spare || get_interface_use(policy_, path.interface.id) == InterfaceUse::kDisabled) {
      continue;
    }
    // The interface may be removed before the first turn, which then discards the candidate.
    paths_.push_back({.interface = path.interface, .history = {.interface_id = path.interface.id}});
    candidate_ = std::move(path.spare);
    candidate_->deadline = start_time_;
    context_.flows[get_flow_key(candidate_->parameters.offer)] = {.connection = &connection_};
    return;
  }
}

TimePoint PathManager::expire_spare_handshake(TimePoint now, Path& path) {
  if (path.spare && path.spare->deadline <= now) {
    context_.enqueue_control_segment(path.spare->identity.route, path.spare->reset);
    discard_candidate(path.spare);
  }
  const auto get_attempt_deadline = [&] {
    return path.late_attempt ? path.late_attempt->last_send_time + kLateAttemptLifetime : kNever;
  };
  if (get_attempt_deadline() <= now) cancel_attempt(path.late_attempt);
  return std::min(get_attempt_deadline(), path.spare ? path.spare->deadline : kNever);
}

void PathManager::handle_join_syn_ack(TimePoint now, Path& path, const Attempt& attempt,
                                      const wire::Segment& segment) {
  const auto& option = segment.options.mp_join_syn_ack;
  const JoinParty local{connection_.get_local_key().value, attempt.nonce};
  const JoinParty remote{connection_.get_remote_key().value, option ? option->nonce : 0};
  if (!option || option->truncated_hmac != compute_syn_ack_hmac(remote, local)) {
    ++context_.counters[option ? Counter::kJoinRefusedBadHmac : Counter::kJoinRefusedMissingOption];
    wire::Segment reset = tcp::make_reset_reply(segment);
    reset.options.mp_tcp_reset = {.reason = wire::ResetReason::kMptcpError};
    context_.enqueue_control_segment(attempt.identity.route, reset);
    record_failure(now, path, option ? CloseCause::kFailed : CloseCause::kStripsOptions);
    return;
  }
  SubflowIdentity identity = attempt.identity;
  identity.remote_address_id = option->address_id;
  identity.is_backup = path.use == InterfaceUse::kBackup;
  identity.is_peer_backup = option->is_backup;
  Subflow& subflow = connection_.add_subflow(
      now, negotiate_parameters(now, attempt.offer, attempt.first_send_time, segment), identity);
  subflow.state = SubflowState::kJoining;
  subflow.join = std::make_unique<JoinRetransmission>(
      JoinRetransmission{.option = compute_join_ack(local, remote), .next_send_time = now});
}

}  // namespace haul::mptcp
