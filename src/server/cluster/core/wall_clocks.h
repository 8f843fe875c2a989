// Estimates of the time from this server's wall clock and those that its peers have reported.
#pragma once

#include "server/cluster/core/cluster_time.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// How far this server's clock is ahead of a majority of the known clocks; otherwise 0.
std::int64_t estimate_clock_lead_seconds(const Context& context);
// The date of a completion or an append. An early one would make a new version old enough to erase,
// so the later clock applies if no majority decides.
std::int64_t estimate_save_unix_seconds(const Context& context);
// That date, and whether it may create and expire requests.
ClusterTime estimate_cluster_time(const Context& context);

}  // namespace haul::cluster
