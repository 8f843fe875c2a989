// Decides when a path works, as P2 defines it: its RTT is under 1 s, and it can deliver 4 KiB to a
// server within 1 s, retransmissions included.
#pragma once

#include <optional>

#include "tools/emulator/network.h"
#include "tools/emulator/outage_schedule.h"
#include "tools/simulation/scenario.h"

namespace haul::simulation {

// Uses the scenario and the state of the emulated link, and nothing that the truck believes.
class PathCondition {
 public:
  static constexpr Duration kSampleInterval = 20ms;

  // `scenario` and `network` must outlive it.
  PathCondition(const Scenario& scenario, std::size_t path_index, const emulator::Network& network);

  // Call it every kSampleInterval.
  void take_sample(TimePoint now);
  // The path has no connection from `now` on.
  void restart_handshakes(TimePoint now);

  // TimePoint::max() unless the path works now.
  [[nodiscard]] TimePoint get_working_since() const { return working_since_; }
  // The same for working at 1 Mbit/s with at most 1% loss and no rewritten byte.
  [[nodiscard]] TimePoint get_fast_since() const { return fast_since_; }
  // The time for retransmissions in a gap from `begin`, if a loss has left too little for them.
  [[nodiscard]] Duration get_loss_allowance(TimePoint begin) const {
    return loss_repair_time_ >= begin ? loss_allowance_ : 0s;
  }
  // Packets that a middlebox has altered so that their TLS session ends.
  [[nodiscard]] std::uint64_t get_rewrite_count() const { return fault_counts_.rewrite_count; }
  // When the first bytes of a file can arrive on the path's first connection.
  [[nodiscard]] TimePoint get_handshake_end_time() const;

 private:
  // Packets that random faults have hit since the start.
  struct FaultCounts {
    std::uint64_t dropped_syn_count = 0;  // Of connections of any kind.
    std::uint64_t activation_count = 0;   // Of stateful middleboxes that first skip packets.
    std::uint64_t loss_count = 0;
    std::uint64_t rewrite_count = 0;
  };

  [[nodiscard]] FaultCounts count_faults() const;
  [[nodiscard]] Duration measure_unavoidable_queue(Duration time, Duration base_rtt);
  void update_handshakes(TimePoint now, Duration rtt, double bytes_per_second, bool has_loss);

  const emulator::PathConfig& path_;
  const emulator::QueueConfig& queue_;
  std::size_t path_index_;
  const emulator::Network& network_;
  emulator::OutageSchedule outages_;
  emulator::OutageSchedule interface_outages_;  // These end the path's connections.
  FaultCounts fault_counts_;
  Duration handshake_duration_{};  // Without losses, if the handshakes began now.
  TimePoint handshake_end_time_;
  Duration handshake_retry_time_{};
  Duration unavoidable_queue_end_time_{};
  TimePoint loss_repair_time_ = TimePoint::min();
  Duration loss_allowance_{};
  bool has_competitors_;
  bool is_literal_;
  TimePoint working_since_ = TimePoint::max();
  TimePoint fast_since_ = TimePoint::max();
};

}  // namespace haul::simulation
