#include "tools/emulator/delivery_monitor.h"

#include "base/sha256.h"

namespace haul::emulator {
namespace {

// Smaller payloads may be control messages or a close.
constexpr std::size_t kMinDataSegmentSize = 400;

// RFC 8684 section 3.1.
std::uint32_t compute_token(std::uint64_t key) {
  std::array<std::uint8_t, sizeof(key)> bytes{};
  store_big_endian(bytes.data(), key);
  return load_big_endian<std::uint32_t>(compute_sha256(bytes).data());
}

// Raises `highest` to `value` and returns the increase.
std::uint32_t advance_sequence(std::uint32_t& highest, std::uint32_t value) {
  const std::uint32_t previous = std::exchange(highest, get_later_sequence(highest, value));
  return highest - previous;
}

}  // namespace

void DeliveryMonitor::record_packet(Duration now, Direction direction, Bytes packet) {
  wire::PacketLayout layout;
  if (wire::locate_headers(packet, layout) != wire::ParseStatus::kOk) return;
  const bool is_syn = (packet[layout.tcp_offset + wire::kFlagsOffset] & wire::kSyn) != 0;
  if (direction == Direction::kUplink && !is_syn) return;
  const FlowKey key = read_flow(direction, packet, layout);
  if (server_port_ && key.server.port != server_port_) return;
  if (!std::exchange(has_started_, true)) statistics_.last_delivery_time = now;

  wire::Segment segment;
  wire::parse_packet(packet, wire::ChecksumMode::kSkip, segment);
  Flow& flow = flows_.get_or_add_flow(key);
  if (direction == Direction::kDownlink) return record_server_segment(now, flow, segment);
  if (segment.options.mp_join_syn) flow = {segment.options.mp_join_syn->token, true};
}

void DeliveryMonitor::record_server_segment(Duration now, Flow& flow,
                                            const wire::Segment& segment) {
  if (!segment.has_flag(wire::kAck) || segment.has_flag(wire::kRst)) return;
  const wire::Options& options = segment.options;
  if (segment.has_flag(wire::kSyn) && !options.mp_join_syn_ack) {
    flow = {};
    if (options.mp_capable && options.mp_capable->sender_key) {
      flow.token = compute_token(*options.mp_capable->sender_key);
    }
  }
  if (!flow.ack) flow.ack = segment.ack;
  const std::uint32_t acknowledged_size = advance_sequence(*flow.ack, segment.ack);
  if (flow.token && options.dss && options.dss->data_ack) {
    if (data_acks_.size() == kMaxFlowCount) data_acks_.clear();
    const auto data_ack = static_cast<std::uint32_t>(options.dss->data_ack->value);
    // The first DATA_ACK follows the bytes that its own subflow acknowledges.
    const auto entry = data_acks_.try_emplace(*flow.token, data_ack - acknowledged_size).first;
    count_delivery(now, advance_sequence(entry->second, data_ack));
  } else if (!flow.is_join) {
    count_delivery(now, acknowledged_size);
  }
}

void DeliveryMonitor::count_delivery(Duration now, std::uint32_t byte_count) {
  statistics_.byte_count += byte_count;
  if (statistics_.byte_count < byte_count_at_last_delivery_ + kMinDeliverySize) return;
  byte_count_at_last_delivery_ = statistics_.byte_count;
  extend_gap(now);
  statistics_.last_delivery_time = now;
}

void DeliveryMonitor::record_client_packet(Duration now, Bytes packet) {
  wire::PacketLayout layout;
  if (wire::locate_headers(packet, layout) != wire::ParseStatus::kOk) return;
  if (server_port_ && read_flow(Direction::kUplink, packet, layout).server.port != server_port_)
    return;
  if (packet.size() >= layout.payload_offset + kMinDataSegmentSize) extend_gap(now);
}

void DeliveryMonitor::extend_gap(Duration now) {
  if (now - statistics_.last_delivery_time <= statistics_.longest_gap) return;
  statistics_.longest_gap = now - statistics_.last_delivery_time;
  statistics_.longest_gap_end = now;
}

}  // namespace haul::emulator
