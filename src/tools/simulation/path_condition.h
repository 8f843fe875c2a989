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

  // TimePoint::max() unless the path works now.
  [[nodiscard]] TimePoint get_working_since() const { return working_since_; }
  // The same for working at 1 Mbit/s with at most 1% loss and no rewritten byte.
  [[nodiscard]] TimePoint get_fast_since() const { return fast_since_; }
  // From a SYN until the first bytes of a file can arrive.
  [[nodiscard]] Duration get_handshake_time() const;

 private:
  [[nodiscard]] bool is_interrupted(Duration time);

  const emulator::PathConfig& path_;
  const emulator::QueueConfig& queue_;
  std::size_t path_index_;
  const emulator::Network& network_;
  emulator::OutageSchedule outages_;
  std::uint64_t dropped_syn_count_ = 0;
  Duration base_rtt_{};  // With the largest jitter.
  bool is_lossy_ = false;
  TimePoint working_since_ = TimePoint::max();
  TimePoint fast_since_ = TimePoint::max();
};

}  // namespace haul::simulation
