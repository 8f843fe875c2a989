// Removes files from one directory of the spool without losing a concurrent write or replacement.
// Every function blocks, and calls for one directory must not overlap.
#pragma once

#include <optional>

#include "truck/agent/core/file_version.h"

namespace haul::agent {

// A file is renamed into a subdirectory of this name for the final check, so that no program can
// open or replace it between that check and its removal. On a full disk, which has no block for a
// directory, or if a file has this name, the file becomes ".haul-removing-NAME.CHECKSUM". The
// digits are arbitrary, so that no user's directory has the name.
inline constexpr std::string_view kQuarantineDirectoryName = ".haul-removing.7c41e9b2";
// Starts the names of quarantined files. Release 0.2 also gave it to the directory.
inline constexpr std::string_view kQuarantineName = ".haul-removing";

// True for the names that the agent derives from kQuarantineName for a removal or a
// backup. Any other name with that prefix belongs to a user's file.
bool is_quarantine_name(std::string_view base_name);

struct Removal {
  std::string path;
  FileVersion version;
  // Null for an unsaved file, which is opened by its path and never moved to the saved files.
  std::shared_ptr<SpoolFile> file;
};

struct RemovalReport {
  // For each Removal: false if the file has another version or a writer, and thus stays.
  std::vector<Expected<bool>> results;
  bool has_restored_file = false;  // It has the suffix .1, .2 and so on if its name was taken.
  std::vector<std::string> unrestored_paths;  // Before the quarantine.
  std::optional<Error> restore_error;
};

// Returns the files that a crash left in quarantine to their names, removes `removals`, and syncs
// the directory. `searches_directory` also finds the files that were quarantined on a full disk.
RemovalReport remove_files(SpoolFileSystem& file_system, const std::string& directory,
                           const std::vector<Removal>& removals, bool detects_writers,
                           bool searches_directory);

}  // namespace haul::agent
