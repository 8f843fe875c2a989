// Which cluster an archive belongs to.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Makes `cluster_id` the owner of an archive that has none, unless the top level may hold another
// cluster's objects. Without `may_create_owner`, an archive without an owner is an error.
// `handle_missing_owner` runs before the write.
void claim_archive(Target& target, const catalog::ClusterId& cluster_id, bool may_create_owner,
                   std::function<void()> handle_missing_owner, Callback<KeyLayout> callback);

// The owner first, and then the other clusters that have manifests.
void list_archived_clusters(Target& target,
                            Callback<std::vector<catalog::ArchivedCluster>> callback);

// True if a cluster other than `cluster_id` has a member or a manifest in the archive.
void find_other_cluster(Target& target, const catalog::ClusterId& cluster_id,
                        Callback<bool> callback);

}  // namespace haul::exporter
