// One seeded run of a saturated cluster through a backlog, a degraded server or a fault.
#pragma once

#include "tools/simulation/random_cluster.h"
#include "tools/simulation/simulated_server.h"

namespace haul::simulation {

// A server is this many times slower than a real one, and its budget of open uploads that much
// smaller, so that few trucks saturate it.
inline constexpr int kOverloadScale = 100;
inline constexpr std::size_t kOverloadMinPoolCount = 8;
inline constexpr ServerCosts kOverloadCosts{.per_packet = 500ns * kOverloadScale,
                                            .per_request = 10us * kOverloadScale,
                                            .per_peer_message = 3us * kOverloadScale,
                                            .per_mebibyte = 1ms * kOverloadScale,
                                            .packet_limit = 100us * kOverloadScale};

// Servers are charged CPU, disk and network time. Reports a violation unless the rate of saved
// files is back at 90% of its earlier value 10 s after the last disturbance has ended. A backlog
// ends when it is queued, so the cluster must also keep that rate while it drains one. Every fourth
// seed is run_slow_trucks() instead.
ClusterRunResult run_overload(std::uint64_t seed);

}  // namespace haul::simulation
