// Blocking operations on the files of a spool. None follows a symbolic link inside it.
#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "base/file_descriptor.h"
#include "truck/agent/backlog.h"

namespace haul::agent {

// A saved file is renamed into this subdirectory of its own directory for the final check, so that
// no program can open or replace it between that check and its removal.
inline constexpr std::string_view kQuarantineName = ".haul-removing";

struct SpoolOptions {
  std::filesystem::path directory;
  // Saved files move here; if empty, they are deleted.
  std::filesystem::path saved_directory;
  std::vector<std::string> ignore_patterns{"*.tmp", "*.part"};
  Duration rescan_interval = 60s;
  std::size_t max_file_count = kMaxBacklogFileCount;
  // Needs the file's owner or CAP_LEASE, and a local file system.
  bool detects_writers = true;
};

// Names are relative to the spool. ErrorCause::kUnavailable means that the file is still being
// written or is no longer the given version.
class SpoolDirectory {
 public:
  explicit SpoolDirectory(SpoolOptions options) : options_(std::move(options)) {}

  [[nodiscard]] const SpoolOptions& get_options() const { return options_; }
  // An empty `name` is the spool itself. Sets errno on failure.
  [[nodiscard]] FileDescriptor open_directory(const std::string& name) const;
  [[nodiscard]] Observation observe_file(const std::string& name) const;
  [[nodiscard]] Expected<> check_ready(const TakenFile& file) const;
  // Deletes or moves a saved file.
  [[nodiscard]] Expected<> remove_file(const TakenFile& file);
  // Deletes the empty quarantines that remove_file() leaves for its next call, since freeing a
  // directory's block can cost more than the removal itself.
  void delete_quarantines();
  // Returns the files that a power loss left in the quarantine of `directory` to their names.
  // The result is their count.
  [[nodiscard]] static Expected<std::size_t> restore_quarantine(int directory);

 private:
  [[nodiscard]] Expected<> check_file(int directory, const TakenFile& file,
                                      bool is_quarantined) const;
  [[nodiscard]] Expected<> discard_file(int directory, const std::string& name) const;

  SpoolOptions options_;
  std::set<std::string> quarantine_parents_;
};

// Describes the entry of `directory` that has the base name of `name`.
Observation observe_entry(int directory, std::string name);

}  // namespace haul::agent
