#include "tools/load/prefix_network.h"

#include <absl/container/flat_hash_map.h>

#include "os/runtime/receive_batch.h"
#include "transport/io/packet_socket.h"
#include "transport/io/udp_network.h"

namespace haul::load {
namespace {

constexpr std::uint16_t kLinkMtu = 1500;

// Sends through the kernel's routes until a server has answered, and then directly to the link
// address of that answer, which takes half the CPU time.
class RawPrefixNetwork final : public runtime::Network {
 public:
  RawPrefixNetwork(runtime::EventLoop& loop, FileDescriptor socket,
                   std::unique_ptr<Network> routed_sender, std::unique_ptr<Network> link_sender,
                   runtime::PacketHandler handler)
      : socket_(std::move(socket)),
        routed_sender_(std::move(routed_sender)),
        link_sender_(std::move(link_sender)) {
    // A replaced server or gateway has another link address.
    expiry_timer_ = loop.add_timer(1s, [this](TimePoint) { routes_.clear(); });
    watch_ =
        loop.watch_descriptor(socket_.get(), EPOLLIN, [this, handler = std::move(handler)](auto) {
          receive_batch_.drain_messages(
              socket_, runtime::kMaxClientMessagesPerTurn, [&](const mmsghdr& message) {
                learn_route(message);
                handler({}, runtime::ReceiveBatch::get_data(message), wire::ChecksumMode::kVerify);
              });
        });
  }

  ~RawPrefixNetwork() override {
    watch_.reset();
    runtime::close_in_background(std::move(socket_));
  }

  MutableBytes reserve_packet(const Route&, std::size_t size) override {
    packet_.resize(size);
    return packet_;
  }
  void commit_packet() override {
    const auto route = routes_.find(runtime::get_packet_destination(packet_).ip);
    const bool is_known = route != routes_.end();
    Network& sender = is_known ? *link_sender_ : *routed_sender_;
    std::ranges::copy(
        packet_, sender.reserve_packet(is_known ? route->second : Route{}, packet_.size()).begin());
    sender.commit_packet();
  }
  void flush() override {
    routed_sender_->flush();
    link_sender_->flush();
  }

 private:
  void learn_route(const mmsghdr& message) {
    const Bytes packet = runtime::ReceiveBatch::get_data(message);
    const Route route =
        runtime::make_reply_route(runtime::ReceiveBatch::get_source<sockaddr_ll>(message));
    if (runtime::get_reply_link_type(route) == runtime::LinkType::kLoopback) return;
    routes_[IpAddress::from_bytes(runtime::is_v4_packet(packet) ? packet.subspan(12, 4)
                                                                : packet.subspan(8, 16))] = route;
  }

  FileDescriptor socket_;
  std::unique_ptr<Network> routed_sender_;
  std::unique_ptr<Network> link_sender_;
  absl::flat_hash_map<IpAddress, Route> routes_;  // By server.
  Buffer packet_;
  runtime::ReceiveBatch receive_batch_;
  runtime::EventLoop::Registration expiry_timer_;
  runtime::EventLoop::Registration watch_;
};

std::uint32_t get_low_word(const IpAddress& address) {
  return load_big_endian<std::uint32_t>(&address.get_v6_bytes()[12]);
}

}  // namespace

Expected<PrefixNetwork> open_prefix_network(runtime::EventLoop& loop, runtime::NetworkKind kind,
                                            const IpPrefix& prefix,
                                            runtime::PacketHandler handler) {
  const bool is_v4 = prefix.ip.is_v4();
  const IpAddress any_address = is_v4 ? IpAddress::from_v4(0) : IpAddress();
  if (kind == runtime::NetworkKind::kUdp) {
    auto network = runtime::open_udp_client_network(loop, std::move(handler));
    const auto interfaces = network->set_interfaces({{{0, "load", any_address, kLinkMtu}}});
    if (interfaces.empty()) return make_error(ErrorCause::kFailed, "cannot open a UDP socket");
    return PrefixNetwork{std::move(network), interfaces[0].mtu};
  }
  auto sender = runtime::RoutedSender::open(any_address, 0);
  HAUL_TRY(sender);
  auto link_sender = runtime::LinkSender::open();
  HAUL_TRY(link_sender);
  auto socket = runtime::open_packet_socket();
  HAUL_TRY(socket);
  HAUL_TRY(runtime::attach_filter(*socket, SOL_SOCKET, SO_ATTACH_FILTER,
                                  runtime::build_destination_filter(is_v4, {prefix}, {})));
  HAUL_TRY(runtime::start_receiving(*socket, is_v4));
  return PrefixNetwork{
      std::make_unique<RawPrefixNetwork>(loop, std::move(*socket), std::move(*sender),
                                         std::move(*link_sender), std::move(handler)),
      kLinkMtu};
}

IpAddress add_offset(const IpAddress& address, std::uint32_t offset) {
  auto bytes = address.get_v6_bytes();
  store_big_endian(&bytes[12], get_low_word(address) + offset);
  return IpAddress::from_bytes(bytes);
}

std::uint32_t get_offset(const IpAddress& base, const IpAddress& address) {
  return get_low_word(address) - get_low_word(base);
}

}  // namespace haul::load
