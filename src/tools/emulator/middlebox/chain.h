// The middleboxes of one path, in order from the client.
#pragma once

#include <deque>
#include <functional>

#include "tools/emulator/middlebox/middlebox.h"

namespace haul::emulator {

class MiddleboxChain {
 public:
  // Receives the packets that leave either end of the chain. It must not call the chain.
  using Output = std::function<void(Duration now, Direction direction, Bytes packet)>;

  MiddleboxChain(const std::vector<MiddleboxConfig>& configs, std::size_t path_index,
                 std::uint64_t seed, Output output);

  // Drops IP packets other than unfragmented TCP. Bytes that are not IP, such as the packets of
  // simulated competing flows, bypass the middleboxes.
  void handle_packet(Duration now, Direction direction, Bytes packet);
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const;
  [[nodiscard]] std::vector<std::uint64_t> get_action_counts() const;

 private:
  struct Stage {
    MiddleboxConfig config;
    std::unique_ptr<Middlebox> middlebox;
    MiddleboxContext context;
    std::uint64_t packet_count = 0;
  };
  struct PendingPacket {
    std::size_t stage_index;
    TcpPacket packet;
  };

  void run_stage(Duration now, std::size_t stage_index, TcpPacket packet);
  void forward_output(std::size_t stage_index);
  void run_pending_packets(Duration now);

  std::vector<Stage> stages_;
  Output output_;
  // A reply from a later stage waits here, so that no middlebox is called recursively.
  std::deque<PendingPacket> pending_packets_;
};

}  // namespace haul::emulator
