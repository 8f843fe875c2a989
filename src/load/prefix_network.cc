#include "load/prefix_network.h"

#include "runtime/packet_socket.h"
#include "runtime/receive_batch.h"
#include "runtime/udp_network.h"

namespace haul::load {
namespace {

constexpr std::uint16_t kLinkMtu = 1500;

class RawPrefixNetwork final : public runtime::Network {
 public:
  RawPrefixNetwork(runtime::EventLoop& loop, runtime::FileDescriptor socket,
                   std::unique_ptr<Network> sender, runtime::PacketHandler handler)
      : socket_(std::move(socket)), sender_(std::move(sender)) {
    watch_ =
        loop.watch_descriptor(socket_.get(), EPOLLIN, [this, handler = std::move(handler)](auto) {
          for (const mmsghdr& message : receive_batch_.receive_messages(socket_)) {
            handler({}, runtime::ReceiveBatch::get_data(message), wire::ChecksumMode::kVerify);
          }
        });
  }

  MutableBytes reserve_packet(const Route& route, std::size_t size) override {
    return sender_->reserve_packet(route, size);
  }
  void commit_packet() override { sender_->commit_packet(); }
  void flush() override { sender_->flush(); }

 private:
  runtime::FileDescriptor socket_;
  std::unique_ptr<Network> sender_;
  runtime::ReceiveBatch receive_batch_;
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
    if (interfaces.empty()) return make_error(ErrorKind::kPermanent, "cannot open a UDP socket");
    return PrefixNetwork{std::move(network), interfaces[0].mtu};
  }
  auto sender = runtime::RoutedSender::open(any_address, 0);
  HAUL_TRY(sender);
  auto socket = runtime::open_packet_socket();
  HAUL_TRY(socket);
  HAUL_TRY(runtime::attach_filter(*socket, SOL_SOCKET, SO_ATTACH_FILTER,
                                  runtime::build_destination_filter(is_v4, {prefix}, {})));
  HAUL_TRY(runtime::start_receiving(*socket, is_v4));
  return PrefixNetwork{std::make_unique<RawPrefixNetwork>(loop, std::move(*socket),
                                                          std::move(*sender), std::move(handler)),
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
