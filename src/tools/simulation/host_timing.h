// When the processes of real hosts run and read their packets. See journal/simulated-hosts.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "base/bytes.h"
#include "base/random.h"
#include "tools/emulator/workload.h"
#include "tools/simulation/scheduler.h"

namespace haul::simulation {

using PacketHandler = std::function<void(std::size_t path_index, Bytes packet)>;

// The pauses of one process, at exponentially distributed intervals.
class PauseSchedule {
 public:
  PauseSchedule(const std::optional<emulator::HostPauses>& pauses, std::uint64_t seed)
      : pauses_(pauses), random_(seed) {}

  // Returns `now`, or the end of the pause that includes it. `now` must not decrease.
  TimePoint find_run_time(TimePoint now);

 private:
  std::optional<emulator::HostPauses> pauses_;
  SeededRandom random_;
  TimePoint begin_time_;  // Of the current or the next pause.
  TimePoint end_time_;
};

// The packets that a process has not read yet.
class PacketBacklog {
 public:
  void add_packet(std::size_t path_index, Bytes packet);
  void deliver_packets(const PacketHandler& handler);
  [[nodiscard]] std::size_t get_byte_count() const { return byte_count_; }

 private:
  std::vector<std::pair<std::size_t, Buffer>> packets_;
  std::size_t byte_count_ = 0;
};

// A server's runtime::PacketRing. The kernel passes a block of packets when it is full or when a
// periodic timer expires, so the ACKs leave in bursts.
class ReceiveRing final : private Task {
 public:
  ReceiveRing(Scheduler& scheduler, const PauseSchedule& pauses, PacketHandler handler)
      : scheduler_(scheduler), pauses_(pauses), handler_(std::move(handler)) {}

  void add_packet(std::size_t path_index, Bytes packet);

 private:
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override { return deadline_; }

  Scheduler& scheduler_;
  PauseSchedule pauses_;
  PacketHandler handler_;
  PacketBacklog backlog_;
  TimePoint deadline_ = kNever;
  ScheduledTask task_{scheduler_, *this};
};

// The first multiple of `interval` after `time`.
inline TimePoint find_next_tick(TimePoint time, Duration interval) {
  return time + interval - time.time_since_epoch() % interval;
}

}  // namespace haul::simulation
