// Checks the promises about time: P2 (delivery goes on within 2 s) and P5 (no silent stall).
#pragma once

#include <map>
#include <vector>

#include "tools/simulation/scenario.h"
#include "tools/simulation/world.h"
#include "upload/client/client.h"

namespace haul::simulation {

// Whether an upload must succeed over `path` alone while it is up: it has little loss, an RTT under
// 1 s and only middleboxes that plain TCP survives unharmed.
bool is_reliable_path(const emulator::PathConfig& path, const emulator::Workload& workload);

// Knows the scenario, and of the run only what the truck's user and the server's application see.
class ProgressMonitor {
 public:
  ProgressMonitor(World& world, const Scenario& scenario);

  // The truck's process starts, or gets a file while it has none.
  void handle_start();
  // The truck's process is killed, or has no file left.
  void handle_stop() { is_active_ = false; }
  void handle_delivery(const SeededFile& file, std::uint64_t end_offset);
  void handle_server_restart() { delivered_offsets_.clear(); }
  void handle_event(const SeededFile& file, const upload::UploadEvent& event);
  // The workload's timeout has passed with files still queued.
  void handle_timeout();
  // Call it after every event.
  void check_deadlines();

  // The longest time between two deliveries of new bytes to the server's application.
  [[nodiscard]] Duration get_longest_gap() const { return longest_gap_; }
  // Totals over all files.
  [[nodiscard]] std::uint64_t get_delivered_bytes() const;
  [[nodiscard]] std::uint64_t get_committed_bytes() const;

 private:
  struct Interruption {
    TimePoint begin;
    TimePoint end;
  };
  using Interruptions = std::vector<Interruption>;
  struct ReliablePath {
    Duration connect_time;
    Interruptions interruptions;
  };

  // Whether both hosts and one reliable path worked from `begin` until now.
  [[nodiscard]] bool has_worked_since(TimePoint begin,
                                      Duration max_connect_time = Duration::max()) const;
  void check_failure(const SeededFile& file, const upload::UploadEvent& event);

  World& world_;
  bool checks_delivery_gap_;
  Duration sufficient_time_;  // For the whole upload over any reliable path.
  Interruptions host_interruptions_;
  std::vector<ReliablePath> reliable_paths_;
  bool is_active_ = false;
  TimePoint start_time_;
  TimePoint last_commit_time_;
  std::optional<TimePoint> last_delivery_time_;
  Duration longest_gap_{};
  std::map<const SeededFile*, std::uint64_t> delivered_offsets_;
  std::map<const SeededFile*, std::uint64_t> committed_offsets_;
  // Those that the current truck process has seen. To it, its predecessor's offset is progress.
  std::map<const SeededFile*, std::uint64_t> known_offsets_;
};

}  // namespace haul::simulation
