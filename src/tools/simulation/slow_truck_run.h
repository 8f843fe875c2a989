// One seeded run of a cluster to which many slow trucks offer twice its capacity.
#pragma once

#include "tools/simulation/random_cluster.h"

namespace haul::simulation {

// The capacity is extrapolated from the CPU time of a lighter load. Reports a violation if the
// overloaded cluster receives less than 90% of it, a truck has no commit for 30 s, an urgent file
// takes 2 s longer than under the lighter load, one server gets twice its share of the trucks, or a
// truck still waits 5 s after the overload.
ClusterRunResult run_slow_trucks(std::uint64_t seed);

}  // namespace haul::simulation
