#include "tools/emulator/middlebox/tcp_packet.h"

#include <algorithm>

#include "transport/wire/checksum.h"

namespace haul::emulator {

FlowKey read_flow(Direction direction, Bytes packet, const wire::PacketLayout& layout) {
  const SocketAddress source = wire::read_source(packet, layout);
  const SocketAddress destination = wire::read_destination(packet, layout);
  return direction == Direction::kUplink ? FlowKey{source, destination}
                                         : FlowKey{destination, source};
}

wire::Segment make_segment(const FlowKey& flow, Direction direction) {
  if (direction == Direction::kUplink) return {.source = flow.client, .destination = flow.server};
  return {.source = flow.server, .destination = flow.client};
}

std::optional<TcpPacket> TcpPacket::parse(Direction direction, Bytes bytes) {
  wire::PacketLayout layout;
  if (wire::locate_headers(bytes, layout) != wire::ParseStatus::kOk) return std::nullopt;
  return TcpPacket(direction, bytes.first(layout.end_offset), layout);
}

TcpPacket TcpPacket::build(Direction direction, const wire::Segment& segment) {
  return parse(direction, wire::build_packet(segment)).value();
}

void TcpPacket::set_client_address(const SocketAddress& address) {
  const std::size_t offset =
      is_uplink() ? layout_.get_source_offset() : layout_.get_destination_offset();
  std::ranges::copy(Bytes(address.ip.get_v6_bytes()).last(layout_.get_address_size()),
                    &bytes_[offset]);
  store_field(is_uplink() ? wire::kSourcePortOffset : wire::kDestinationPortOffset, address.port);
}

std::uint32_t TcpPacket::get_end_sequence() const {
  return get_sequence() + get_payload().size() + (has_any_flag(wire::kSyn) ? 1 : 0) +
         (has_any_flag(wire::kFin) ? 1 : 0);
}

wire::Options TcpPacket::parse_options() const {
  wire::Options options;
  const Bytes header = Bytes(bytes_).first(layout_.payload_offset);
  wire::parse_options(header.subspan(layout_.tcp_offset + wire::kTcpHeaderSize), options);
  return options;
}

bool TcpPacket::strip_mptcp_options(OptionFilter filter) {
  bool has_stripped = false;
  edit_mptcp_options(filter, [&has_stripped](MutableBytes option) {
    std::ranges::fill(option, static_cast<std::uint8_t>(wire::OptionKind::kNoOperation));
    has_stripped = true;
  });
  return has_stripped;
}

MutableBytes TcpPacket::edit_payload() {
  is_modified_ = true;
  return MutableBytes(bytes_).subspan(layout_.payload_offset);
}

TcpPacket TcpPacket::copy_with_payload(Bytes payload) const {
  TcpPacket copy(direction_, Bytes(bytes_).first(layout_.payload_offset), layout_);
  copy.append_payload(payload);
  return copy;
}

void TcpPacket::append_payload(Bytes payload) {
  bytes_.insert(bytes_.end(), payload.begin(), payload.end());
  layout_.end_offset = bytes_.size();
  is_modified_ = true;
}

Bytes TcpPacket::serialize() {
  if (std::exchange(is_modified_, false)) {
    wire::write_length_and_checksums(bytes_, layout_, wire::compute_sum(get_payload()));
  }
  return bytes_;
}

TcpPacket build_reset_reply(const TcpPacket& packet) {
  const Direction direction = reverse_direction(packet.get_direction());
  wire::Segment reset = make_segment(packet.get_flow(), direction);
  reset.flags = wire::kRst;
  if (packet.has_any_flag(wire::kAck)) {
    reset.sequence = packet.get_ack();
  } else {
    reset.flags |= wire::kAck;
    reset.ack = packet.get_end_sequence();
  }
  return TcpPacket::build(direction, reset);
}

}  // namespace haul::emulator
