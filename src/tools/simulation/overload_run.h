// One seeded run of a saturated cluster through a backlog, a degraded server or a fault.
#pragma once

#include "tools/simulation/random_cluster.h"

namespace haul::simulation {

// Servers are charged CPU, disk and network time. Reports a violation unless the rate of saved
// files is back at 90% of its earlier value 10 s after the last disturbance has ended. A backlog
// ends when it is queued, so the cluster must also keep that rate while it drains one.
ClusterRunResult run_overload(std::uint64_t seed);

}  // namespace haul::simulation
