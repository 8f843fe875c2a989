#include "transport/io/segmenting_sender.h"

#include <absl/container/inlined_vector.h>
#include <linux/if_ether.h>
#include <linux/net_tstamp.h>
#include <net/if_arp.h>
#include <sys/uio.h>

#include <algorithm>
#include <cstring>

#include "os/runtime/socket.h"
#include "transport/wire/checksum.h"

namespace haul::runtime {
namespace {

constexpr std::size_t kBufferSize = 256 * kKibibyte;
constexpr std::size_t kMaxFrameSize = UINT16_MAX;
constexpr std::size_t kMaxFramePacketCount = 64;
// An announcement costs as much as two packets, so a run needs a frame of this many.
constexpr std::size_t kMinFramePacketCount = 4;
// After an announcement that the IP layer changed or delayed, as for an unresolved neighbor.
constexpr Duration kChangeSuspension = 1s;
// After a refusal by the firewall, whose rule may depend on the rate.
constexpr Duration kRefusalSuspension = 10min;

}  // namespace

std::uint8_t& SegmentingSender::Packet::get_flags() const {
  return bytes[layout.tcp_offset + wire::kFlagsOffset];
}

std::uint32_t SegmentingSender::Packet::get_sequence() const {
  return load_big_endian<std::uint32_t>(&bytes[layout.tcp_offset + wire::kSequenceOffset]);
}

std::size_t SegmentingSender::Packet::get_payload_size() const {
  return layout.end_offset - layout.payload_offset;
}

bool SegmentingSender::Packet::is_plain_data() const {
  return (get_flags() & ~wire::kPsh) == wire::kAck && get_payload_size() > 0;
}

bool SegmentingSender::Packet::has_equal_bytes(const Packet& other, std::size_t begin,
                                               std::size_t end) const {
  return std::memcmp(bytes.data() + begin, other.bytes.data() + begin, end - begin) == 0;
}

bool SegmentingSender::Packet::is_continued_by(const Packet& next) const {
  return is_plain_data() && next.is_plain_data() &&
         next.get_sequence() == static_cast<std::uint32_t>(get_sequence() + get_payload_size()) &&
         has_equal_bytes(next, layout.get_source_offset(),
                         layout.tcp_offset + wire::kSequenceOffset);
}

bool SegmentingSender::Packet::has_equal_tcp_fields(const Packet& other) const {
  const std::size_t tcp = layout.tcp_offset;
  return has_equal_bytes(other, tcp + wire::kAckOffset, tcp + wire::kFlagsOffset) &&
         has_equal_bytes(other, tcp + wire::kWindowOffset, tcp + wire::kChecksumOffset) &&
         has_equal_bytes(other, tcp + wire::kTcpHeaderSize, layout.payload_offset);
}

Expected<std::unique_ptr<SegmentingSender>> SegmentingSender::open(
    const LocalInterface& local, PacketSender& routed_sender, std::uint64_t& added_byte_count) {
  auto announcement_socket = open_routed_socket(local.interface.address, local.link_index);
  HAUL_TRY(announcement_socket);
  auto link_socket = open_packet_socket(SOCK_RAW);
  HAUL_TRY(link_socket);
  const sockaddr_ll address{.sll_family = AF_PACKET, .sll_ifindex = local.link_index};
  // SOF_TIMESTAMPING_TX_SCHED returns a copy of each frame before it enters the device's queue.
  if (!set_socket_option(*announcement_socket, SOL_SOCKET, SO_TIMESTAMPING,
                         SOF_TIMESTAMPING_TX_SCHED | SOF_TIMESTAMPING_SOFTWARE) ||
      !set_socket_option(*link_socket, SOL_PACKET, PACKET_VNET_HDR, 1) ||
      ::bind(link_socket->get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) !=
          0) {
    return make_system_error(ErrorCause::kFailed, "cannot use segmentation offload on {:?}",
                             local.interface.name);
  }
  return std::unique_ptr<SegmentingSender>(new SegmentingSender(
      std::move(*link_socket), std::move(*announcement_socket), routed_sender, added_byte_count));
}

SegmentingSender::SegmentingSender(FileDescriptor link_socket, FileDescriptor announcement_socket,
                                   PacketSender& routed_sender, std::uint64_t& added_byte_count)
    : link_socket_(std::move(link_socket)),
      announcement_socket_(std::move(announcement_socket)),
      routed_sender_(routed_sender),
      added_byte_count_(added_byte_count),
      buffer_(std::make_unique_for_overwrite<std::uint8_t[]>(kBufferSize)) {}

SegmentingSender::~SegmentingSender() { close_in_background(std::move(link_socket_)); }

MutableBytes SegmentingSender::reserve_packet(const Route&, std::size_t size) {
  if (used_size_ + size > kBufferSize) flush();
  reserved_packet_ = {&buffer_[used_size_], size};
  return reserved_packet_;
}

void SegmentingSender::commit_packet() {
  Packet& packet = packets_.emplace_back(Packet{.bytes = reserved_packet_});
  HAUL_CHECK(wire::locate_headers(packet.bytes, packet.layout) == wire::ParseStatus::kOk);
  used_size_ += packet.bytes.size();
}

void SegmentingSender::flush() {
  for (Packets rest = packets_; !rest.empty();) {
    std::size_t count = 1;
    while (count < rest.size() && rest[count - 1].is_continued_by(rest[count])) ++count;
    send_run(rest.first(count));
    rest = rest.subspan(count);
  }
  packets_.clear();
  used_size_ = 0;
  routed_sender_.flush();
}

void SegmentingSender::report_errors(SendErrors& errors, std::string_view link_name) {
  errors.take_counts(error_counts_, link_name);
  if (errors.last_number == EPERM)
    resume_time_ = std::max(resume_time_, errors.last_time + kRefusalSuspension);
}

std::size_t SegmentingSender::count_frame_packets(Packets packets) {
  const Packet& first = packets.front();
  std::size_t frame_size = kLinkHeaderSize + first.bytes.size();
  std::size_t count = 1;
  for (; count < std::min(packets.size(), kMaxFramePacketCount); ++count) {
    const Packet& next = packets[count];
    frame_size += next.get_payload_size();
    // Only the last segment of a frame may be short.
    if (packets[count - 1].bytes.size() < first.bytes.size() ||
        next.bytes.size() > first.bytes.size() || frame_size > kMaxFrameSize ||
        !first.has_equal_tcp_fields(next)) {
      break;
    }
  }
  return count;
}

void SegmentingSender::send_run(Packets run) {
  bool has_long_frame = false;
  for (Packets rest = run; rest.size() >= kMinFramePacketCount && !has_long_frame;) {
    const std::size_t count = count_frame_packets(rest);
    has_long_frame = count >= kMinFramePacketCount;
    rest = rest.subspan(count);
  }
  if (has_long_frame && read_clock() >= resume_time_) {
    routed_sender_.flush();
    if (const auto link_header = announce_run(run)) return send_frames(run, *link_header);
    resume_time_ = read_clock() + kChangeSuspension;
  }
  for (const Packet& packet : run) {
    std::memcpy(routed_sender_.reserve_packet({}, packet.bytes.size()).data(), packet.bytes.data(),
                packet.bytes.size());
    routed_sender_.commit_packet();
  }
}

std::optional<SegmentingSender::LinkHeader> SegmentingSender::announce_run(Packets run) {
  std::array<std::uint8_t, wire::kIpv6HeaderSize + wire::kTcpHeaderSize + wire::kMaxOptionsSize>
      storage;
  Packet announcement{MutableBytes(storage).first(run.front().layout.payload_offset),
                      run.front().layout};
  std::copy_n(run.front().bytes.begin(), announcement.bytes.size(), storage.begin());
  announcement.layout.end_offset = announcement.bytes.size();
  announcement.get_flags() = wire::kAck;
  store_big_endian<std::uint32_t>(&storage[announcement.layout.tcp_offset + wire::kSequenceOffset],
                                  run.back().get_sequence() + run.back().get_payload_size());
  wire::write_length_and_checksums(announcement.bytes, announcement.layout, 0);

  const NativeAddress destination =
      to_native_address({get_packet_destination(announcement.bytes).ip, 0});
  if (::sendto(announcement_socket_.get(), storage.data(), announcement.bytes.size(), 0,
               reinterpret_cast<const sockaddr*>(&destination), destination.get_size()) < 0) {
    ++error_counts_[errno];
    return std::nullopt;
  }
  added_byte_count_ += announcement.bytes.size();
  return receive_link_header(announcement.bytes);
}

// The queue also holds late copies of earlier announcements, and one for each device below a VLAN,
// bond or bridge.
std::optional<SegmentingSender::LinkHeader> SegmentingSender::receive_link_header(
    Bytes announcement) {
  sockaddr_ll link{};
  socklen_t link_size = sizeof(link);
  ::getsockname(link_socket_.get(), reinterpret_cast<sockaddr*>(&link), &link_size);
  std::array<std::uint8_t, 128> frame;
  while (true) {
    const ssize_t size =
        ::recv(announcement_socket_.get(), frame.data(), frame.size(), MSG_ERRQUEUE);
    if (size < 0) return std::nullopt;
    if (static_cast<std::size_t>(size) == kLinkHeaderSize + announcement.size() &&
        link.sll_hatype == ARPHRD_ETHER &&
        std::memcmp(&frame[ETH_ALEN], link.sll_addr, ETH_ALEN) == 0 &&
        std::memcmp(&frame[kLinkHeaderSize], announcement.data(), announcement.size()) == 0) {
      LinkHeader header;
      std::copy_n(frame.begin(), header.size(), header.begin());
      return header;
    }
  }
}

SegmentingSender::FramePrefix SegmentingSender::prepare_frame(Packets packets,
                                                              const LinkHeader& link_header) {
  constexpr std::uint8_t kNeedsChecksum = 1;
  constexpr std::uint8_t kGsoTcpV4 = 1;
  constexpr std::uint8_t kGsoTcpV6 = 4;
  if (packets.size() == 1) return {.link_header = link_header};
  const Packet& first = packets.front();
  wire::PacketLayout layout = first.layout;
  for (const Packet& packet : packets.subspan(1)) {
    layout.end_offset += packet.get_payload_size();
    first.get_flags() |= packet.get_flags();
  }
  wire::write_length_and_checksums(first.bytes, layout, 0);
  // The device adds the TCP header and the payload to the sum of the pseudo-header.
  const std::uint16_t address_sum = wire::compute_sum(
      first.bytes.subspan(layout.get_source_offset(), 2 * layout.get_address_size()));
  store_big_endian(
      &first.bytes[layout.tcp_offset + wire::kChecksumOffset],
      wire::fold_sum(address_sum + IPPROTO_TCP + layout.end_offset - layout.tcp_offset));
  return {.flags = kNeedsChecksum,
          .gso_type = layout.is_v4 ? kGsoTcpV4 : kGsoTcpV6,
          .header_size = static_cast<std::uint16_t>(kLinkHeaderSize + layout.payload_offset),
          .gso_size = static_cast<std::uint16_t>(first.get_payload_size()),
          .checksum_start = static_cast<std::uint16_t>(kLinkHeaderSize + layout.tcp_offset),
          .checksum_offset = wire::kChecksumOffset,
          .link_header = link_header};
}

// A frame that the kernel refuses is a loss, which the transport repairs.
void SegmentingSender::send_frames(Packets run, const LinkHeader& link_header) {
  while (!run.empty()) {
    const Packets packets = run.first(count_frame_packets(run));
    run = run.subspan(packets.size());
    FramePrefix prefix = prepare_frame(packets, link_header);
    absl::InlinedVector<iovec, kMaxFramePacketCount + 1> parts{
        {&prefix, sizeof(prefix)}, {packets.front().bytes.data(), packets.front().bytes.size()}};
    for (const Packet& packet : packets.subspan(1))
      parts.push_back({&packet.bytes[packet.layout.payload_offset], packet.get_payload_size()});
    const msghdr message{.msg_iov = parts.data(), .msg_iovlen = parts.size()};
    if (::sendmsg(link_socket_.get(), &message, 0) < 0) error_counts_[errno] += packets.size();
  }
}

}  // namespace haul::runtime
