// Converts a data directory from an earlier format. See journal/store-migration.md.
#pragma once

#include "base/disk.h"
#include "server/storage/store_config.h"

namespace haul::storage {

// Blocks. From format 1, it writes the converted index as new tables, and then replaces the format
// file, which is the only step that takes effect. From format 2, it only raises the version in that
// file, so that earlier releases refuse the directory. No segment is read or changed. After a
// failure or a crash, call it again.
Expected<> migrate_directory(FileSystem& file_system, const StoreConfig& config);

}  // namespace haul::storage
