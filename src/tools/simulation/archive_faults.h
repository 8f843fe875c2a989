// Faults of the archive and the webhook.
#pragma once

#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

std::vector<FaultInjector> list_archive_faults(SimulatedCluster& cluster, FaultTimeline& timeline);

}  // namespace haul::simulation
