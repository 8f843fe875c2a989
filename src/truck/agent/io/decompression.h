// Decompresses the copies that logrotate has compressed with gzip, bzip2, xz or zstd.
#pragma once

#include <filesystem>

#include "base/file.h"

namespace haul::agent {

bool has_compressed_extension(const std::filesystem::path& path);

// Blocks. Returns a read-only file without a name in the spool `directory`, which is invalid after
// any failure, or beyond `max_size`. The extension of `path` selects the format of `input`.
FileDescriptor decompress_file(const FileDescriptor& input, const std::filesystem::path& path,
                               const std::filesystem::path& directory, std::uint64_t max_size);

}  // namespace haul::agent
