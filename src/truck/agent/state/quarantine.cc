#include "truck/agent/state/quarantine.h"

#include "base/sha256.h"
#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/backup_path.h"

namespace haul::agent {
namespace {

std::string make_removal_name(std::string_view base_name) {
  return fmt::format("{}-{}.{:.8}", kQuarantineName, base_name,
                     to_hex(compute_sha256(to_bytes(base_name))));
}

// Empty unless `base_name` is a result of make_removal_name() or make_hidden_backup_name().
std::string find_original_name(std::string_view base_name) {
  if (!base_name.starts_with(kQuarantineName) ||
      !base_name.substr(kQuarantineName.size()).starts_with('-'))
    return {};
  std::string name = get_restored_name(std::string(base_name));
  if (has_backup_suffix(name)) return name;
  name = name.substr(0, name.rfind('.'));
  return make_removal_name(name) == base_name ? name : "";
}

class Quarantine {
 public:
  Quarantine(SpoolFileSystem& file_system, const std::string& directory, bool detects_writers,
             RemovalReport& report)
      : file_system_(file_system),
        directory_(directory),
        subdirectory_(fmt::format("{}{}/", directory, kQuarantineDirectoryName)),
        detects_writers_(detects_writers),
        report_(report) {}

  void restore_files(bool searches_directory) {
    for (const DirectoryEntry& entry : list_directory(subdirectory_)) {
      restore_file(subdirectory_ + entry.base_name, entry.base_name);
    }
    if (!searches_directory) return;
    for (const auto& [base_name, is_directory] : list_directory(directory_)) {
      const std::string original_name = find_original_name(base_name);
      if (!original_name.empty()) restore_file(directory_ + base_name, original_name);
    }
  }

  Expected<> create_subdirectory() {
    const Expected<bool> result = file_system_.create_directory(subdirectory_);
    if (!result && result.error().cause != ErrorCause::kNoSpace) {
      return make_unexpected(result.error());
    }
    // An existing entry of that name can be a user's file.
    has_subdirectory_ = result && (*result || file_system_.list_directory(subdirectory_));
    return {};
  }

  Expected<bool> remove_file(const Removal& removal) {
    if (removal.file && !is_discard_prepared_) {
      HAUL_TRY(file_system_.prepare_discard(directory_));
      is_discard_prepared_ = true;
    }
    const auto file = removal.file ? removal.file : file_system_.open_file(removal.path);
    HAUL_TRY(file);
    if (detects_writers_) {
      if (Expected<bool> is_leased = (*file)->acquire_lease(); is_leased != true) return is_leased;
    }
    std::string path = removal.path;
    Expected<bool> result = isolate_file(removal, path);
    // The rename has moved the change time, so the lease must show that no writer came in between.
    if (detects_writers_ && !(*file)->release_lease()) result = false;
    if (result == true) {
      result = (removal.file ? file_system_.discard_saved_file(path, removal.path)
                             : file_system_.remove_file(path))
                   .map([] { return true; });
    }
    if (result != true && path != removal.path) restore_file(path, get_base_name(removal.path));
    return result;
  }

  void finish_removals() {
    std::ignore = file_system_.remove_directory(subdirectory_);
    // After a failed sync, a power loss at worst brings a saved file back.
    for (std::string directory = directory_;; directory = get_parent_directory(directory)) {
      const Expected<> result = file_system_.sync_directory(directory);
      if (result || result.error().cause != ErrorCause::kNotFound || directory.empty()) return;
    }
  }

 private:
  std::vector<DirectoryEntry> list_directory(const std::string& directory) {
    auto entries = file_system_.list_directory(directory);
    if (entries) return std::move(*entries);
    if (entries.error().cause != ErrorCause::kNotFound) report_.restore_error = entries.error();
    return {};
  }

  // Returns whether `path`, which it updates, has the expected version.
  Expected<bool> isolate_file(const Removal& removal, std::string& path) {
    if (file_system_.read_stat(path) != removal.version.stat ||
        (removal.file && removal.file->count_write_closes() != removal.version.write_close_count)) {
      return false;
    }
    const std::string target = has_subdirectory_
                                   ? subdirectory_ + get_base_name(path)
                                   : directory_ + make_removal_name(get_base_name(path));
    if (!has_subdirectory_ && file_system_.read_stat(target)) {
      restore_file(target, get_base_name(path));
      return false;
    }
    const Expected<bool> result = file_system_.rename_file(path, target, /*may_replace=*/true);
    if (!result) {
      // If not even a name fits on the disk, only a removal in place can free space.
      const bool is_full = result.error().cause == ErrorCause::kNoSpace || !has_subdirectory_;
      return is_full ? file_system_.read_stat(path) == removal.version.stat : result;
    }
    path = target;
    return file_system_.read_stat(path).map(
        [&](const FileStat& stat) { return is_unmodified(stat, removal.version.stat); });
  }

  void restore_file(const std::string& path, const std::string& base_name) {
    for (std::uint32_t index = 0;; ++index) {
      const std::string target = directory_ + add_number_suffix(base_name, index);
      const Expected<bool> result = file_system_.rename_file(path, target, /*may_replace=*/false);
      if (result == false) continue;
      if (!result) {
        report_.restore_error = result.error();
        report_.unrestored_paths.push_back(directory_ + base_name);
      } else {
        report_.has_restored_file = true;
      }
      return;
    }
  }

  SpoolFileSystem& file_system_;
  std::string directory_;
  std::string subdirectory_;
  bool has_subdirectory_ = false;
  bool is_discard_prepared_ = false;
  bool detects_writers_;
  RemovalReport& report_;
};

}  // namespace

bool is_quarantine_name(std::string_view base_name) {
  return !find_original_name(base_name).empty();
}

RemovalReport remove_files(SpoolFileSystem& file_system, const std::string& directory,
                           const std::vector<Removal>& removals, bool detects_writers,
                           bool searches_directory) {
  RemovalReport report;
  Quarantine quarantine(file_system, directory, detects_writers, report);
  quarantine.restore_files(searches_directory);
  const Expected<> creation = removals.empty() ? Expected<>() : quarantine.create_subdirectory();
  for (const Removal& removal : removals) {
    // A file that is still in quarantine must not be replaced.
    Expected<bool> result =
        report.restore_error ? make_unexpected(*report.restore_error)
                             : creation.and_then([&] { return quarantine.remove_file(removal); });
    if (!result && result.error().cause == ErrorCause::kNotFound) result = false;
    report.results.push_back(std::move(result));
  }
  quarantine.finish_removals();
  return report;
}

}  // namespace haul::agent
