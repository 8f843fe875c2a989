// Tells a backlog of the fleet, as at a shift change, from its usual load. Until it ends, work that
// no truck awaits yields to the uploads. See journal/yielding-to-a-backlog.md.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "base/time.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

class BacklogDetector {
 public:
  // A longer backlog counts as the usual load. Backlogs also cover at most a third of the time.
  static constexpr Duration kMaxDuration = 60s;

  // Call it a few times a second, with the mean ServerHealth::busy_session_count of the cluster.
  void add_sample(TimePoint now, double session_count);
  [[nodiscard]] bool has_backlog() const { return is_surging_ && surge_duration_ < kMaxDuration; }

  // Remembers the version at least until the end of the present backlog, up to a limit.
  void add_urgent_version(const upload::VersionKey& key);
  [[nodiscard]] bool is_urgent(const upload::VersionKey& key) const;

 private:
  TimePoint sample_time_ = kNever;
  double usual_session_count_ = 0;  // A moving average, without the backlogs.
  bool is_surging_ = false;
  Duration surge_duration_{};  // Falls between surges.
  absl::flat_hash_set<std::size_t> urgent_hashes_;
};

}  // namespace haul::cluster
