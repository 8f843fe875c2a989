// Completes a page of the replicas' indexes: merges the catalog's segments, and writes back where
// the replicas differ. See models/segment.m.
#pragma once

#include <optional>
#include <vector>

#include "server/cluster/quorum/list_operation.h"

namespace haul::cluster {

struct IndexedVersion {
  VersionKey key;
  ReadQuorum quorum;
};

struct IndexedPage {
  VersionPage page;                      // Without versions.
  std::vector<IndexedVersion> versions;  // Ascending, up to page.next.
};

// `callback` receives no page if a record has left for a later root meanwhile, so that the replicas
// must be asked again.
void complete_page(Context& context, ListRequest request, IndexedPage indexed,
                   GoalSelector select_goal, ListScope scope,
                   Callback<std::optional<VersionPage>> callback);

}  // namespace haul::cluster
