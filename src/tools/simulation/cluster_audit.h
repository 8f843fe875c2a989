// The end of a cluster run, when no fault is left: everything must recover and be readable.
#pragma once

#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

// Reports a violation unless, each within a time limit, the trucks finish, the cluster becomes
// healthy, every running server answers a list and a get of every version, each listed upload has
// three synced copies or its object, each completion has its event, and no removed version has an
// object. Then checks the history, and returns its observation count.
std::size_t audit_cluster(SimulatedCluster& cluster);

}  // namespace haul::simulation
