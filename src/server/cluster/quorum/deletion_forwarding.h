// Runs each deletion on a replica of its truck. An intent may be in the index alone, and a restore
// of all replicas then loses it, so its executor must not outlive them. See models/decision.m.
#pragma once

#include "server/cluster/quorum/deletion.h"

namespace haul::cluster {

// As delete_versions(), on any server.
void delete_on_replica(Context& context, std::vector<ListedVersion> versions,
                       const storage::RemovalOrder& order,
                       std::function<void(const DeletionResults&)> callback);

void handle_delete_request(Context& context, const Requester& requester, DeleteRequest request);

}  // namespace haul::cluster
