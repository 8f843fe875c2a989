// Detects and merges maps that have diverged: a change was made on a restored etcd before any
// server had written the later map back. Servers refuse the other branch, so a partition has a
// quorum on at most one.
#pragma once

#include <optional>

#include "server/cluster/map/map.h"

namespace haul::cluster {

// Differs between different maps of one version.
std::uint64_t compute_map_fingerprint(const ClusterMap& map);
// A copy with the next version, for a change to start from.
ClusterMap make_successor(const ClusterMap& map);
// False if the later map's history does not reach back far enough to tell, as in a map file.
bool have_diverged(const ClusterMap& first, const ClusterMap& second);

// What a server whose map is `own` must write over `stored`; empty if nothing. Diverged maps give
// the members of the higher version, or else of `stored`, with a handoff from every replica set of
// both.
Expected<std::optional<ClusterMap>> plan_write_back(const ClusterMap& stored,
                                                    const ClusterMap& own);

}  // namespace haul::cluster
