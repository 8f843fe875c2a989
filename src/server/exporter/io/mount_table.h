// Decides from the mount table whether a directory may hold the only copy of an upload.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <string_view>

#include "base/error.h"

namespace haul::exporter {

// An empty mount point looks like any directory of the file system above it. So this accepts only
// a directory on a network file system, or the root of a mounted local one that is not in memory.
// `mount_table` has the format of /proc/self/mountinfo; `mount_id` and `is_mount_root` describe the
// directory, as statx(2) reports them. An error's message continues "the directory ...".
Expected<> check_durable_mount(std::string_view mount_table, std::uint64_t mount_id,
                               bool is_mount_root);

// Blocking. Fails if the file `fstab_path` mounts a file system at or above `directory` at boot,
// but `device`, that of the opened directory, is the one that holds the mount point. An error's
// message continues "the directory ...".
Expected<> check_boot_mounts(const std::filesystem::path& fstab_path,
                             const std::filesystem::path& directory, dev_t device);

}  // namespace haul::exporter
