// Ends the time for which a version has one copy and chunks: without a commit or an export for
// ChunkLimits::copy_delay, it is replicated. That covers a truck that has left, an entry server
// that has lost its disk, and an export that does not advance.
#pragma once

#include <map>
#include <set>

#include "server/cluster/replica/repair.h"

namespace haul::cluster {

class StagingTimeout {
 public:
  StagingTimeout(Context& context, const LocalCopies& copies, RepairQueue& repairs,
                 std::function<bool(const VersionKey&)> is_being_written)
      : context_(context),
        copies_(copies),
        repairs_(repairs),
        is_being_written_(std::move(is_being_written)) {}

  // For each change, and for each record that the audit reads.
  void handle_record(const storage::UploadRecord& record);
  // Call it a few times a second.
  void start_due_checks();

 private:
  void schedule_check(const VersionKey& key, Duration delay);
  void check_record(const storage::UploadRecord& record);

  Context& context_;
  const LocalCopies& copies_;
  RepairQueue& repairs_;
  std::function<bool(const VersionKey&)> is_being_written_;
  std::set<VersionKey> keys_;
  std::multimap<TimePoint, std::set<VersionKey>::iterator> checks_;
};

}  // namespace haul::cluster
