// The system calls behind the implementations of ReadableFile.
#pragma once

#include <string>

#include "base/file_descriptor.h"
#include "truck/source/readable_file.h"

namespace haul::upload {

// "cannot `operation` `name`", with the description and the cause of errno.
tl::unexpected<Error> make_file_error(std::string_view operation, const std::string& name);

// Of `base_name` in the directory `descriptor`, without following a symbolic link, or of
// `descriptor` itself if `base_name` is empty. Returns nullopt if that is not a regular file.
// `name` is for error messages.
Expected<std::optional<FileStat>> read_stat_at(int descriptor, const char* base_name,
                                               const std::string& name);

// Replaces no file, also where RENAME_NOREPLACE is unsupported. No other program may use
// `old_path`. Sets errno if it fails.
bool rename_private_file(int old_directory, const std::string& old_path, int new_directory,
                         const std::string& new_path);

// See ReadableFile::read().
Expected<std::size_t> read_at(const FileDescriptor& file, std::uint64_t offset, MutableBytes output,
                              const std::string& name);

}  // namespace haul::upload
