// Writes a truck's next root, and deletes the segments that it replaces. See models/root.m.
#pragma once

#include <vector>

#include "server/exporter/segment/segment_cache.h"

namespace haul::exporter {

struct RootChange {
  storage::AgedRoot base;  // Its number is 0 if the truck has none.
  // They ascend, and each includes its entry in the segments of `base`. A reservation is one too.
  std::vector<catalog::CatalogedVersion> versions;
  // Once an entry has been forgettable for this long, it and those of half that age lose their
  // names.
  Duration forget_delay = Duration::max();
};

struct UpdatedRoot {
  storage::CatalogRoot summary;
  // This update has written it, so its time is that at which the age of RootChange::base was read.
  bool was_written = false;
};

// Returns the new root, which the caller must commit. If another server was first, it returns the
// latest one instead, which may lack the change.
void update_root(Context& context, SegmentCache& cache, RootChange change,
                 Callback<UpdatedRoot> callback);

// For an operator who accepts the loss: writes a root above `base` with the segments that can be
// read.
void discard_lost_segments(Context& context, SegmentCache& cache, storage::AgedRoot base,
                           Callback<storage::CatalogRoot> callback);

// Deletes the segments that neither `root` nor a later one names. Precondition: it is committed.
void collect_segments(Context& context, SegmentCache& cache, const storage::AgedRoot& root,
                      const Callback<>& callback);

}  // namespace haul::exporter
