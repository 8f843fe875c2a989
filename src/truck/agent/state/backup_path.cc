#include "truck/agent/state/backup_path.h"

#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/quarantine.h"

namespace haul::agent {
namespace {

constexpr std::string_view kIncompletePrefix = "incomplete-";

// Empty unless `path` ends with ".N-N-N.deleted" or ".N-N-N.truncated".
std::string_view find_backup_suffix(std::string_view path) {
  if (!path.ends_with(kDeletedLogSuffix) && !path.ends_with(kTruncatedLogSuffix)) return {};
  std::string_view stem = path.substr(0, path.rfind('.'));
  for (const char separator : {'-', '-', '.'}) {
    const std::size_t index = stem.find_last_not_of("0123456789");
    if (index == std::string_view::npos || index + 1 == stem.size() || stem[index] != separator)
      return {};
    stem = stem.substr(0, index);
  }
  return path.substr(stem.size());
}

}  // namespace

std::string make_hidden_backup_name(std::string_view log_name, std::string_view suffix,
                                    BackupKind kind) {
  return add_suffix(fmt::format("{}-{}{}", kQuarantineName,
                                kind == BackupKind::kIncomplete ? kIncompletePrefix : "",
                                get_base_name(log_name)),
                    suffix);
}

std::string get_restored_name(const std::string& hidden_name) {
  return hidden_name.substr(std::min(hidden_name.size(), kQuarantineName.size() + 1));
}

std::string make_incomplete_backup_name(const std::string& hidden_path) {
  const std::string_view suffix = find_backup_suffix(hidden_path);
  std::string name = get_base_name(hidden_path);
  name.resize(name.size() - suffix.size());
  return make_hidden_backup_name(get_restored_name(name), suffix, BackupKind::kIncomplete);
}

bool has_backup_suffix(std::string_view path) { return !find_backup_suffix(path).empty(); }

std::string remove_backup_affixes(const std::string& path) {
  const std::size_t suffix_size = find_backup_suffix(path).size();
  if (suffix_size == 0) return path;
  std::string name = get_base_name(path);
  name.resize(name.size() - suffix_size);
  return get_directory(path) +
         name.substr(name.starts_with(kIncompletePrefix) ? kIncompletePrefix.size() : 0);
}

bool is_backup_path(std::string_view path, const FileRecord& record) {
  const std::string_view suffix = find_backup_suffix(path);
  return !suffix.empty() && suffix.starts_with(fmt::format(".{}-", record.number)) &&
         make_hidden_backup_name(record.name, suffix, BackupKind::kComplete) ==
             fmt::format("{}-{}", kQuarantineName, get_base_name(path));
}

}  // namespace haul::agent
