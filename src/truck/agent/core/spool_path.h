// Paths relative to the spool. A directory ends in a slash, or is empty for the spool itself.
#pragma once

#include <climits>
#include <cstdint>
#include <string>
#include <string_view>

namespace haul::agent {

// For a path without a slash, npos + 1 is 0.
inline std::string get_directory(std::string_view path) {
  return std::string(path.substr(0, path.rfind('/') + 1));
}

inline std::string get_base_name(std::string_view path) {
  return std::string(path.substr(path.rfind('/') + 1));
}

// Precondition for both: `directory` is not the spool itself.
inline std::string remove_final_slash(std::string_view directory) {
  return std::string(directory.substr(0, directory.size() - 1));
}

inline std::string get_parent_directory(std::string_view directory) {
  return get_directory(remove_final_slash(directory));
}

// Of the upload of a deleted log that can keep neither its name nor a rotated one.
inline constexpr std::string_view kDeletedLogSuffix = ".deleted";
// Of the upload of the unsent bytes of a truncated log.
inline constexpr std::string_view kTruncatedLogSuffix = ".truncated";

// Shortens `base_name`, so that the result has a valid length.
inline std::string add_suffix(const std::string& base_name, std::string_view suffix) {
  return base_name.substr(0, NAME_MAX - suffix.size()).append(suffix);
}

// "NAME.INDEX", shortened to a valid length; `base_name` itself for the index 0.
inline std::string add_number_suffix(const std::string& base_name, std::uint32_t index) {
  return index == 0 ? base_name : add_suffix(base_name, '.' + std::to_string(index));
}

}  // namespace haul::agent
