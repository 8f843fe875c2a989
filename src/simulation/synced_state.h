// Finds what a server would still have after a power loss that keeps no unsynced write.
#pragma once

#include "simulation/seeded_file.h"
#include "storage/simulated_disk.h"

namespace haul::simulation {

struct SyncedPrefix {
  std::uint64_t size = 0;  // Of the leading bytes that can be read and are right.
  bool is_complete = false;
};

// Recovers a second store from a snapshot of `disk`, and reads `file` back from `first_offset` on.
// Earlier bytes are taken as right. Fails if the store cannot be opened.
Expected<SyncedPrefix> find_synced_prefix(const storage::SimulatedDisk& disk,
                                          const SeededFile& file, std::uint64_t first_offset);

}  // namespace haul::simulation
