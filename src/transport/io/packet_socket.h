// The sockets of the packet network. All need CAP_NET_RAW, except the port reservation.
#pragma once

#include <linux/if_packet.h>

#include "os/runtime/send_batch.h"
#include "transport/io/network.h"
#include "transport/io/socket_filter.h"

namespace haul::runtime {

// A TCP listener that discards every segment. It keeps other programs off the port, and the
// kernel from answering the port's segments with a RST. Replaces a port 0 in `address`.
Expected<FileDescriptor> reserve_port(SocketAddress& address);

// A raw IP socket that only sends. `source` selects the family and, unless it is unspecified, the
// source for policy routing. A `link_index` other than 0 restricts the routes to that link.
Expected<FileDescriptor> open_routed_socket(const IpAddress& source, int link_index);

// An AF_PACKET socket, with link headers if `type` is SOCK_RAW. It receives nothing until
// start_receiving().
Expected<FileDescriptor> open_packet_socket(int type = SOCK_DGRAM);
// Receives one IP family from all interfaces, after bridges, bonds and VLANs have been resolved.
Expected<> start_receiving(const FileDescriptor& socket, bool is_v4);

// The packets that the socket has dropped since the last call.
std::uint32_t take_packet_drop_count(const FileDescriptor& socket);

// Closes a packet socket without waiting for the RCU grace period that its release takes.
void close_in_background(FileDescriptor socket);

// How a packet with this tp_status is to be checked.
inline wire::ChecksumMode get_checksum_mode(std::uint32_t status) {
  return (status & (TP_STATUS_CSUMNOTREADY | TP_STATUS_CSUM_VALID)) != 0
             ? wire::ChecksumMode::kSkip
             : wire::ChecksumMode::kVerify;
}

// A route that returns packets to the interface and the link address of `source`.
Route make_reply_route(const sockaddr_ll& source);
LinkType get_reply_link_type(const Route& route);

// A socket and the packets that are committed to it.
class PacketSender : public Network {
 public:
  explicit PacketSender(FileDescriptor socket)
      : socket_(std::move(socket)), batch_(socket_, false) {}
  void flush() override { batch_.flush(); }
  void report_errors(SendErrors& errors, std::string_view link_name) {
    batch_.report_errors(errors, link_name);
  }

 protected:
  FileDescriptor socket_;
  SendBatch batch_;
};

// Sends through AF_PACKET, so it needs no route and skips the kernel's IP layer.
class LinkSender final : public PacketSender {
 public:
  using PacketSender::PacketSender;
  ~LinkSender() override { close_in_background(std::move(socket_)); }
  static Expected<std::unique_ptr<LinkSender>> open();

  // `route` is a reply route, or has only the link index as its interface_id for a raw-IP link.
  MutableBytes reserve_packet(const Route& route, std::size_t size) override;
  void commit_packet() override;

 private:
  sockaddr_ll destination_{.sll_family = AF_PACKET};
};

// Sends through a raw IP socket, so the kernel selects the next hop and resolves its link address.
class RoutedSender final : public PacketSender {
 public:
  using PacketSender::PacketSender;
  // The arguments are those of open_routed_socket().
  static Expected<std::unique_ptr<RoutedSender>> open(const IpAddress& source, int link_index);

  MutableBytes reserve_packet(const Route& route, std::size_t size) override;
  void commit_packet() override;
};

}  // namespace haul::runtime
