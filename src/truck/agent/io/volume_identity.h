// Tells the file systems apart that may be mounted at one directory.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "truck/agent/core/spool_file_system.h"

namespace haul::agent {

// Blocks. Two exFAT cards of one size, and two network or FUSE mounts of one type, may have one id.
// `name` is for the error.
Expected<VolumeIdentity> read_volume_identity(const FileDescriptor& directory,
                                              const std::string& name);

}  // namespace haul::agent
