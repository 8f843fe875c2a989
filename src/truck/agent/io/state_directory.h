// The agent's state directory as a Disk.
#pragma once

#include <filesystem>

#include "base/disk.h"
#include "base/file_descriptor.h"

namespace haul::agent {

// Unlike a server's data directory, it may be read-only, or missing until the disk has space for
// it. Files are buffered, so they accept any alignment. `executor` runs the jobs.
std::unique_ptr<Disk> make_state_disk(std::filesystem::path directory, Executor& executor);

// Blocks.
bool has_journal(const FileDescriptor& directory);

}  // namespace haul::agent
