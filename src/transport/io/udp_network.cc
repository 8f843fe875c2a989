#include "transport/io/udp_network.h"

#include <absl/hash/hash.h>
#include <linux/sock_diag.h>
#include <netinet/udp.h>

#include "os/runtime/log.h"
#include "os/runtime/receive_batch.h"
#include "os/runtime/send_batch.h"
#include "os/runtime/socket.h"
#include "transport/io/packet_socket.h"
#include "transport/io/path_table.h"
#include "transport/io/reverse_path.h"
#include "transport/io/socket_filter.h"

namespace haul::runtime {
namespace {

constexpr int kClientBufferSize = 4 * kMebibyte;
constexpr int kServerBufferSize = 16 * kMebibyte;
constexpr Duration kReplyTimeout = 1s;  // Until a warning names the reverse-path filter.

std::size_t get_outer_header_size(bool is_v4) { return is_v4 ? 28 : 48; }

Expected<FileDescriptor> open_udp_socket(const IpAddress& address, int buffer_size) {
  auto socket = open_socket(get_address_family(address), SOCK_DGRAM);
  HAUL_TRY(socket);
  request_buffer_size(*socket, buffer_size);
  set_socket_option(*socket, SOL_UDP, UDP_GRO, 1);
  // Never fragment: the transport detects an MTU black hole itself.
  set_socket_option(*socket, IPPROTO_IP, IP_MTU_DISCOVER, IP_PMTUDISC_PROBE);
  if (!address.is_v4()) {
    set_socket_option(*socket, IPPROTO_IPV6, IPV6_MTU_DISCOVER, IPV6_PMTUDISC_PROBE);
  }
  return socket;
}

// Calls `handler` with each datagram of a message that the kernel may have aggregated.
void deliver_datagrams(mmsghdr& message, const Route& route, const PacketHandler& handler) {
  Bytes data = ReceiveBatch::get_data(message);
  const std::size_t segment_size =
      ReceiveBatch::find_control_value<int>(message, SOL_UDP, UDP_GRO).value_or(data.size());
  while (!data.empty()) {
    const std::size_t size = std::min(segment_size, data.size());
    handler(route, data.first(size), wire::ChecksumMode::kVerify);
    data = data.subspan(size);
  }
}

// The same for an IPv4 packet from a packet socket, which reports no segment size. The datagrams of
// an aggregate are therefore delimited by the lengths in their own IP headers.
void deliver_encapsulated_packets(Bytes packet, const Route& route, const PacketHandler& handler) {
  Bytes data =
      packet.subspan(std::min(packet.size(), std::size_t{packet[0] & 0x0fU} * 4 + sizeof(udphdr)));
  while (data.size() >= wire::get_base_header_size(/*is_v4=*/true)) {
    const std::size_t size = is_v4_packet(data) ? load_big_endian<std::uint16_t>(&data[2])
                                                : load_big_endian<std::uint16_t>(&data[4]) + 40;
    if (size == 0 || size > data.size()) return;
    handler(route, data.first(size), wire::ChecksumMode::kVerify);
    data = data.subspan(size);
  }
}

struct UdpSocket {
  explicit UdpSocket(FileDescriptor socket)
      : descriptor(std::move(socket)), send_batch(descriptor, true) {}

  FileDescriptor descriptor;
  SendBatch send_batch;
  EventLoop::Registration watch;
};

class UdpClientNetwork final : public ClientNetwork {
 public:
  UdpClientNetwork(EventLoop& loop, PacketHandler handler)
      : loop_(loop), handler_(std::move(handler)) {}

  std::vector<NetworkInterface> set_interfaces(
      const std::vector<LocalInterface>& interfaces) override {
    auto usable_interfaces =
        paths_.update_paths(interfaces, [this](const auto& local) { return open_path(local); });
    for (NetworkInterface& interface : usable_interfaces) {
      interface.mtu = compute_inner_mtu(interface.address.is_v4(), interface.mtu);
    }
    return usable_interfaces;
  }
  [[nodiscard]] std::vector<std::uint16_t> get_local_ports() const override { return {}; }
  [[nodiscard]] std::size_t get_encapsulation_size(bool is_v4) const override {
    return get_outer_header_size(is_v4);
  }

  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    Path& path = *paths_.find_path(route.interface_id);
    if (path.may_lose_replies) warn_about_missing_replies(path);
    reserved_batch_ = &path.socket.send_batch;
    return reserved_batch_->reserve_packet(size);
  }
  void commit_packet() override {
    const NativeAddress destination =
        to_native_address(get_packet_destination(reserved_batch_->get_reserved_packet()));
    reserved_batch_->commit_packet(&destination, destination.get_size());
  }
  void flush() override {
    for (const auto& path : paths_.get_paths()) {
      path->socket.send_batch.flush();
      path->socket.send_batch.report_errors(path->send_errors, path->local.interface.name);
    }
  }

