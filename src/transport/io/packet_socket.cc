#include "transport/io/packet_socket.h"

#include <linux/if_ether.h>

#include "os/runtime/socket.h"
#include "transport/io/netlink.h"

namespace haul::runtime {
namespace {

constexpr int kSocketBufferSize = 4 * kMebibyte;
// A reply route's link_address holds sll_addr, then these two fields.
constexpr std::size_t kAddressLengthIndex = sizeof(sockaddr_ll::sll_addr);
constexpr std::size_t kLinkTypeIndex = kAddressLengthIndex + 1;

std::uint16_t get_ethernet_protocol(bool is_v4) { return htons(is_v4 ? ETH_P_IP : ETH_P_IPV6); }

Expected<FileDescriptor> open_raw_socket(int family, int type, int protocol) {
  FileDescriptor socket(::socket(family, type | SOCK_NONBLOCK | SOCK_CLOEXEC, protocol));
  if (!socket.is_valid()) {
    return make_system_error(
        ErrorCause::kInvalidArgument,
        "the packet network needs CAP_NET_RAW (--network udp needs no privilege); cannot open a "
        "raw socket of family {}",
        family);
  }
  request_buffer_size(socket, kSocketBufferSize);
  return socket;
}

}  // namespace

Expected<FileDescriptor> reserve_port(SocketAddress& address) {
  auto socket = open_socket(get_address_family(address.ip), SOCK_STREAM);
  HAUL_TRY(socket);
  // An unspecified IPv6 address covers IPv4 too, whatever net.ipv6.bindv6only says.
  if (!address.ip.is_v4()) set_socket_option(*socket, IPPROTO_IPV6, IPV6_V6ONLY, 0);
  // Ignores the TIME_WAIT sockets of an earlier kernel listener, but not a live listener.
  if (address.port != 0) set_socket_option(*socket, SOL_SOCKET, SO_REUSEADDR, 1);
  // The minimum TTL (RFC 5082) makes the kernel discard every segment silently, except those of a
  // neighbor that sends with the maximum TTL. The filter discards those too, but recent kernels
  // allow a filter on a TCP socket only with CAP_NET_ADMIN.
  constexpr int kMaxTtl = 255;
  if (!set_socket_option(*socket, IPPROTO_IP, IP_MINTTL, kMaxTtl) ||
      (!address.ip.is_v4() &&
       !set_socket_option(*socket, IPPROTO_IPV6, IPV6_MINHOPCOUNT, kMaxTtl))) {
    return make_system_error(ErrorCause::kFailed, "cannot set the minimum TTL of a listener");
  }
  std::ignore = attach_filter(*socket, SOL_SOCKET, SO_ATTACH_FILTER, build_drop_filter());
  HAUL_TRY(bind_socket(*socket, address));
  if (::listen(socket->get(), 1) != 0) {
    return make_system_error(ErrorCause::kInvalidArgument, "cannot listen on {}",
                             address.to_string());
  }
  address.port = get_local_address(*socket).port;
  return socket;
}

Expected<FileDescriptor> open_routed_socket(const IpAddress& source, int link_index) {
  // IPPROTO_RAW only sends, and takes the IP header from the caller.
  auto socket = open_raw_socket(get_address_family(source), SOCK_RAW, IPPROTO_RAW);
  HAUL_TRY(socket);
  HAUL_TRY(bind_to_link(*socket, link_index));
  HAUL_TRY(bind_socket(*socket, {source, 0}));
  return socket;
}

Expected<FileDescriptor> open_packet_socket(int type) {
  return open_raw_socket(AF_PACKET, type, 0);
}

Expected<> start_receiving(const FileDescriptor& socket, bool is_v4) {
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_protocol = get_ethernet_protocol(is_v4)};
  if (::bind(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0) {
    return {};
  }
  return make_system_error(ErrorCause::kFailed, "cannot bind a packet socket");
}

std::uint32_t take_packet_drop_count(const FileDescriptor& socket) {
  tpacket_stats statistics{};
  socklen_t size = sizeof(statistics);
  ::getsockopt(socket.get(), SOL_PACKET, PACKET_STATISTICS, &statistics, &size);
  return statistics.tp_drops;
}

// The last reference is left in the queue of a Unix socket that only that queue refers to, so the
// kernel's garbage collector releases it on a worker thread. If a step fails, the close just
// blocks.
void close_in_background(FileDescriptor socket) {
  std::array<int, 2> pair{};
  if (::socketpair(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0, pair.data()) != 0) return;
  const FileDescriptor sender(pair[0]);
  const FileDescriptor receiver(pair[1]);
  const std::array descriptors{receiver.get(), socket.get()};
  alignas(cmsghdr) std::array<std::uint8_t, CMSG_SPACE(sizeof(descriptors))> control{};
  msghdr message{.msg_control = control.data(), .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  header->cmsg_len = CMSG_LEN(sizeof(descriptors));
  std::memcpy(CMSG_DATA(header), descriptors.data(), sizeof(descriptors));
  ::sendmsg(sender.get(), &message, 0);
  socket.reset();
}

Route make_reply_route(const sockaddr_ll& source) {
  Route route{.interface_id = static_cast<InterfaceId>(source.sll_ifindex)};
  const std::size_t length = std::min<std::size_t>(source.sll_halen, sizeof(source.sll_addr));
  std::memcpy(route.link_address.data(), source.sll_addr, length);
  route.link_address[kAddressLengthIndex] = length;
  route.link_address[kLinkTypeIndex] = static_cast<std::uint8_t>(get_link_type(source.sll_hatype));
  return route;
}

LinkType get_reply_link_type(const Route& route) {
  return static_cast<LinkType>(route.link_address[kLinkTypeIndex]);
}

Expected<std::unique_ptr<LinkSender>> LinkSender::open() {
  auto socket = open_packet_socket();
  HAUL_TRY(socket);
  return std::make_unique<LinkSender>(std::move(*socket));
}

MutableBytes LinkSender::reserve_packet(const Route& route, std::size_t size) {
  destination_.sll_ifindex = static_cast<int>(route.interface_id);
  destination_.sll_halen = route.link_address[kAddressLengthIndex];
  std::memcpy(destination_.sll_addr, route.link_address.data(), sizeof(destination_.sll_addr));
  return batch_.reserve_packet(size);
}

void LinkSender::commit_packet() {
  destination_.sll_protocol = get_ethernet_protocol(is_v4_packet(batch_.get_reserved_packet()));
  batch_.commit_packet(&destination_, sizeof(destination_));
}

Expected<std::unique_ptr<RoutedSender>> RoutedSender::open(const IpAddress& source,
                                                           int link_index) {
  auto socket = open_routed_socket(source, link_index);
  HAUL_TRY(socket);
  return std::make_unique<RoutedSender>(std::move(*socket));
}

MutableBytes RoutedSender::reserve_packet(const Route&, std::size_t size) {
  return batch_.reserve_packet(size);
}

void RoutedSender::commit_packet() {
  const NativeAddress destination =
      to_native_address({get_packet_destination(batch_.get_reserved_packet()).ip, 0});
  batch_.commit_packet(&destination, destination.get_size());
}

}  // namespace haul::runtime
