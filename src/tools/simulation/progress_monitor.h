// Checks the promises about time: P2 (delivery goes on within 2 s) and P5 (no silent stall).
#pragma once

#include <map>

#include "tools/simulation/gap_checker.h"
#include "upload/client/client.h"

namespace haul::simulation {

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
  // The first gap that P2 does not allow. It does not end the run, whose time is still of interest.
  [[nodiscard]] const std::optional<std::string>& get_gap_violation() const {
    return gap_checker_.get_violation();
  }
  // Totals over all files.
  [[nodiscard]] std::uint64_t get_delivered_bytes() const;
  [[nodiscard]] std::uint64_t get_committed_bytes() const;

 private:
  void check_failure(const SeededFile& file, const upload::UploadEvent& event);

  World& world_;
  Duration sufficient_time_;  // For the whole upload over any fast path.
  GapChecker gap_checker_;
  bool is_active_ = false;
  std::uint64_t upload_bytes_;
  TimePoint last_commit_time_;
  std::optional<TimePoint> last_delivery_time_;
  Duration longest_gap_{};
  std::map<const SeededFile*, std::uint64_t> delivered_offsets_;
  std::map<const SeededFile*, std::uint64_t> committed_offsets_;
  // Those that the current truck process has seen. To it, its predecessor's offset is progress.
  std::map<const SeededFile*, std::uint64_t> known_offsets_;
};

}  // namespace haul::simulation
