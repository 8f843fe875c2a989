// The beginnings and ends of the random faults of one run.
#pragma once

#include <functional>
#include <map>
#include <string>

#include "tools/simulation/world.h"

namespace haul::simulation {

using FaultInjector = std::function<void()>;

class FaultTimeline {
 public:
  explicit FaultTimeline(World& world) : world_(world), random_(world.draw_seed()) {}

  SeededRandom& get_random() { return random_; }
  void log_event(const std::string& description);
  [[nodiscard]] TimePoint get_time() const { return world_.get_time(); }
  // Logs `description` with a random duration, after which `undo` runs.
  // Returns the time at which the fault ends at the latest.
  TimePoint begin_fault(const std::string& description, std::function<void()> undo,
                        Duration min_duration = 10ms, Duration max_duration = 10s);
  // Runs every pending `undo` now.
  void end_faults();
  [[nodiscard]] bool has_active_fault() const { return !pending_undos_.empty(); }
  // One line per event, with its time.
  [[nodiscard]] const std::string& get_log() const { return log_; }

 private:
  void end_fault(std::uint64_t number);

  World& world_;
  SeededRandom random_;
  std::uint64_t fault_count_ = 0;
  std::map<std::uint64_t, std::function<void()>> pending_undos_;
  std::string log_;
};

}  // namespace haul::simulation
