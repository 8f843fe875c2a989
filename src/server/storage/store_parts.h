// The lower parts of a store, for those built on them.
#pragma once

#include "server/storage/commit_scheduler.h"
#include "server/storage/data_log.h"

namespace haul::storage {

struct StoreParts {
  const StoreConfig& config;
  JobQueue& jobs;
  Index& index;
  RecordTable& records;
  DataLog& data_log;
  Admission& admission;
  CommitScheduler& scheduler;
  StorageStatistics& counters;
  DiskErrorLog& errors;
};

}  // namespace haul::storage
