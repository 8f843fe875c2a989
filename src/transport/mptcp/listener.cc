#include "transport/mptcp/listener.h"

#include <algorithm>

#include "transport/mptcp/connection.h"
#include "transport/mptcp/steering.h"

namespace haul::mptcp {

using wire::ResetReason;

Listener::Listener(Context& context, ListenOptions options, AcceptHandler handler)
    : context_(context),
      options_(std::move(options)),
      handler_(std::move(handler)),
      pending_connections_(options_.max_pending_handshake_count),
      pending_joins_(std::max<std::size_t>(1, options_.max_pending_handshake_count)),
      cookies_(context.random) {}

bool Listener::is_listening_on(const SocketAddress& address) const {
  return std::ranges::any_of(options_.addresses, [&](const SocketAddress& listening) {
    return (listening.port == address.port || listening.port == 0) &&
           (listening.ip == address.ip || listening.ip.is_unspecified());
  });
}

void Listener::handle_segment(TimePoint now, const Route& route, const FlowKey& flow,
                              const wire::Segment& segment) {
  const Request request{now, route, flow, segment};
  if (segment.has_flag(wire::kRst)) {
    handle_reset(request);
  } else if (segment.has_flag(wire::kAck)) {
    handle_ack(request);
  } else if (segment.has_flag(wire::kSyn) && context_.load.should_drop_syns()) {
    ++context_.counters[Counter::kSynsDroppedForLoad];
  } else if (segment.has_flag(wire::kSyn) && segment.options.mp_join_syn) {
    handle_join_syn(request);
  } else if (segment.has_flag(wire::kSyn)) {
    handle_first_syn(request);
  }
}

void Listener::handle_first_syn(const Request& request) {
  if (!can_accept_connection(request)) {
    refuse(request, Counter::kConnectionsRefused, std::nullopt);
    return;
  }
  PendingHandshake handshake{.peer = tcp::read_peer_offer(request.segment),
                             .start_time = request.now};
  PendingHandshake* previous = pending_connections_.find(request.flow);
  if (previous != nullptr && previous->peer.initial_sequence == request.segment.sequence) {
    handshake.initial_sequence = previous->initial_sequence;
    handshake.local_key = previous->local_key;
    previous->peer = handshake.peer;
  } else {
    const bool uses_cookie = pending_connections_.is_full();
    handshake.initial_sequence = add_shard_bits(
        uses_cookie ? cookies_.create_cookie(request.now, request.flow, handshake.peer)
                    : context_.random.draw_u32());
    const auto& option = request.segment.options.mp_capable;
    if (option && !option->sender_key && is_usable(*option)) {
      handshake.local_key = select_key(request.flow, handshake.initial_sequence);
    }
    pending_joins_.erase(request.flow);
    if (uses_cookie) {
      pending_connections_.erase(request.flow);
      cookie_expiry_time_ = request.now + HandshakeTable::kLifetime;
      ++context_.counters[Counter::kSynCookiesSent];
    } else {
      pending_connections_.insert(request.flow, handshake);
      syn_ack_timers_.front().push_back({request.flow, request.route, request.now});
    }
  }
  send_syn_ack(request.now, request.route, request.flow, handshake);
}

void Listener::send_syn_ack(TimePoint now, const Route& route, const FlowKey& flow,
                            const PendingHandshake& handshake) {
  wire::Segment syn_ack = tcp::make_syn_ack(now, make_offer(flow, handshake), handshake.peer);
  if (handshake.local_key) {
    syn_ack.options.mp_capable.emplace(make_mp_capable()).sender_key = handshake.local_key;
    if (handshake.peer.obeys_fallback_rules) syn_ack.options.fallback_rules = {.is_reply = true};
  }
  context_.enqueue_control_segment(route, syn_ack);
}

// RFC 9293 section 3.8.1. An opener with nothing to send does not notice a lost third ACK, except
// that of a join.
void Listener::retransmit_syn_acks(TimePoint now) {
  for (std::size_t index = 0; index < syn_ack_timers_.size(); ++index) {
    RingQueue<SynAckTimer>& timers = syn_ack_timers_[index];
    while (!timers.empty() && timers.front().start_time + kSynAckDelays[index] <= now) {
      const SynAckTimer timer = timers.front();
      timers.pop_front();
      if (timers.empty()) timers.clear();
      const PendingHandshake* handshake = pending_connections_.find(timer.flow);
      if (handshake == nullptr || handshake->start_time != timer.start_time) continue;
      send_syn_ack(now, timer.route, timer.flow, *handshake);
      if (index + 1 < syn_ack_timers_.size()) syn_ack_timers_[index + 1].push_back(timer);
    }
  }
}

void Listener::handle_join_syn(const Request& request) {
  const wire::MpJoinSyn& option = *request.segment.options.mp_join_syn;
  const Connection* connection = find_join_target(request, option.token);
  if (connection == nullptr) return;
  const PendingHandshake* handshake = pending_joins_.find(request.flow);
  if (handshake == nullptr || handshake->peer.initial_sequence != request.segment.sequence ||
      handshake->join != option) {
    context_.counters[Counter::kJoinsExpired] +=
        pending_joins_.remove_old_entries(request.now, true);
    pending_connections_.erase(request.flow);
    handshake = &pending_joins_.insert(
        request.flow, {.peer = tcp::read_peer_offer(request.segment),
                       .initial_sequence = add_shard_bits(context_.random.draw_u32()),
                       .start_time = request.now,
                       .join = option,
                       .local_nonce = context_.random.draw_u32(),
                       .connection_serial = connection->get_serial()});
  }
  wire::Segment syn_ack = tcp::make_syn_ack(request.now, make_offer(request.flow, *handshake),
                                            tcp::read_peer_offer(request.segment));
  syn_ack.options.mp_join_syn_ack = {
      .address_id = get_address_id(*connection, request.flow.local),
      .truncated_hmac =
          compute_syn_ack_hmac({connection->get_local_key().value, handshake->local_nonce},
                               {connection->get_remote_key().value, option.nonce}),
      .nonce = handshake->local_nonce};
  context_.enqueue_control_segment(request.route, syn_ack);
}

void Listener::handle_reset(const Request& request) {
  for (HandshakeTable* table : {&pending_joins_, &pending_connections_}) {
    const PendingHandshake* handshake = table->find(request.flow);
    if (handshake != nullptr && request.segment.sequence == handshake->peer.initial_sequence + 1) {
      table->erase(request.flow);
    }
  }
}

void Listener::handle_ack(const Request& request) {
  const wire::Segment& segment = request.segment;
  for (HandshakeTable* table : {&pending_joins_, &pending_connections_}) {
    const PendingHandshake* entry = table->find(request.flow);
    if (entry == nullptr || segment.has_flag(wire::kSyn) ||
        segment.ack != entry->initial_sequence + 1 ||
        segment.sequence - entry->peer.initial_sequence > UINT16_MAX) {
      continue;
    }
    // A DSS option shows that the segment with the keys was lost; the opener repeats it.
    if (table == &pending_connections_ && entry->local_key && segment.options.dss &&
        !segment.options.mp_capable &&
        !(segment.options.dss->mapping && segment.options.dss->mapping->data_level_length == 0)) {
      return;
    }
    const PendingHandshake handshake = *entry;
    table->erase(request.flow);
    if (table == &pending_joins_) {
      complete_join(request, handshake);
    } else {
      complete_connection(request, handshake);
    }
    return;
  }
  if (const auto handshake = restore_from_cookie(request)) {
    ++context_.counters[Counter::kSynCookiesAccepted];
    complete_connection(request, *handshake);
    return;
  }
  refuse(request, Counter::kPacketsWithoutFlow,
         segment.options.mp_join_ack ? std::optional(ResetReason::kMptcpError) : std::nullopt);
}

std::optional<PendingHandshake> Listener::restore_from_cookie(const Request& request) {
  const wire::Segment& segment = request.segment;
  if (request.now >= cookie_expiry_time_ || segment.has_flag(wire::kSyn) || segment.options.dss ||
      segment.options.mp_join_ack) {
    return std::nullopt;
  }
  const auto peer = cookies_.verify_cookie(request.now, request.flow, segment);
  if (!peer) return std::nullopt;
  PendingHandshake handshake{.peer = *peer, .initial_sequence = segment.ack - 1};
  handshake.start_time =
      tcp::get_echo_time(request.now, make_offer(request.flow, handshake), segment)
          .value_or(request.now - 200ms);
  if (segment.options.mp_capable) handshake.local_key = segment.options.mp_capable->receiver_key;
  if (handshake.local_key &&
      !cookies_.verify_key(request.flow, handshake.initial_sequence, *handshake.local_key)) {
    return std::nullopt;
  }
  return handshake;
}

void Listener::complete_connection(const Request& request, const PendingHandshake& handshake) {
  if (!can_accept_connection(request)) {
    refuse(request, Counter::kConnectionsRefused, std::nullopt);
    return;
  }
  const Key local_key = derive_key(handshake.local_key.value_or(0));
  const auto& option = request.segment.options.mp_capable;
  std::optional<std::uint64_t> remote_key;
  if (!handshake.local_key) {
    ++context_.counters[Counter::kFallbackSynWithoutOption];
  } else if (!option) {
    ++context_.counters[Counter::kFallbackThirdAckWithoutOption];
  } else if (option->receiver_key != handshake.local_key || !is_usable(*option)) {
    ++context_.counters[Counter::kFallbackUnusableOption];
  } else if (context_.tokens.contains(local_key.token)) {
    ++context_.counters[Counter::kFallbackTokenCollision];
  } else {
    remote_key = option->sender_key;
  }

  Connection& connection = context_.add_connection(
      std::make_unique<Connection>(request.now, context_, options_.stream, local_key));
  Subflow& subflow = connection.establish(request.now, make_parameters(request, handshake),
                                          {.route = request.route}, remote_key);
  for (const SocketAddress& address : options_.addresses) {
    if (!remote_key || address == request.flow.local || address.ip.is_unspecified()) continue;
    connection.announce_address(
        get_address_id(connection, address), address.ip,
        address.port == request.flow.local.port ? std::nullopt : std::optional(address.port));
  }
  ++context_.counters[Counter::kConnectionsAccepted];
  accepted_.push_back(&connection);
  connection.handle_segment(request.now, &subflow, request.route, request.segment);
}

void Listener::complete_join(const Request& request, const PendingHandshake& handshake) {
  const auto& option = request.segment.options.mp_join_ack;
  if (!option) {
    refuse(request, Counter::kJoinRefusedMissingOption, ResetReason::kMiddleboxInterference);
    return;
  }
  Connection* connection = find_join_target(request, handshake.join.token);
  if (connection == nullptr) return;
  if (connection->get_serial() != handshake.connection_serial) {
    refuse(request, Counter::kJoinRefusedUnknownToken, ResetReason::kMptcpError);
  } else if (!verify_join_ack(*option, {connection->get_remote_key().value, handshake.join.nonce},
                              {connection->get_local_key().value, handshake.local_nonce})) {
    refuse(request, Counter::kJoinRefusedBadHmac, ResetReason::kMptcpError);
  } else if (!connection->reserve_subflow_slot(request.now,
                                               options_.join_policy.max_subflow_count)) {
    refuse(request, Counter::kJoinRefusedSubflowLimit, ResetReason::kProhibited);
  } else {
    ++context_.counters[Counter::kJoinsAccepted];
    Subflow& subflow = connection->add_subflow(
        request.now, make_parameters(request, handshake),
        {.route = request.route,
         .local_address_id = get_address_id(*connection, request.flow.local),
         .remote_address_id = handshake.join.address_id,
         .is_peer_backup = handshake.join.is_backup});
    connection->handle_segment(request.now, &subflow, request.route, request.segment);
  }
}

Connection* Listener::find_join_target(const Request& request, std::uint32_t token) {
  const auto entry = context_.tokens.find(token);
  if (entry == context_.tokens.end()) {
    refuse(request, Counter::kJoinRefusedUnknownToken, ResetReason::kMptcpError);
  } else if (!entry->second->accepts_joins()) {
    refuse(request, Counter::kJoinRefusedAfterFallback, ResetReason::kProhibited);
  } else if (!is_source_allowed(request)) {
    refuse(request, Counter::kJoinRefusedSourcePrefix, ResetReason::kProhibited);
  } else {
    return entry->second;
  }
  return nullptr;
}

bool Listener::is_source_allowed(const Request& request) const {
  const IpAddress source = options_.get_outer_source != nullptr
                               ? options_.get_outer_source(request.route)
                               : request.flow.remote.ip;
  const auto contains_source = [&](const IpPrefix& prefix) { return prefix.contains(source); };
  const JoinPolicy& policy = options_.join_policy;
  return std::ranges::none_of(policy.denied_prefixes, contains_source) &&
         (policy.allowed_prefixes.empty() ||
          std::ranges::any_of(policy.allowed_prefixes, contains_source));
}

bool Listener::can_accept_connection(const Request& request) const {
  return is_accepting_ && context_.connections.size() < options_.max_connection_count &&
         is_source_allowed(request);
}

std::uint8_t Listener::get_address_id(const Connection& connection,
                                      const SocketAddress& address) const {
  if (address == connection.get_first_local_address()) return 0;
  return std::ranges::find(options_.addresses, address) - options_.addresses.begin() + 1;
}

std::uint32_t Listener::add_shard_bits(std::uint32_t value) const {
  if (context_.config.shard_count == 1) return value;
  return context_.config.shard_index << (32 - kShardBitCount) | (value & kInitialSequenceMask);
}

std::optional<std::uint64_t> Listener::select_key(const FlowKey& flow,
                                                  std::uint32_t initial_sequence) const {
  const std::uint64_t base_key = cookies_.create_key(flow, initial_sequence);
  for (std::uint64_t index = 0; index <= UINT16_MAX; ++index) {
    const std::uint32_t token = derive_key(base_key ^ index).token;
    if (token % context_.config.shard_count == context_.config.shard_index &&
        !context_.tokens.contains(token)) {
      return base_key ^ index;
    }
  }
  return std::nullopt;
}

tcp::Offer Listener::make_offer(const FlowKey& flow, const PendingHandshake& handshake) const {
  return {.local = flow.local,
          .remote = flow.remote,
          .initial_sequence = handshake.initial_sequence,
          .mtu = options_.mtu,
          .receive_buffer_size = static_cast<std::uint32_t>(options_.stream.receive_buffer_size)};
}

tcp::Parameters Listener::make_parameters(const Request& request,
                                          const PendingHandshake& handshake) const {
  const tcp::Offer offer = make_offer(request.flow, handshake);
  return {offer, handshake.peer,
          tcp::measure_handshake_rtt(request.now, handshake.start_time, offer, request.segment)};
}

void Listener::refuse(const Request& request, Counter counter, std::optional<ResetReason> reason) {
  ++context_.counters[counter];
  wire::Segment reset = tcp::make_reset_reply(request.segment);
  if (reason) reset.options.mp_tcp_reset = {.reason = *reason};
  context_.enqueue_control_segment(request.route, reset);
}

void Listener::dispatch_events(TimePoint now) {
  retransmit_syn_acks(now);
  if (pending_connections_.get_next_deadline() <= now)
    pending_connections_.remove_old_entries(now, false);
  if (pending_joins_.get_next_deadline() <= now) {
    context_.counters[Counter::kJoinsExpired] += pending_joins_.remove_old_entries(now, false);
  }
  for (Connection* connection : accepted_) handler_(now, StreamPtr(connection));
  accepted_.clear();
}

TimePoint Listener::get_next_deadline() const {
  if (!accepted_.empty()) return TimePoint{};
  TimePoint deadline =
      std::min(pending_connections_.get_next_deadline(), pending_joins_.get_next_deadline());
  for (std::size_t index = 0; index < syn_ack_timers_.size(); ++index) {
    if (syn_ack_timers_[index].empty()) continue;
    deadline = std::min(deadline, syn_ack_timers_[index].front().start_time + kSynAckDelays[index]);
  }
  return deadline;
}

}  // namespace haul::mptcp
