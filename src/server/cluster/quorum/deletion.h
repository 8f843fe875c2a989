// The one path by which `remove`, `erase` and retention delete versions: an agreed decision, the
// deletion of the objects that the archive may refuse, the tombstones, and the purge.
#pragma once

#include "server/cluster/quorum/list_operation.h"
#include "server/cluster/quorum/removal_decision.h"

namespace haul::cluster {

using DeletionResults = std::vector<Expected<catalog::RemoveResult>>;

// True if a removal that keeps no objects would have to delete one.
bool has_deletable_object(const UploadState& state);

// The keys ascend and have one truck, and one version's failure does not stop the others. Each
// covers the attempts up to the latest one that `versions` shows, with the options of `order`.
// This server must be a replica of the truck; see deletion_forwarding.h.
void delete_versions(Context& context, std::vector<ListedVersion> versions,
                     const storage::RemovalOrder& order,
                     std::function<void(const DeletionResults&)> callback);
// The same for the attempts of each proposal's order.
void start_deletion(Context& context, Proposals proposals,
                    std::function<void(const DeletionResults&)> callback);

// Completes or cancels the pending intent of `version`, in place of the server that wrote it.
void continue_deletion(Context& context, catalog::Version version,
                       std::function<void(const DeletionResults&)> callback);

}  // namespace haul::cluster
