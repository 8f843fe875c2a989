// Settings of an endpoint and of its streams.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/address.h"
#include "base/bytes.h"
#include "base/time.h"
#include "transport/congestion/controller.h"
#include "transport/mptcp/stream.h"
#include "transport/tcp/handshake.h"

namespace haul::mptcp {

// A new connection delivers data after 3.5 round trips. From this RTT on, one that starts only
// after a failure has been noticed is too late for the 2 s failover limit.
inline constexpr Duration kLongPathRtt = 350ms;

struct StreamConfig {
  // Upper limits; memory is allocated only for bytes that are held.
  std::size_t receive_buffer_size = 32 * kMebibyte;
  std::size_t send_buffer_size = 32 * kMebibyte;
  Duration min_syn_interval{};  // For a stream that may save bytes at the cost of time.
  // The opener probes an idle subflow at least this often, to keep its NAT mapping.
  Duration keepalive_interval = 15s;
  Duration min_idle_keepalive_interval{};  // After Stream::set_idle().
  bool listener_sends_keepalives = false;  // For openers that send none, such as Linux.
  // For an opener without TLS: its SYN carries wire::FallbackRules.
  bool announces_fallback_rules = false;
  // Counts from the time at which the next segment was due. Exceeds the upload deadline, so that a
  // join after a long outage still finds its connection.
  Duration idle_timeout = 75s;
};

struct ConnectOptions {
  SocketAddress server;
  StreamConfig stream;
  InterfacePolicy interface_policy;
  // Shared by all connections of one truck. Null selects a new group with the default algorithm.
  std::shared_ptr<congestion::Group> congestion_group;
  // False opens plain TCP.
  bool offers_multipath = true;
  // For plain TCP: the SYN/ACK is not acknowledged until Stream::resume_handshake(). That costs the
  // peer little, and saves a round trip if the stream is needed after all.
  bool suspends_handshake = false;
};

// Applies to first subflows and to joins.
struct JoinPolicy {
  std::size_t max_subflow_count = 8;
  std::vector<IpPrefix> allowed_prefixes;  // Empty allows every source that is not denied.
  std::vector<IpPrefix> denied_prefixes;
};

// What a listener may allocate for each of ListenOptions::max_pending_handshake_count.
inline constexpr std::size_t kPendingHandshakeMemorySize = 1024;

struct ListenOptions {
  // Segments to any of these are accepted; an unspecified IP address or port 0 matches all. The
  // others are announced to each client with ADD_ADDR.
  std::vector<SocketAddress> addresses;
  std::uint16_t mtu = 1500;
  StreamConfig stream;
  JoinPolicy join_policy;
  // Set if packets arrive encapsulated. `join_policy` then applies to the outer source address that
  // this returns, since the client chooses the inner one.
  IpAddress (*get_outer_source)(const Route&) = nullptr;
  std::size_t max_connection_count = 1'000'000;
  // Handshakes that await their third ACK, for connections and for joins each. Beyond it,
  // connections use SYN cookies, and a new join replaces the oldest pending one.
  std::size_t max_pending_handshake_count = 262'144;
};

// A real host's wake-up latency adds to the RTT variation that the sender's bursts cause, and the
// sum must stay well below the delay of a shallow queue. See journal/host-jitter.md.
inline constexpr Duration kClientTimerResolution = 200us;

struct EndpointConfig {
  // Source ports for opened subflows; empty means 1024 to 65535.
  std::vector<std::uint16_t> local_ports;
  // Bytes that all receive buffers of this endpoint may hold.
  std::size_t memory_limit = 1 * kGibibyte;
  // See steering.h. With more than one shard, an accepted subflow is reset after sending 32 MiB.
  std::uint32_t shard_index = 0;
  std::uint32_t shard_count = 1;
  // Positive. Timers fire at its multiples, and the bursts of a paced sender are proportional to
  // it.
  Duration timer_resolution = tcp::kDefaultTimerResolution;
  // For simulations: the endpoint acknowledges as it does at a high packet rate.
  bool is_always_busy = false;
};

}  // namespace haul::mptcp
