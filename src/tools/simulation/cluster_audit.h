// The end of a cluster run, when no fault is left: everything must recover and be readable.
#pragma once

#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

// Reports a violation unless, each within a time limit, the trucks finish, the cluster becomes
// healthy, every running server answers a list and a get of every version, each listed upload has
// three synced copies or its object, each completion has its event, and no removed version has an
// object. Then checks the history, and returns its observation count.
std::size_t audit_cluster(SimulatedCluster& cluster);

// Waits until the archive has had an object for all that the last audit listed. A prefix on a
// server with a wrong clock, or a damaged copy, may never get one.
bool wait_for_export(SimulatedCluster& cluster);

}  // namespace haul::simulation
