// Faults of the trucks that run an agent.
#pragma once

#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

void wipe_state(SimulatedAgent& agent, FaultTimeline& timeline);
std::vector<FaultInjector> list_agent_faults(SimulatedCluster& cluster, FaultTimeline& timeline);
// Injects a random subset of those faults, up to several times a second, until `end`.
void schedule_agent_faults(SimulatedCluster& cluster, FaultTimeline& timeline, TimePoint end);

}  // namespace haul::simulation
