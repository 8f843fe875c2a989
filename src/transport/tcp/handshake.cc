#include "transport/tcp/handshake.h"

#include <algorithm>

#include "transport/tcp/mtu_prober.h"

namespace haul::tcp {
namespace {

constexpr std::uint8_t kMaxWindowScale = 14;  // RFC 7323 section 2.3.
constexpr std::uint16_t kDefaultMss = 536;    // RFC 9293 section 3.7.1.
constexpr std::uint16_t kMinMss = 128;        // Leaves payload beside 40 bytes of options.

std::uint16_t get_local_mss(const Offer& offer) {
  return offer.mtu - wire::get_base_header_size(offer.local.ip.is_v4());
}

std::uint8_t select_window_scale(const Offer& offer) {
  std::uint8_t scale = 0;
  while (scale < kMaxWindowScale && offer.receive_buffer_size >> scale > UINT16_MAX) ++scale;
  return scale;
}

}  // namespace

std::uint16_t Parameters::get_mss() const {
  return std::max(kMinMss, std::min(get_local_mss(offer), peer.mss));
}

std::uint8_t Parameters::get_local_window_scale() const {
  return peer.window_scale ? select_window_scale(offer) : 0;
}

PeerOffer read_peer_offer(const wire::Segment& syn) {
  const wire::Options& options = syn.options;
  PeerOffer peer{.initial_sequence = syn.sequence,
                 .timestamp = options.timestamps ? options.timestamps->value : 0,
                 .mss = options.mss.value_or(kDefaultMss),
                 .window = syn.window,
                 .has_sack = options.is_sack_permitted,
                 .has_timestamps = options.timestamps.has_value()};
  if (options.window_scale) peer.window_scale = std::min(*options.window_scale, kMaxWindowScale);
  peer.obeys_fallback_rules =
      options.fallback_rules && options.fallback_rules->is_reply == syn.has_flag(wire::kAck);
  return peer;
}

wire::Segment make_syn(TimePoint now, const Offer& offer) {
  wire::Segment syn{.source = offer.local,
                    .destination = offer.remote,
                    .sequence = offer.initial_sequence,
                    .flags = wire::kSyn};
  syn.window = std::min<std::uint32_t>(offer.receive_buffer_size, UINT16_MAX);
  // A terminating proxy need not detect an MTU black hole toward the truck, and would then repeat
  // one full segment for ever. The option does not limit what this end sends.
  syn.options.mss = std::min<std::uint16_t>(
      get_local_mss(offer),
      MtuProber::kBaseMtu - wire::get_base_header_size(offer.local.ip.is_v4()));
  syn.options.window_scale = select_window_scale(offer);
  syn.options.is_sack_permitted = true;
  syn.options.timestamps = {.value = get_timestamp(now, offer)};
  return syn;
}

wire::Segment make_syn_ack(TimePoint now, const Offer& offer, const PeerOffer& peer) {
  wire::Segment syn_ack = make_syn(now, offer);
  syn_ack.flags |= wire::kAck;
  syn_ack.ack = peer.initial_sequence + 1;
  syn_ack.options.mss = get_local_mss(offer);
  syn_ack.options.is_sack_permitted = peer.has_sack;
  syn_ack.options.timestamps->echo = peer.timestamp;
  if (!peer.has_timestamps) syn_ack.options.timestamps.reset();
  if (!peer.window_scale) syn_ack.options.window_scale.reset();
  return syn_ack;
}

wire::Segment make_reset_reply(const wire::Segment& segment) {
  wire::Segment reset{
      .source = segment.destination, .destination = segment.source, .flags = wire::kRst};
  if (segment.has_flag(wire::kAck)) {
    reset.sequence = segment.ack;
  } else {
    reset.flags |= wire::kAck;
    reset.ack = segment.sequence + segment.payload.size() + (segment.has_flag(wire::kSyn) ? 1 : 0) +
                (segment.has_flag(wire::kFin) ? 1 : 0);
  }
  return reset;
}

std::uint32_t get_timestamp(TimePoint now, const Offer& offer) {
  return offer.initial_sequence + static_cast<std::uint32_t>(now.time_since_epoch() / 1ms);
}

std::optional<TimePoint> get_echo_time(TimePoint now, const Offer& offer,
                                       const wire::Segment& segment) {
  if (!segment.options.timestamps) return std::nullopt;
  const Duration age = 1ms * (get_timestamp(now, offer) - segment.options.timestamps->echo);
  if (age > 10min) return std::nullopt;
  return std::chrono::floor<std::chrono::milliseconds>(now) - age;
}

Duration measure_handshake_rtt(TimePoint now, TimePoint first_send_time, const Offer& offer,
                               const wire::Segment& reply) {
  const TimePoint echo_time = get_echo_time(now, offer, reply).value_or(first_send_time);
  return std::clamp<Duration>(now - std::max(first_send_time, echo_time), 10us, 10s);
}

}  // namespace haul::tcp