 private:
  struct Path {
    LocalInterface local;
    UdpSocket socket;
    SendErrors& send_errors;
    FileDescriptor diverted_input;  // If valid, `socket.watch` watches this.
    bool may_lose_replies = false;  // To the reverse-path filter, until one arrives.
    TimePoint first_send_time = kNever;

    ~Path() {
      socket.watch.reset();
      if (diverted_input.is_valid()) close_in_background(std::move(diverted_input));
    }
  };

  Expected<std::unique_ptr<Path>> open_path(const LocalInterface& local) {
    auto socket = open_udp_socket(local.interface.address, kClientBufferSize);
    HAUL_TRY(socket);
    if (local.link_type != LinkType::kLoopback) HAUL_TRY(bind_to_link(*socket, local.link_index));
    HAUL_TRY(bind_socket(*socket, {local.interface.address, 0}));
    auto path = std::unique_ptr<Path>(
        new Path{local, UdpSocket(std::move(*socket)), get_send_errors(local.interface.name)});
    if (local.link_type != LinkType::kLoopback && local.interface.address.is_v4() &&
        has_strict_reverse_path_filter(local.interface.name)) {
      auto input = divert_udp_input(path->socket.descriptor, local.link_index);
      path->may_lose_replies = !input;
      if (input) path->diverted_input = std::move(*input);
    }
    const FileDescriptor& input =
        path->diverted_input.is_valid() ? path->diverted_input : path->socket.descriptor;
    path->socket.watch =
        loop_.watch_descriptor(input.get(), EPOLLIN, [this, &input, &path = *path](std::uint32_t) {
          receive_batch_.drain_messages(input, kMaxClientMessagesPerTurn,
                                        [&](mmsghdr& message) { deliver_message(path, message); });
        });
    return path;
  }

  void deliver_message(Path& path, mmsghdr& message) {
    const Route route{.interface_id = path.local.interface.id};
    path.may_lose_replies = false;
    if (path.diverted_input.is_valid()) {
      deliver_encapsulated_packets(ReceiveBatch::get_data(message), route, handler_);
    } else {
      deliver_datagrams(message, route, handler_);
    }
  }

  void warn_about_missing_replies(Path& path) const {
    path.first_send_time = std::min(path.first_send_time, loop_.get_time());
    if (loop_.get_time() - path.first_send_time < kReplyTimeout) return;
    path.may_lose_replies = false;
    get_logger()->warn(
        "no reply arrives on {0}, whose strict rp_filter may drop them: set "
        "net.ipv4.conf.{0}.rp_filter=2, or grant CAP_NET_RAW",
        path.local.interface.name);
  }

  EventLoop& loop_;
  PacketHandler handler_;
  ReceiveBatch receive_batch_;
  PathTable<Path> paths_;
  SendBatch* reserved_batch_ = nullptr;
};

// A route's interface_id is the index of the listen address, and its link_address is the peer's
// 16-byte IP address followed by its port.
class UdpServerNetwork final : public ServerNetwork {
 public:
  explicit UdpServerNetwork(const ShardInput& input) : input_(input) {}

