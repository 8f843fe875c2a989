// How real clients and servers exchange packets with an emulated network.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/address.h"
#include "os/runtime/event_loop.h"
#include "tools/emulator/workload.h"

namespace haul::emulation {

// A server's packet has no `path_index` if its destination address selects the path.
using PacketInput = std::function<void(emulator::Direction direction,
                                       std::optional<std::size_t> path_index, Bytes packet)>;

class Attachment {
 public:
  virtual ~Attachment() = default;
  // Passes a packet that has crossed the path to its endpoint, at the latest in flush().
  virtual void write_packet(emulator::Direction direction, std::size_t path_index,
                            Bytes packet) = 0;
  virtual void flush() {}

  // The client's address on each path.
  std::vector<IpAddress> client_addresses;
  // Where the client reaches each server. The port is 0 if any port reaches it.
  std::vector<SocketAddress> server_addresses;
};

struct UdpConfig {
  std::vector<SocketAddress> listen_addresses;  // Port 0 selects a free port.
  std::vector<SocketAddress> servers;           // One for each listen address.
  std::vector<IpAddress> client_addresses;      // One for each path; default 127.0.0.2 and up.
};

// Relays the udp network. A datagram's outer source address selects its path.
Expected<std::unique_ptr<Attachment>> attach_udp(runtime::EventLoop& loop, const UdpConfig& config,
                                                 std::size_t path_count, PacketInput input);

// Names of existing network namespaces, as created by `ip netns add`.
struct TunConfig {
  std::string client_namespace;
  std::string server_namespace;
};

// Creates one TUN device per path in the client's namespace, named after the path, and "core" in
// the server's, with the addresses of emulator/addresses.h and routes. Needs CAP_SYS_ADMIN and
// CAP_NET_ADMIN.
Expected<std::unique_ptr<Attachment>> attach_tun(runtime::EventLoop& loop, const TunConfig& config,
                                                 const std::vector<emulator::PathConfig>& paths,
                                                 PacketInput input);

}  // namespace haul::emulation
