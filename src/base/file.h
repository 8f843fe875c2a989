// Blocking access to directories and to small files, such as credentials and configuration.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <string_view>

#include "base/bytes.h"
#include "base/file_descriptor.h"

namespace haul {

// Both set errno if they fail.
[[nodiscard]] bool write_all(const FileDescriptor& file, Bytes content);
[[nodiscard]] bool sync_directory(const std::filesystem::path& path);

// Holds an exclusive lock until the result is closed, and never waits for it. Fails with kUsage, as
// in "another `program` uses the `purpose` directory".
Expected<FileDescriptor> lock_directory(const std::filesystem::path& path, std::string_view purpose,
                                        std::string_view program);

// Fails with kNotFound if `path` does not exist, and otherwise with kPermanent, also beyond
// `max_size` bytes.
Expected<std::string> read_file(const std::filesystem::path& path, std::size_t max_size);

// Writes a temporary file beside `path`, syncs it, renames it and syncs the directory, so that a
// power loss leaves the old or the new content.
Expected<> write_file_atomically(const std::filesystem::path& path, std::string_view content,
                                 mode_t mode = 0644);

}  // namespace haul
