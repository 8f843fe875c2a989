// The agent's captures in a simulated spool, and the reports of truncations.
#pragma once

#include "tools/simulation/simulated_spool.h"
#include "truck/agent/core/capture_file_system.h"

namespace haul::simulation {

// FAT has no truncation token. `spool` must outlive the result.
std::shared_ptr<agent::CaptureFileSystem> make_simulated_captures(SimulatedSpool& spool,
                                                                  bool has_token);

}  // namespace haul::simulation
