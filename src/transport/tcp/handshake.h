// The options of a SYN, and the parameters that two SYNs negotiate.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"
#include "transport/wire/segment.h"

namespace haul::tcp {

// One host's side of a handshake.
struct Offer {
  SocketAddress local;
  SocketAddress remote;
  std::uint32_t initial_sequence = 0;
  std::uint16_t mtu = 1500;
  std::uint32_t receive_buffer_size = 0;
};

// What the peer's SYN or SYN/ACK said.
struct PeerOffer {
  std::uint32_t initial_sequence = 0;
  std::uint32_t timestamp = 0;
  std::uint16_t mss = 0;
  std::uint16_t window = 0;
  std::optional<std::uint8_t> window_scale;
  bool has_sack = false;
  bool has_timestamps = false;
  bool obeys_fallback_rules = false;  // See wire::FallbackRules.
};

inline constexpr Duration kDefaultTimerResolution = 1ms;

struct Parameters {
  Offer offer;
  PeerOffer peer;
  Duration handshake_rtt{};
  Duration timer_resolution = kDefaultTimerResolution;  // Of the local host.

  // The limit on payload plus options.
  [[nodiscard]] std::uint16_t get_mss() const;
  [[nodiscard]] std::uint8_t get_local_window_scale() const;
};

PeerOffer read_peer_offer(const wire::Segment& syn);
wire::Segment make_syn(TimePoint now, const Offer& offer);
wire::Segment make_syn_ack(TimePoint now, const Offer& offer, const PeerOffer& peer);
// The reply to a segment that belongs to no connection (RFC 9293 section 3.10.7.1).
wire::Segment make_reset_reply(const wire::Segment& segment);

// Timestamps tick once a millisecond from the initial sequence number (RFC 7323 section 5.4).
std::uint32_t get_timestamp(TimePoint now, const Offer& offer);
// The start of the millisecond in which the echoed timestamp was sent, unless it is implausible.
std::optional<TimePoint> get_echo_time(TimePoint now, const Offer& offer,
                                       const wire::Segment& segment);

// `reply` answers one of the SYNs or SYN/ACKs, of which the first was sent at `first_send_time`.
Duration measure_handshake_rtt(TimePoint now, TimePoint first_send_time, const Offer& offer,
                               const wire::Segment& reply);

}  // namespace haul::tcp
