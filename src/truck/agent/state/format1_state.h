// The state files of release 0.1.
#pragma once

#include "base/disk.h"
#include "truck/agent/state/state.h"

namespace haul::agent {

// Both block. Returns nullopt if neither file exists. Those files are not aligned to blocks, so
// `file_system` must accept any read size.
std::optional<TruckState> read_format1_state(FileSystem& file_system);
void remove_format1_state(FileSystem& file_system);

}  // namespace haul::agent
