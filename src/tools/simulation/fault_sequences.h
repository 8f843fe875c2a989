// Sequences of faults that ClusterFaults rarely draws, with random servers and times. Each needs a
// healthy cluster.
#pragma once

#include "tools/simulation/fault_timeline.h"
#include "tools/simulation/simulated_cluster.h"

namespace haul::simulation {

// Within `duration`, uploads commit without one server, whose disk is full. Then another server
// stops, and the uploads reopen. FaultTimeline::end_faults() ends both faults.
void schedule_failover_to_lagging_replica(SimulatedCluster& cluster, FaultTimeline& timeline,
                                          Duration duration);

// The first agent sends a small file while one server's messages are delayed, and abandons it. Then
// `send` saves that name. Precondition: ClusterShape::shares_first_truck.
void schedule_abandoned_file(SimulatedCluster& cluster, FaultTimeline& timeline, Duration duration);

// Whether restore_across_growth() loses nothing: there is no archive, and every server of the map
// runs on an intact disk.
bool can_restore_across_growth(SimulatedCluster& cluster);
// Backs up every disk, adds three servers and drains some others. Then all hosts are lost, so the
// backups lie on servers that are no longer the replicas. Nothing may commit until it returns.
void restore_across_growth(SimulatedCluster& cluster, FaultTimeline& timeline);

}  // namespace haul::simulation
