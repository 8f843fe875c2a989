#include "transport/mptcp/handshake_attempt.h"

#include <algorithm>

#include "transport/mptcp/connection.h"

namespace haul::mptcp {
namespace {

// A repeated SYN is harmless, so the first interval need not exceed the RTT. It doubles after every
// fourth.
constexpr Duration kFirstSynInterval = 250ms;
// A middlebox may hold stale state for one port, so an attempt then moves to another.
constexpr int kMaxSynCountPerPort = 16;

}  // namespace

FlowReservation::FlowReservation(Context& context, Connection& connection, const tcp::Offer& offer)
    : context_(context), key_{offer.local, offer.remote} {
  HAUL_CHECK(context_.flows.emplace(key_, FlowOwner{&connection}).second);
}

FlowReservation::~FlowReservation() {
  const auto entry = context_.flows.find(key_);
  if (entry != context_.flows.end() && entry->second.subflow == nullptr)
    context_.flows.erase(entry);
}

TimePoint HandshakeAttempt::send_due_syns(TimePoint now, const Path& path, Duration max_interval) {
  const auto get_next_send_time = [&] {
    const Duration backoff = kFirstSynInterval * (1 << std::min((send_count_ - 1) / 4, 10));
    const Duration interval =
        std::max({std::min(backoff, max_interval), connection_.get_config().min_syn_interval,
                  2 * connection_.get_retry_interval()});
    return last_send_time_ + from_seconds(to_seconds(interval) * jitter_);
  };
  if (send_count_ > 0 && now < get_next_send_time()) return get_next_send_time();
  send_syns(now, path);
  return syns_.empty() ? now + max_interval : get_next_send_time();
}

void HandshakeAttempt::select_flows(TimePoint now, const Path& path) {
  syns_.clear();
  first_send_time_ = now;
  identity_ = {.route = {.interface_id = path.interface.id},
               .local_address_id = address_id_,
               .is_backup = path.use == InterfaceUse::kBackup};
  for (const SocketAddress& remote : path.destinations) {
    const auto local = context_.select_local_address(path.interface.address, remote);
    if (!local) continue;
    const tcp::Offer offer{.local = *local,
                           .remote = remote,
                           .initial_sequence = context_.random.draw_u32(),
                           .mtu = path.interface.mtu,
                           .receive_buffer_size = static_cast<std::uint32_t>(
                               connection_.get_config().receive_buffer_size)};
    syns_.push_back({offer, context_.random.draw_u32(),
                     std::make_unique<FlowReservation>(context_, connection_, offer)});
    if (kind_ == HandshakeKind::kJoin) ++context_.counters[Counter::kJoinsAttempted];
  }
}

void HandshakeAttempt::send_syns(TimePoint now, const Path& path) {
  const bool has_new_destination =
      std::exchange(destinations_, path.destinations) != path.destinations;
  if (syns_.empty() || has_new_destination || send_count_ % kMaxSynCountPerPort == 0) {
    select_flows(now, path);
  }
  if (syns_.empty()) return;
  for (const Syn& syn : syns_) {
    wire::Segment segment = tcp::make_syn(now, syn.offer);
    if (kind_ == HandshakeKind::kCapable) {
      segment.options.mp_capable = make_mp_capable();
      if (connection_.get_config().announces_fallback_rules)
        segment.options.fallback_rules.emplace();
    }
    if (kind_ == HandshakeKind::kJoin) {
      segment.options.mp_join_syn = {.is_backup = identity_.is_backup,
                                     .address_id = address_id_,
                                     .token = connection_.get_remote_key().token,
                                     .nonce = syn.nonce};
    }
    context_.enqueue_control_segment(identity_.route, segment);
  }
  if (++send_count_ == kInitialSynCount + 1) connection_.raise_event();  // The path counts as down.
  last_send_time_ = now;
  jitter_ = 1 - context_.random.draw_fraction() / 4;
}

std::optional<HandshakeAnswer> HandshakeAttempt::handle_reply(TimePoint now, const Route& route,
                                                              const wire::Segment& segment) {
  const auto syn = std::ranges::find_if(syns_, [&](const Syn& entry) {
    return entry.offer.local == segment.destination && entry.offer.remote == segment.source;
  });
  if (syn == syns_.end() || !segment.has_flag(wire::kAck)) return std::nullopt;
  const bool is_reset = segment.has_flag(wire::kRst);
  if (segment.ack != syn->offer.initial_sequence + 1) {
    // The peer holds an earlier flow on these ports (RFC 9293 section 3.5.1).
    if (!is_reset) context_.enqueue_control_segment(route, tcp::make_reset_reply(segment));
    return std::nullopt;
  }
  if (is_reset) {
    syns_.erase(syn);
    return syns_.empty() ? std::optional(HandshakeAnswer{.is_refusal = true}) : std::nullopt;
  }
  if (!segment.has_flag(wire::kSyn)) return std::nullopt;
  connection_.record_peer_load(now, segment);
  const Duration rtt = tcp::measure_handshake_rtt(now, first_send_time_, syn->offer, segment);
  return HandshakeAnswer{.parameters = {syn->offer, tcp::read_peer_offer(segment), rtt},
                         .identity = identity_,
                         .nonce = syn->nonce};
}

}  // namespace haul::mptcp
