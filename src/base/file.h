// Blocking access to small files, such as credentials and configuration.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/error.h"

namespace haul {

// Fails with kNotFound if `path` does not exist, and otherwise with kPermanent, also beyond
// `max_size` bytes.
Expected<std::string> read_file(const std::filesystem::path& path, std::size_t max_size);

// Writes a temporary file beside `path`, syncs it, renames it and syncs the directory, so that a
// power loss leaves the old or the new content.
Expected<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                                 mode_t mode = 0644);

}  // namespace haul
