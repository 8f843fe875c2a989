// Counts the disk's errors, and logs them at a limited rate.
#pragma once

#include <map>

#include "base/error.h"
#include "server/storage/job_queue.h"
#include "server/storage/statistics.h"

namespace haul::storage {

class DiskErrorLog {
 public:
  DiskErrorLog(const JobQueue& jobs, StorageStatistics& counters)
      : jobs_(jobs), counters_(counters) {}

  // kDamaged counts as a checksum failure, and every other cause as a disk error.
  void record_error(const Error& error);

 private:
  struct CauseState {
    TimePoint next_log_time;
    std::uint64_t unlogged_count = 0;
  };

  const JobQueue& jobs_;
  StorageStatistics& counters_;
  std::map<ErrorCause, CauseState> causes_;
};

}  // namespace haul::storage
