// Converts a data directory from format 1. See journal/store-migration.md.
#pragma once

#include "base/disk.h"
#include "server/storage/store_config.h"

namespace haul::storage {

// Blocks, and does nothing unless the directory has format 1. It writes the converted index as new
// tables, and then replaces the format file, which is the only step that takes effect. No segment
// is read or changed. After a failure or a crash, call it again.
Expected<> migrate_directory(FileSystem& file_system, const StoreConfig& config);

}  // namespace haul::storage
