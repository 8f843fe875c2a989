#include "transport/mptcp/steering.h"

#include "transport/wire/layout.h"

namespace haul::mptcp {

std::optional<std::uint32_t> select_shard(Bytes packet, std::uint32_t receiving_shard,
                                          std::uint32_t shard_count) {
  wire::PacketLayout layout;
  if (shard_count == 1 || wire::locate_headers(packet, layout) != wire::ParseStatus::kOk) {
    return receiving_shard;
  }
  const std::uint8_t* header = &packet[layout.tcp_offset];
  const std::uint8_t flags = header[wire::kFlagsOffset];
  if ((flags & wire::kAck) != 0) {
    const auto ack = load_big_endian<std::uint32_t>(header + wire::kAckOffset);
    return (ack >> (32 - kShardBitCount)) % shard_count;
  }
  if ((flags & wire::kRst) != 0) return std::nullopt;
  wire::Segment syn;
  if (wire::parse_packet(packet, wire::ChecksumMode::kSkip, syn) == wire::ParseStatus::kOk &&
      syn.options.mp_join_syn) {
    return syn.options.mp_join_syn->token % shard_count;
  }
  return receiving_shard;
}

}  // namespace haul::mptcp
