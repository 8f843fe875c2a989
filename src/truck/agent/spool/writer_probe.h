// Finds the files that a program still has open for writing. Such a recording continues after its
// modification time, since its writer may buffer. See journal/time-ranges.md.
#pragma once

#include <map>
#include <optional>
#include <string>

#include "truck/agent/spool/backlog.h"
#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// Works in rounds, each of which is one job. A closed file is probed again only after a change.
class WriterProbe {
 public:
  // `context` must outlive the probe.
  explicit WriterProbe(SpoolContext& context)
      : context_(context), jobs_(context.jobs.make_unlimited_executor()) {}

  // Adds a file to the next round.
  void add_file(const std::string& path, const QueuedFile& file);
  // Forgets the files that were not added, which the scan at `scan_start_time` has not found
  // either. Starts no round while another runs.
  void start_round(TimePoint scan_start_time);

  [[nodiscard]] bool has_writer(const std::string& path, const FileStat& stat) const;
  // False only if the file is known to have no writer.
  [[nodiscard]] bool may_have_writer(const std::string& path, const QueuedFile& file) const;
  // Whether a writer has been found since the previous call.
  bool take_new_writer() { return std::exchange(has_new_writer_, false); }
  // True once a round has covered a scan that began at or after `time`, or while a round stalls.
  [[nodiscard]] bool has_covered(TimePoint time) const;

 private:
  struct Result {
    FileStat stat;
    bool has_writer = false;
    TimePoint modification_time;
  };
  using Results = std::map<std::string, Result>;

  SpoolContext& context_;
  Results results_;
  Results kept_results_;
  Results due_files_;
  std::optional<TimePoint> round_start_time_;
  TimePoint covered_scan_time_ = TimePoint::min();
  bool has_new_writer_ = false;
  upload::JobScope jobs_;
};

}  // namespace haul::agent
