// Decides which of several logs a rotated file is a copy of. Its bytes cannot show that, since logs
// may have a common header. See journal/copies-outside-the-spool.md.
#pragma once

#include <filesystem>
#include <set>
#include <string>

namespace haul::agent {

// True for "front_1.jpg" and the log "front.log", but not for "front.log.1.bak" or "front.1".
bool has_other_file_type(const std::filesystem::path& path, const std::filesystem::path& log_name);

// Whether the base name of `copy_path` fits `log_path` better than each other one of `log_paths`.
bool has_unique_name(const std::string& copy_path, const std::string& log_path,
                     const std::set<std::string>& log_paths);

// The same, but the directory of `copy_path` decides among equal names: it is the log's own, or has
// more of its components. All paths are absolute, or all are relative to the spool.
bool has_unique_path(const std::string& copy_path, const std::string& log_path,
                     const std::set<std::string>& log_paths);

}  // namespace haul::agent
