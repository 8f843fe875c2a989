// A host without the connection's keys that tries to join it (P3).
#pragma once

#include <map>
#include <optional>

#include "tools/simulation/world.h"
#include "transport/wire/segment.h"

namespace haul::simulation {

// It sees the joins of every other client path, so it knows live tokens, nonces and HMACs. It
// reports a violation if the server answers it with anything but a SYN/ACK or a RST, since only an
// attached subflow is acknowledged.
class JoinForger {
 public:
  // Uses the path `path_index`, which no truck may use.
  JoinForger(World& world, std::size_t path_index, SocketAddress server);

  // Sends one join of each kind every 50 ms until `end`.
  void forge_joins_until(TimePoint end);
  // The forged third ACKs that were sent.
  [[nodiscard]] std::uint64_t get_third_ack_count() const { return third_ack_count_; }

 private:
  void observe_packet(Bytes packet);
  void handle_packet(Bytes packet);
  void send_syn(const wire::MpJoinSyn& join, std::optional<wire::MpJoinAck> third_ack);

  World& world_;
  std::size_t path_index_;
  SocketAddress server_;
  SeededRandom random_;
  std::uint16_t next_port_ = 1024;
  std::optional<wire::MpJoinSyn> observed_syn_;
  std::optional<wire::MpJoinAck> observed_third_ack_;
  std::map<std::uint16_t, wire::MpJoinAck> third_acks_;  // By source port.
  std::uint64_t third_ack_count_ = 0;
};

}  // namespace haul::simulation
