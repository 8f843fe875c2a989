// Bulk TCP flows that compete with an upload for the emulator's links.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/random.h"
#include "base/task.h"
#include "tools/emulator/network.h"
#include "tools/emulator/workload.h"
#include "tools/simulation/bulk_flow.h"

namespace haul::simulation {

// Models each flow with congestion::BulkSender. Its packets have real sizes but IP version 0, so
// that no endpoint or middlebox mistakes them for TCP. Offer every packet that `network` delivers
// to handle_packet() first.
class CompetingFlows final : public Task {
 public:
  // Starts `workload.competing_flows` at `start_time`. `network` must outlive this object.
  CompetingFlows(TimePoint start_time, const emulator::Workload& workload,
                 emulator::Network& network);

  // Adds a flow whose handshake ends at `start_time`.
  void add_flow(TimePoint start_time, std::size_t path_index, congestion::Group& group,
                bool is_paced);

  // For both directions. Returns false for a packet that belongs to none of the flows.
  bool handle_packet(TimePoint time, Bytes packet);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  // Payload bytes received so far. The workload's flows come first.
  [[nodiscard]] std::uint64_t get_delivered_bytes(std::size_t flow_index) const;

 private:
  struct Flow {
    std::size_t path_index = 0;
    std::uint32_t packet_size = 0;
    congestion::BulkSender sender;
    congestion::BulkReceiver receiver;
    // The host's processing time, without which drop-tail queues favour flows by their phase.
    TimePoint wake_time;
  };

  void send_ack(TimePoint now, std::size_t flow_index, const congestion::BulkAck& ack);

  emulator::Network& network_;
  std::vector<emulator::PathConfig> paths_;
  SeededRandom random_;
  std::vector<std::shared_ptr<congestion::Group>> groups_;
  std::vector<Flow> flows_;
};

}  // namespace haul::simulation
