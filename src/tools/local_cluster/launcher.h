// Runs the servers of a layout as child processes.
#pragma once

#include "tools/local_cluster/layout.h"

namespace haul::local_cluster {

// Writes cluster.json once every server is ready, and returns after SIGINT or SIGTERM, when they
// have stopped. Restarts none.
Expected<> run_cluster(const Options& options);

}  // namespace haul::local_cluster
