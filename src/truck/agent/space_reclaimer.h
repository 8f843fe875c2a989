// Measures the spool's free space, and keeps its minimum by deleting expendable files.
#pragma once

#include "truck/agent/dispatcher.h"

namespace haul::agent {

// The arguments of its constructor must outlive it.
class SpaceReclaimer {
 public:
  SpaceReclaimer(SpoolContext& context, Backlog& backlog, Dispatcher& dispatcher)
      : context_(context), backlog_(backlog), dispatcher_(dispatcher) {}

  // Call it about once a second.
  void check_space();
  // No file is deleted before the first call, since an older one may be unknown.
  void handle_scan_end();
  [[nodiscard]] const SpoolSpace& get_space() const { return space_; }

 private:
  void drop_oldest_files(std::uint64_t byte_count);
  void drop_file(const std::string& path, const FileStat& stat);

  SpoolContext& context_;
  Backlog& backlog_;
  Dispatcher& dispatcher_;
  SpoolSpace space_;
  bool is_measuring_ = false;
  bool has_scanned_spool_ = false;
  std::map<std::string, Remover::Request> removals_;
  std::set<std::string> skipped_paths_;  // Their removal has failed since the last scan.
  upload::JobScope jobs_{context_.jobs.make_unlimited_executor()};
};

}  // namespace haul::agent
