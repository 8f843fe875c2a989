// The interface between a host and the sockets that move its IP packets.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "base/network.h"
#include "os/runtime/event_loop.h"
#include "os/runtime/send_batch.h"
#include "transport/wire/segment.h"

namespace haul::runtime {

// `packet` is valid only during the call.
using PacketHandler =
    std::function<void(const Route& route, Bytes packet, wire::ChecksumMode checksum_mode)>;

// Calls its PacketHandler from the event loop that it was opened with.
class Network : public PacketSink {
 public:
  // Passes the committed packets to the kernel. Packets that it does not accept are dropped.
  virtual void flush() = 0;
};

struct DropCounts {
  SendErrors send_errors;
  std::uint64_t receive_drop_count = 0;  // The receive ring or the socket's buffer was full.
};

class ServerNetwork : public Network {
 public:
  // Totals since the network was opened.
  virtual DropCounts read_drop_counts() = 0;
};

enum class LinkType : std::uint8_t { kEthernet, kRawIp, kLoopback };

struct LocalInterface {
  NetworkInterface interface;
  int link_index = 0;  // The kernel's index; 0 if only the address selects the path.
  LinkType link_type = LinkType::kLoopback;
  bool has_route = true;  // The kernel can route the packets through this link.
  bool allows_segmentation = false;

  bool operator==(const LocalInterface&) const = default;
};

// Precondition for reserve_packet(): the route's interface was returned by the latest
// set_interfaces().
class ClientNetwork : public Network {
 public:
  // Replaces the set of paths. Returns those whose sockets could be opened, with the MTU that is
  // left for the transport.
  virtual std::vector<NetworkInterface> set_interfaces(
      const std::vector<LocalInterface>& interfaces) = 0;
  // See mptcp::EndpointConfig::local_ports.
  [[nodiscard]] virtual std::vector<std::uint16_t> get_local_ports() const = 0;
  // The bytes that this network adds to each IP packet.
  [[nodiscard]] virtual std::size_t get_encapsulation_size(bool is_v4) const = 0;
  // By interface name, vanished interfaces included.
  SendErrors& get_send_errors(const std::string& name) { return send_errors_[name]; }
  // Of the packets that the network has sent on its own, likewise.
  std::uint64_t& get_added_byte_count(const std::string& name) { return added_byte_counts_[name]; }

 private:
  std::map<std::string, SendErrors> send_errors_;
  std::map<std::string, std::uint64_t> added_byte_counts_;
};

// Where one shard of a server receives its packets.
struct ShardInput {
  EventLoop& loop;
  PacketHandler handler;
  // May be called with some packets before `handler` gets them.
  std::function<void(std::span<const Bytes> packets)> prefetch_flows = [](auto) {};
  // May be called with the time that the oldest packet of a turn has waited.
  std::function<void(Duration delay)> record_delay = [](auto) {};
};

using ShardNetworks = std::vector<std::unique_ptr<ServerNetwork>>;

// Accessors for a packet that the transport built or that a socket filter accepted. Precondition:
// `packet` holds a complete IP header without IPv6 extension headers, and the TCP ports.
inline bool is_v4_packet(Bytes packet) { return packet[0] >> 4 == 4; }

inline SocketAddress get_packet_destination(Bytes packet) {
  const bool is_v4 = is_v4_packet(packet);
  const std::size_t header_size = is_v4 ? (packet[0] & 0x0f) * 4 : 40;
  return {IpAddress::from_bytes(is_v4 ? packet.subspan(16, 4) : packet.subspan(24, 16)),
          load_big_endian<std::uint16_t>(&packet[header_size + 2])};
}

}  // namespace haul::runtime