  void add_socket(FileDescriptor descriptor) {
    const auto index = static_cast<InterfaceId>(sockets_.size());
    UdpSocket& socket = *sockets_.emplace_back(std::make_unique<UdpSocket>(std::move(descriptor)));
    set_socket_option(socket.descriptor, SOL_SOCKET, SO_TIMESTAMPNS, 1);
    socket.watch = input_.loop.watch_descriptor(
        socket.descriptor.get(), EPOLLIN, [this, &socket, index](std::uint32_t) {
          bool is_first = true;
          receive_batch_.drain_messages(
              socket.descriptor, kMaxServerMessagesPerTurn, [&](mmsghdr& message) {
                if (std::exchange(is_first, false)) record_delay(message);
                const auto source = ReceiveBatch::get_source<NativeAddress>(message);
                deliver_datagrams(message, make_route(index, from_native_address(source)),
                                  input_.handler);
              });
        });
  }

  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    // An IPv6 socket also accepts a sockaddr_in.
    destination_ = to_native_address(
        {get_udp_source(route), load_big_endian<std::uint16_t>(&route.link_address[16])});
    reserved_batch_ = &sockets_[route.interface_id]->send_batch;
    return reserved_batch_->reserve_packet(size);
  }
  void commit_packet() override {
    reserved_batch_->commit_packet(&destination_, destination_.get_size());
  }
  void flush() override {
    for (const auto& socket : sockets_) {
      socket->send_batch.flush();
      socket->send_batch.report_errors(send_errors_, "a UDP socket");
    }
  }
  DropCounts read_drop_counts() override {
    DropCounts counts{send_errors_};
    for (const auto& socket : sockets_) {
      std::array<std::uint32_t, SK_MEMINFO_VARS> values{};
      socklen_t size = sizeof(values);
      ::getsockopt(socket->descriptor.get(), SOL_SOCKET, SO_MEMINFO, values.data(), &size);
      counts.receive_drop_count += values[SK_MEMINFO_DROPS];
    }
    return counts;
  }

 private:
  void record_delay(mmsghdr& message) const {
    const auto timestamp =
        ReceiveBatch::find_control_value<timespec>(message, SOL_SOCKET, SCM_TIMESTAMPNS);
    if (timestamp) input_.record_delay(measure_packet_age(*timestamp));
  }

  static Route make_route(InterfaceId socket_index, const SocketAddress& peer) {
    Route route{.interface_id = socket_index,
                .peer_scope = static_cast<std::uint32_t>(absl::HashOf(peer))};
    std::ranges::copy(peer.ip.get_v6_bytes(), route.link_address.begin());
    store_big_endian(&route.link_address[16], peer.port);
    return route;
  }

  ShardInput input_;
  ReceiveBatch receive_batch_;
  std::vector<std::unique_ptr<UdpSocket>> sockets_;
  SendBatch* reserved_batch_ = nullptr;
  NativeAddress destination_{};
  SendErrors send_errors_;
};

// The kernel numbers the sockets of a SO_REUSEPORT group in the order of binding. The first one
// binds without the option, so an address that another server uses is still an error.
Expected<FileDescriptor> bind_shard_socket(SocketAddress& address, std::size_t shard_index,
                                           std::size_t shard_count) {
  auto socket = open_udp_socket(address.ip, kServerBufferSize);
  HAUL_TRY(socket);
  if (shard_index > 0) set_socket_option(*socket, SOL_SOCKET, SO_REUSEPORT, 1);
  HAUL_TRY(bind_socket(*socket, address));
  address = {address.ip, get_local_address(*socket).port};
  if (shard_count > 1) set_socket_option(*socket, SOL_SOCKET, SO_REUSEPORT, 1);
  if (shard_index > 0 && shard_index + 1 == shard_count) {
    HAUL_TRY(attach_filter(*socket, SOL_SOCKET, SO_ATTACH_REUSEPORT_CBPF,
                           build_steering_program(shard_count)));
  }
  return socket;
}

}  // namespace

std::uint16_t compute_inner_mtu(bool is_v4, std::uint16_t link_mtu) {
  return std::min<std::uint16_t>(link_mtu, 1500) - get_outer_header_size(is_v4);
}

IpAddress get_udp_source(const Route& route) {
  return IpAddress::from_bytes(Bytes(route.link_address).first(16));
}

std::unique_ptr<ClientNetwork> open_udp_client_network(EventLoop& loop, PacketHandler handler) {
  return std::make_unique<UdpClientNetwork>(loop, std::move(handler));
}

Expected<ShardNetworks> open_udp_server_networks(std::vector<SocketAddress>& addresses,
                                                 const std::vector<ShardInput>& shards) {
  ShardNetworks networks;
  for (const ShardInput& shard : shards) {
    auto network = std::make_unique<UdpServerNetwork>(shard);
    for (SocketAddress& address : addresses) {
      auto socket = bind_shard_socket(address, networks.size(), shards.size());
      HAUL_TRY(socket);
      network->add_socket(std::move(*socket));
    }
    networks.push_back(std::move(network));
  }
  for (const SocketAddress& address : addresses) {
    if (parse_ip_prefix(address.ip.is_v4() ? "127.0.0.0/8" : "::1/128")->contains(address.ip))
      continue;
    get_logger()->info("a firewall on this host needs the rule `udp dport {} accept`",
                       address.port);
  }
  return networks;
}

}  // namespace haul::runtime
