// Sends joins that a correct server never attaches, and detects one that it does.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/network.h"
#include "base/random.h"
#include "tools/load/join_monitor.h"

namespace haul::load {

// Real subflows use only lower source ports.
inline constexpr std::uint16_t kFirstForgedPort = 49'152;

// Keeps no state per attempt: the source port selects the kind of forgery, and the low bits of the
// sequence number select the observed join.
class JoinForger {
 public:
  enum class Kind : std::uint8_t { kUnknownToken, kBadHmac, kNoThirdAck, kReplay };
  static constexpr std::uint16_t kKindCount = 4;

  // All arguments must outlive the forger.
  JoinForger(const JoinMonitor& monitor, RandomSource& random, PacketSink& sink, Counts& counts)
      : monitor_(monitor), random_(random), sink_(sink), counts_(counts) {}

  // Cycles through the kinds. `server` is used only while no real join has been observed.
  void send_join(const IpAddress& source, const SocketAddress& server);
  // Precondition: the destination port is at least kFirstForgedPort.
  void handle_packet(Bytes packet);

 private:
  void send_segment(const wire::Segment& segment);

  const JoinMonitor& monitor_;
  RandomSource& random_;
  PacketSink& sink_;
  Counts& counts_;
  absl::flat_hash_set<SocketAddress> attached_addresses_;
};

}  // namespace haul::load
