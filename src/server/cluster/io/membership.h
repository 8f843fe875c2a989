// An operator's changes to a cluster map in etcd. Each call blocks.
#pragma once

#include "server/cluster/io/map_registry.h"

namespace haul::cluster_runtime {

// Fails if etcd already holds another map. Adds the cluster id to the same map without one.
Expected<> initialize_cluster(MapRegistry& registry, const cluster::ClusterMap& map);

// Each starts a handoff and returns the map that runs it. Repeating a call changes nothing.
// The server must be running, with the same etcd.
Expected<cluster::ClusterMap> start_addition(MapRegistry& registry,
                                             const cluster::ServerEntry& server,
                                             const std::string& lost_name);
Expected<cluster::ClusterMap> start_drain(MapRegistry& registry, const std::string& name,
                                          bool is_lost);
// See plan_removal().
Expected<> erase_drained_server(MapRegistry& registry, const std::string& name, bool is_lost);

// Returns the map once no handoff is running. Passes each new set of servers that it
// waits for to `report_progress`.
Expected<cluster::ClusterMap> wait_for_handoff(
    MapRegistry& registry, Duration timeout,
    const std::function<void(const std::vector<std::string>&)>& report_progress);

}  // namespace haul::cluster_runtime
