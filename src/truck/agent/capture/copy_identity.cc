#include "truck/agent/capture/copy_identity.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <filesystem>
#include <limits>
#include <tuple>

#include "truck/agent/state/instance_table.h"

namespace haul::agent {
namespace {

namespace fs = std::filesystem;

// "can-2.log.1" is a rotated name of "can.log" too, but ranks higher for "can-2.log".
std::tuple<std::size_t, bool, bool> rank_name(const fs::path& copy, const fs::path& log) {
  const bool has_full_name = copy.filename().native().starts_with(log.filename().native());
  return {(has_full_name ? log.filename() : log.stem()).native().size(), has_full_name,
          copy.filename().native().find(log.extension().native()) != std::string::npos};
}

std::ptrdiff_t rank_directory(const fs::path& copy, const fs::path& log) {
  const fs::path directory = copy.parent_path();
  if (directory == log.parent_path()) return std::numeric_limits<std::ptrdiff_t>::max();
  return std::ranges::count_if(log.parent_path(), [&](const fs::path& component) {
    return std::ranges::count(directory, component) > 0;
  });
}

bool has_highest_rank(const std::string& copy_path, const std::string& log_path,
                      const std::set<std::string>& log_paths, const auto& rank_log) {
  return std::ranges::all_of(log_paths, [&](const std::string& other_path) {
    return other_path == log_path || !is_rotated_path(copy_path, other_path) ||
           rank_log(copy_path, other_path) < rank_log(copy_path, log_path);
  });
}

}  // namespace

bool has_other_file_type(const fs::path& path, const fs::path& log_name) {
  const std::string extension = path.extension();
  return extension.size() > 1 && absl::ascii_isalpha(extension[1]) &&
         (!log_name.has_extension() ||
          path.filename().native().find(log_name.extension().native()) == std::string::npos);
}

bool has_unique_name(const std::string& copy_path, const std::string& log_path,
                     const std::set<std::string>& log_paths) {
  return has_highest_rank(copy_path, log_path, log_paths, rank_name);
}

bool has_unique_path(const std::string& copy_path, const std::string& log_path,
                     const std::set<std::string>& log_paths) {
  return has_highest_rank(copy_path, log_path, log_paths,
                          [](const fs::path& copy, const fs::path& log) {
                            return std::pair(rank_name(copy, log), rank_directory(copy, log));
                          });
}

}  // namespace haul::agent
