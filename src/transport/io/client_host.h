// A client's Multipath TCP endpoint, connected to the machine's interfaces and to an event loop.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "os/runtime/event_loop.h"
#include "os/runtime/send_batch.h"
#include "transport/io/network_kind.h"
#include "transport/mptcp/endpoint.h"

namespace haul::runtime {

struct ClientHostOptions {
  NetworkKind network = NetworkKind::kPacket;
  // "NAME" is a kernel interface, which need not exist yet. On the udp network, "NAME=ADDRESS" is a
  // path that sends from that local address. Empty selects every interface that has a route to one
  // of `servers`.
  std::vector<std::string> interfaces;
  // Select the interfaces and the address families; the endpoint may connect to other servers too.
  std::vector<SocketAddress> servers;
};

// IP bytes, with the outer headers on the udp network.
struct WireByteCounts {
  std::uint64_t sent_bytes = 0;
  std::uint64_t received_bytes = 0;
  SendErrors send_errors;
};

// Adds the endpoint's packet input, dispatch_events() and transmit() to `loop`, around the tasks of
// TaskPhase::kApplication, and keeps Endpoint::set_interfaces() current. Having no interface is not
// an error. Destroy the streams first, then the host, then the loop.
class ClientHost {
 public:
  using InterfaceHandler = std::function<void(TimePoint now, const std::vector<NetworkInterface>&)>;

  static Expected<std::unique_ptr<ClientHost>> open(EventLoop& loop, ClientHostOptions options);
  // Transmits what is pending, such as the resets of released streams.
  ~ClientHost();

  [[nodiscard]] mptcp::Endpoint& get_endpoint();
  [[nodiscard]] RandomSource& get_random();
  // Called after each change of Endpoint::get_interfaces(), which open() has already set.
  void set_interface_handler(InterfaceHandler handler);
  void set_servers(std::vector<SocketAddress> servers);
  // Totals since open() by interface name, vanished interfaces included.
  [[nodiscard]] std::map<std::string, WireByteCounts> get_wire_byte_counts() const;

 private:
  class Implementation;
  explicit ClientHost(std::unique_ptr<Implementation> implementation);
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::runtime
