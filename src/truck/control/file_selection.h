// The identities of the ordinary files that a request has matched, and not yet saved.
#pragma once

#include <set>
#include <vector>

#include "base/tagged_codec.h"
#include "truck/control/spool_file.h"

namespace haul::control {

struct SelectedFile {
  // Each includes the birth time. One survives a remount of FAT, and the other a rename.
  std::uint64_t path_hash = 0;
  std::uint64_t inode_hash = 0;
  std::uint64_t version_hash = 0;  // Of the size and the modification time.
  bool may_change = false;         // Its recording may not have ended.
  bool is_overwritten = false;     // It has changed after that end.
  bool has_saved_link = false;     // Its inode is saved under another path.

  HAUL_FIELDS(path_hash, inode_hash, version_hash, may_change, is_overwritten, has_saved_link)
  bool operator==(const SelectedFile&) const = default;
};

// Performs no I/O and reads no clock.
struct FileSelection {
  // The state stores the whole list with each saved file.
  static constexpr std::size_t kMaxFileCount = 4096;

  std::vector<SelectedFile> files;  // Ordered by `path_hash`.
  // Every match of the request's arrival is in `files`, or is saved.
  bool is_fixed = false;
  // The same, apart from a file that was changing. It becomes `is_fixed` at the next start, after
  // which only dates could exclude a later file.
  bool is_scanned = false;
  std::vector<std::uint64_t> volume_ids;  // That had matches then. Another card may have more.

  [[nodiscard]] bool may_add_file(const SpoolFileView& file) const;
  [[nodiscard]] const SelectedFile* find_file(const SpoolFileView& file) const;
  // Adds or updates the entry of a matching file. Returns false at the limit. `visited_hashes`
  // collects the `path_hash` of one walk's files. Unless `is_current`, the file may have changed
  // unobserved.
  bool update_file(const SpoolFileView& file, std::int64_t arrival_time_ns, bool is_current,
                   std::set<std::uint64_t>& visited_hashes);
  // Returns false if the file has lost the content that the request has matched.
  bool remove_file(const SpoolFileView& file, std::int64_t arrival_time_ns);
  [[nodiscard]] std::uint64_t count_missing_files(
      const std::set<std::uint64_t>& visited_hashes) const;

  HAUL_FIELDS(files, is_fixed, volume_ids, is_scanned)
  bool operator==(const FileSelection&) const = default;
};

}  // namespace haul::control
