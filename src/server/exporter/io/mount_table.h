// Decides from the mount table whether a directory may hold the only copy of an upload.
#pragma once

#include <cstdint>
#include <string_view>

#include "base/error.h"

namespace haul::exporter {

// An empty mount point looks like any directory of the file system above it. So this accepts only
// a directory on a network file system, or the root of a mounted local one that is not in memory.
// `mount_table` has the format of /proc/self/mountinfo; `mount_id` and `is_mount_root` describe the
// directory, as statx(2) reports them. An error's message continues "the directory ...".
Expected<> check_durable_mount(std::string_view mount_table, std::uint64_t mount_id,
                               bool is_mount_root);

}  // namespace haul::exporter
