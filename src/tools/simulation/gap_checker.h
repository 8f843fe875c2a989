// Checks P2 for one direction of a transfer: while a path works, delivery continues within 2 s.
#pragma once

#include <map>
#include <vector>

#include "tools/simulation/path_condition.h"
#include "tools/simulation/world.h"

namespace haul::simulation {

// Only handshakes may exceed the 2 s: those after the start or after a reset of the multipath
// connection, and those without which a path can deliver nothing, because the network has ended its
// connections. A connection that the truck opens for any other reason earns no time.
class GapChecker {
 public:
  // `world` and `scenario` must outlive it.
  GapChecker(World& world, const Scenario& scenario);
  GapChecker(const GapChecker&) = delete;
  GapChecker& operator=(const GapChecker&) = delete;

  void handle_start();
  // Ends the present gap.
  void handle_progress();
  // Call it after every event while progress is due.
  void check_gap();

  // The first gap that P2 does not allow.
  [[nodiscard]] const std::optional<std::string>& get_violation() const { return violation_; }
  // Whether both hosts and one path have worked without interruption since `begin`.
  [[nodiscard]] bool has_worked_since(TimePoint begin) const;
  // The same for a fast path; see PathCondition::get_fast_since().
  [[nodiscard]] bool has_been_fast_since(TimePoint begin) const;

 private:
  struct MonitoredPath {
    std::string name;
    PathCondition condition;
    // By the truck's port, for each TCP flow that was not reset.
    std::map<std::uint16_t, bool> is_subflow_by_port;
    std::uint64_t rewrite_count = 0;  // At the last reset.
    TimePoint reset_time = TimePoint::min();
  };

  void sample_paths();
  void handle_client_packet(std::size_t path_index, Bytes packet);
  void handle_reset(MonitoredPath& path);
  [[nodiscard]] bool has_subflow() const;
  [[nodiscard]] bool have_hosts_worked_since(TimePoint begin) const;

  World& world_;
  bool is_literal_;
  emulator::OutageSchedule host_outages_;
  std::vector<MonitoredPath> paths_;
  std::optional<std::string> violation_;
  std::optional<std::uint16_t> server_port_;
  TimePoint gap_begin_;  // The start, or the last progress.
};

}  // namespace haul::simulation
