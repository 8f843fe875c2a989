#include "os/runtime/link_device.h"
#include "os/runtime/log.h"
#include "os/runtime/receive_batch.h"
#include "os/runtime/socket.h"
#include "transport/io/packet_network.h"
#include "transport/io/packet_socket.h"
#include "transport/io/path_table.h"
#include "transport/io/segmenting_sender.h"

namespace haul::runtime {
namespace {

// A path that probes once a second reuses a port only after the server has forgotten its subflow.
constexpr std::size_t kReservedPortCount = 128;

// Receives with recvmmsg(): a ring would delay each ACK by up to its block timeout.
class PacketClientNetwork final : public ClientNetwork {
 public:
  PacketClientNetwork(EventLoop& loop, PacketHandler handler)
      : loop_(loop), handler_(std::move(handler)) {}

  ~PacketClientNetwork() override {
    for (Receiver& receiver : receivers_) {
      receiver.watch.reset();
      close_in_background(std::move(receiver.socket));
    }
  }

  Expected<> open_sockets() {
    for (const bool is_v4 : {true, false}) HAUL_TRY(open_receiver(is_v4));
    const bool has_ipv6 = open_socket(AF_INET6, SOCK_STREAM).has_value();
    while (ports_.size() < kReservedPortCount) {
      SocketAddress address{has_ipv6 ? IpAddress() : IpAddress::from_v4(0), 0};
      auto reservation = reserve_port(address);
      HAUL_TRY(reservation);
      reservations_.push_back(std::move(*reservation));
      ports_.push_back(address.port);
    }
    return {};
  }

  std::vector<NetworkInterface> set_interfaces(
      const std::vector<LocalInterface>& interfaces) override {
    auto usable_interfaces =
        paths_.update_paths(interfaces, [this](const auto& local) { return open_path(local); });
    std::vector<IpPrefix> addresses;
    addresses.reserve(usable_interfaces.size());
    for (auto& interface : usable_interfaces) {
      interface.has_segmentation_offload = paths_.find_path(interface.id)->offload != nullptr;
      addresses.push_back(make_host_prefix(interface.address));
    }
    for (const bool is_v4 : {true, false}) {
      const auto attached = attach_filter(receivers_[is_v4].socket, SOL_SOCKET, SO_ATTACH_FILTER,
                                          build_destination_filter(is_v4, addresses, ports_, true));
      if (!attached) get_logger()->warn("{}", attached.error().message);
    }
    return usable_interfaces;
  }
  [[nodiscard]] std::vector<std::uint16_t> get_local_ports() const override { return ports_; }
  [[nodiscard]] std::size_t get_encapsulation_size(bool) const override { return 0; }

  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    reserved_path_ = paths_.find_path(route.interface_id);
    return reserved_path_->get_output().reserve_packet(
        {.interface_id = static_cast<InterfaceId>(reserved_path_->local.link_index)}, size);
  }
  void commit_packet() override { reserved_path_->get_output().commit_packet(); }
  void flush() override {
    for (const auto& path : paths_.get_paths()) {
      path->get_output().flush();
      const std::string& name = path->local.interface.name;
      path->sender->report_errors(path->send_errors, name);
      if (path->offload) path->offload->report_errors(path->send_errors, name);
    }
  }

 private:
  struct Path {
    LocalInterface local;
    std::unique_ptr<PacketSender> sender;
    SendErrors& send_errors;
    std::unique_ptr<SegmentingSender> offload;  // In front of `sender`; may be null.

    [[nodiscard]] Network& get_output() const {
      return offload ? static_cast<Network&>(*offload) : *sender;
    }
  };
  struct Receiver {
    FileDescriptor socket;
    EventLoop::Registration watch;
  };

  Expected<std::unique_ptr<Path>> open_path(const LocalInterface& local) {
    const auto make_path = [&](std::unique_ptr<PacketSender> sender) {
      return std::make_unique<Path>(
          Path{local, std::move(sender), get_send_errors(local.interface.name)});
    };
    // A stateful firewall accepts the replies only if it has seen the packets in the IP layer.
    if (local.link_type == LinkType::kRawIp && !local.has_route) {
      return LinkSender::open().map(make_path);
    }
    const int link_index = local.link_type == LinkType::kLoopback ? 0 : local.link_index;
    auto path = RoutedSender::open(local.interface.address, link_index).map(make_path);
    if (path) start_offload(**path);
    return path;
  }

  // A firewall may count a modem's bytes for a quota, so it must see each packet.
  void start_offload(Path& path) {
    const std::string& name = path.local.interface.name;
    if (path.local.link_type != LinkType::kEthernet || !path.local.allows_segmentation ||
        read_link_device(name).is_modem_or_tunnel) {
      return;
    }
    auto offload = SegmentingSender::open(path.local, *path.sender, get_added_byte_count(name));
    if (!offload) return get_logger()->warn("{}", offload.error().message);
    path.offload = std::move(*offload);
  }

  Expected<> open_receiver(bool is_v4) {
    auto socket = open_packet_socket();
    HAUL_TRY(socket);
    set_socket_option(*socket, SOL_PACKET, PACKET_AUXDATA, 1);
    HAUL_TRY(attach_filter(*socket, SOL_SOCKET, SO_ATTACH_FILTER, build_drop_filter()));
    HAUL_TRY(start_receiving(*socket, is_v4));
    Receiver& receiver = receivers_[is_v4];
    receiver.socket = std::move(*socket);
    receiver.watch =
        loop_.watch_descriptor(receiver.socket.get(), EPOLLIN, [this, &receiver](std::uint32_t) {
          receive_batch_.drain_messages(receiver.socket, kMaxClientMessagesPerTurn,
                                        [&](mmsghdr& message) { deliver_packet(message); });
        });
    return {};
  }

  void deliver_packet(mmsghdr& message) {
    const Bytes packet = ReceiveBatch::get_data(message);
    if (packet.size() < wire::get_base_header_size(is_v4_packet(packet))) return;
    const Path* path =
        find_receiving_path(get_packet_destination(packet).ip,
                            ReceiveBatch::get_source<sockaddr_ll>(message).sll_ifindex);
    const auto metadata =
        ReceiveBatch::find_control_value<tpacket_auxdata>(message, SOL_PACKET, PACKET_AUXDATA);
    if (path == nullptr || !metadata) return;
    handler_({.interface_id = path->local.interface.id}, packet,
             get_checksum_mode(metadata->tp_status));
  }

  // The address decides, since a reply may arrive on another link. The link only separates modems
  // that assign the same private address.
  [[nodiscard]] const Path* find_receiving_path(const IpAddress& address, int link_index) const {
    const Path* match = nullptr;
    for (const auto& path : paths_.get_paths()) {
      if (path->local.interface.address != address) continue;
      if (match == nullptr || path->local.link_index == link_index) match = path.get();
    }
    return match;
  }

  EventLoop& loop_;
  PacketHandler handler_;
  std::vector<FileDescriptor> reservations_;
  std::vector<std::uint16_t> ports_;
  ReceiveBatch receive_batch_;
  std::array<Receiver, 2> receivers_;  // Indexed by is_v4.
  PathTable<Path> paths_;
  Path* reserved_path_ = nullptr;
};

}  // namespace

Expected<std::unique_ptr<ClientNetwork>> open_packet_client_network(EventLoop& loop,
                                                                    PacketHandler handler) {
  auto network = std::make_unique<PacketClientNetwork>(loop, std::move(handler));
  HAUL_TRY(network->open_sockets());
  return network;
}

}  // namespace haul::runtime
