// One host's (or one server thread's) Multipath TCP stack: demultiplexing, handshakes and timers.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/network.h"
#include "base/random.h"
#include "base/time.h"
#include "transport/mptcp/config.h"
#include "transport/mptcp/counters.h"
#include "transport/mptcp/input_sample.h"
#include "transport/mptcp/stream.h"
#include "transport/wire/segment.h"

namespace haul::mptcp {

// Called from dispatch_events() with each accepted stream, which may already be readable.
using AcceptHandler = std::function<void(TimePoint now, StreamPtr stream)>;

// Performs no I/O, reads no clock and is not thread-safe; `now` must not decrease. One turn is:
//
//   handle_packet() for each packet of a batch
//   dispatch_events()      calls accept handlers and observers
//   Task::process()        of the applications
//   transmit()             also expires timers
//
// The next turn is due when a packet arrives or at get_next_deadline(), which may be in the past.
class Endpoint {
 public:
  // `random` must outlive the endpoint.
  Endpoint(EndpointConfig config, RandomSource& random);
  ~Endpoint();

  // The complete current set; call it again on every change.
  void set_interfaces(std::vector<NetworkInterface> interfaces);
  [[nodiscard]] const std::vector<NetworkInterface>& get_interfaces() const;
  // Lets an IPv6 interface reach IPv4 servers through gateways with these prefixes (RFC 6052).
  void set_nat64_prefixes(InterfaceId interface_id, std::vector<IpPrefix> prefixes);
  // Limits the data segments of all connections on the interface, with their IP headers.
  // Precondition: a limit is positive.
  void set_rate_limit(InterfaceId interface_id, std::optional<double> bytes_per_second);
  // Further addresses of the host at `server`, such as a public one in front of a NAT. Every
  // handshake tries them beside `server`. Those beyond either limit are ignored.
  static constexpr std::size_t kMaxAliasCount = 3;
  static constexpr std::size_t kMaxAliasedServerCount = 1024;
  void set_server_aliases(const SocketAddress& server, std::vector<SocketAddress> aliases);
  [[nodiscard]] std::vector<SocketAddress> get_server_aliases(const SocketAddress& server) const;
  // A first subflow on `interface` has an address to try: `server`, an alias, or one of NAT64.
  [[nodiscard]] bool can_reach(const NetworkInterface& interface,
                               const SocketAddress& server) const;

  // Races the handshake on every active interface, and later joins on all enabled ones.
  StreamPtr connect(TimePoint now, ConnectOptions options);
  void listen(ListenOptions options, AcceptHandler handler);
  // Applies to later handshakes, pending ones included.
  void set_join_policy(JoinPolicy policy);
  // Replaces EndpointConfig::memory_limit. Buffers above a lower one keep their bytes.
  void set_memory_limit(std::size_t byte_count);
  // While false, new connections are refused with a RST; joins are still accepted.
  void set_accepting(bool is_accepting);

  // `packet` is an IP packet, and is not referenced after the call.
  void handle_packet(TimePoint now, const Route& route, Bytes packet,
                     wire::ChecksumMode mode = wire::ChecksumMode::kVerify);
  // Has no effect, except that the cache misses of the next packets' connections overlap.
  static constexpr std::size_t kMaxPrefetchCount = 16;
  void prefetch_flows(std::span<const Bytes> packets) const;
  // How long the oldest packet of this turn has waited for the thread.
  void record_input_delay(Duration delay);
  // The least of those delays since the last call, which is that of a standing backlog.
  std::optional<Duration> take_input_delay();
  // At most once per 100 ms.
  std::optional<InputSample> take_input_sample();
  void dispatch_events(TimePoint now);
  void transmit(TimePoint now, PacketSink& sink);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] const Counters& get_counters() const;
  // Includes released streams that are still closing; 0 means that the process can exit.
  [[nodiscard]] std::size_t get_connection_count() const;
  [[nodiscard]] std::size_t get_subflow_count() const;
  [[nodiscard]] std::size_t get_buffered_bytes() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::mptcp
