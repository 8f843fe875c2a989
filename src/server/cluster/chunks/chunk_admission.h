// Decides which uploads of one entry server start to commit through chunks.
#pragma once

#include <optional>

#include "base/recent_table.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// A circuit breaker: after a failure of the archive, new uploads replicate. One trial upload is
// admitted at growing intervals, until a chunk is written in time.
class ChunkAdmission {
 public:
  // Empty if the upload may try chunks. Requires a map.
  std::optional<ReplicationCause> admit_upload(const Context& context, const WriteOpening& opening,
                                               upload::StagingSupport staging);
  void record_archive_success() { trial_count_ = 0; }
  void record_archive_failure(TimePoint now);
  // Further openings of the version replicate.
  void exclude_version(const VersionKey& key, ReplicationCause cause);

 private:
  void schedule_trial(TimePoint now);

  std::uint32_t trial_count_ = 0;  // 0 while the archive works.
  TimePoint trial_time_;
  RecentTable<ReplicationCause> excluded_versions_;
};

// This server is one of three replicas of `truck`, and no handoff moves them.
bool is_placement_stageable(const Context& context, const std::string& truck);

}  // namespace haul::cluster
