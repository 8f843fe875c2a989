// What happened to the packets of one path.
#pragma once

#include <cstdint>
#include <vector>

namespace haul::emulator {

// Byte counts are of whole IP packets.
struct DirectionStatistics {
  std::uint64_t sent_packet_count = 0;
  std::uint64_t sent_byte_count = 0;
  std::uint64_t delivered_packet_count = 0;
  std::uint64_t delivered_byte_count = 0;
  std::uint64_t queue_drop_count = 0;  // Includes a policer in front of the queue.
  std::uint64_t loss_drop_count = 0;
  std::uint64_t mtu_drop_count = 0;
  std::uint64_t outage_drop_count = 0;
};

struct PathStatistics {
  DirectionStatistics uplink;
  DirectionStatistics downlink;
  // For each middlebox of the path: how many packets it altered, dropped, delayed or created.
  std::vector<std::uint64_t> middlebox_action_counts;
};

}  // namespace haul::emulator
