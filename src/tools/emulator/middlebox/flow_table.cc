#include "tools/emulator/middlebox/flow_table.h"

#include <algorithm>

namespace haul::emulator {

void ObservedFlow::record_packet(const TcpPacket& packet) {
  if (packet.has_any_flag(wire::kRst)) return;
  Sender& sender = senders[packet.get_direction()];
  const std::uint32_t end = packet.get_end_sequence();
  sender.next_sequence = get_later_sequence(sender.next_sequence.value_or(end), end);
  const wire::Options options = packet.parse_options();
  if (options.timestamps) sender.timestamp = options.timestamps->value;
  const bool is_syn = packet.has_any_flag(wire::kSyn);
  if (is_syn) sender.window_scale = options.window_scale;
  if (packet.has_any_flag(wire::kAck) &&
      !(sender.ack && is_before(packet.get_ack(), *sender.ack))) {
    sender.ack = packet.get_ack();
    // The window of a SYN is not scaled (RFC 7323 section 2.2).
    sender.window = packet.get_window() >> (is_syn ? get_window_shift(packet.get_direction()) : 0);
  }
}

int ObservedFlow::get_window_shift(Direction direction) const {
  constexpr int kMaxShift = 14;
  if (!senders[reverse_direction(direction)].window_scale) return 0;
  return std::min<int>(senders[direction].window_scale.value_or(0), kMaxShift);
}

wire::Segment ObservedFlow::imitate_server_ack(const TcpPacket& packet) const {
  const Sender& server = senders[Direction::kDownlink];
  wire::Segment segment = make_segment(packet.get_flow(), Direction::kDownlink);
  segment.sequence = *server.next_sequence;
  segment.ack = packet.get_sequence() + packet.get_payload().size();
  segment.flags = wire::kAck;
  segment.window = server.window;
  const auto timestamps = packet.parse_options().timestamps;
  if (timestamps && server.timestamp) {
    segment.options.timestamps = {*server.timestamp, timestamps->value};
  }
  return segment;
}

}  // namespace haul::emulator
