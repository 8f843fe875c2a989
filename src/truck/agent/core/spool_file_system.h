// The system calls that the agent makes on its spool. Every decision lies above this interface, so
// the simulation runs the agent on an implementation in memory.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "truck/source/readable_file.h"

namespace haul::agent {

using upload::FileStat;

struct FileTraits {
  // The inode number and the birth time survive a remount. False on FAT.
  bool has_persistent_inode = true;
  // A new writer cannot change the content without changing the stat. False on tmpfs, where a
  // mapping can, and on FAT, which has no change time; SpoolFile::count_write_closes() then covers
  // such writers.
  bool has_reliable_times = true;
};

// Not part of FileStat, since these change without a change of the content.
struct FileUsage {
  std::uint64_t allocated_bytes = 0;
  bool is_linked = true;  // A directory has an entry for the file.
};

// An open descriptor: it follows the file through renames, and outlives its deletion.
class SpoolFile : public upload::ReadableFile {
 public:
  [[nodiscard]] virtual FileTraits get_traits() const = 0;
  // Takes a read lease. Returns false while a program has the file open or mapped for writing, and
  // fails where such a program cannot be detected.
  virtual Expected<bool> acquire_lease() = 0;
  // Returns false if a program has begun to open the file for writing since acquire_lease().
  virtual bool release_lease() = 0;
  // Whether `haul log` has the file open. It needs no lease.
  virtual bool has_log_writer() { return false; }
  // Without FileTraits::has_reliable_times, rises whenever a writer closes or unmaps the file.
  virtual std::uint64_t count_write_closes() { return 0; }
  virtual Expected<FileUsage> read_usage() {
    return read_stat().map([](const FileStat& stat) { return FileUsage{stat.size}; });
  }
  // The absolute path to which the file has been renamed since it was opened. Empty if unknown or
  // deleted. Does not block.
  virtual std::string read_path() { return {}; }
  // Negative if the file is simulated. Does not block.
  [[nodiscard]] virtual int get_descriptor() const { return -1; }
  // Makes what other programs have written durable.
  virtual Expected<> sync() = 0;
};

struct DirectoryEntry {
  std::string base_name;
  bool is_directory = false;
};

struct SpoolSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t free_bytes = 0;
  std::uint64_t inode_count = 0;  // 0 if the file system has no such limit.
  std::uint64_t device = 0;       // As in FileStat.
  std::uint64_t inode = 0;        // Of the spool directory.
};

struct VolumeIdentity {
  // Of a directory on its file system. It survives a remount and a reboot, and is not 0.
  std::uint64_t id = 0;
  bool is_mount_point = false;
  std::uint64_t file_system_id = 0;  // 0 if none survives a reboot.

  HAUL_FIELDS(id, is_mount_point, file_system_id)
  bool operator==(const VolumeIdentity&) const = default;
};

// Thread-safe; every method blocks, possibly for ever. Paths are relative to the spool, and no
// symbolic link is followed. A `directory` ends in a slash, or is empty for the spool itself.
// A missing path is ErrorCause::kNotFound, and a full disk ErrorCause::kNoSpace.
class SpoolFileSystem {
 public:
  virtual ~SpoolFileSystem() = default;
  virtual Expected<std::vector<DirectoryEntry>> list_directory(const std::string& directory) = 0;
  // Returns true if Agent::handle_change() will learn of every later change of its entries.
  virtual bool watch_directory(const std::string& directory) = 0;
  virtual Expected<VolumeIdentity> read_volume(const std::string& directory) = 0;
  // For these two, anything but a regular file is missing.
  virtual Expected<FileStat> read_stat(const std::string& path) = 0;
  virtual Expected<std::shared_ptr<SpoolFile>> open_file(const std::string& path) = 0;

  // Returns false if the directory exists.
  virtual Expected<bool> create_directory(const std::string& directory) = 0;
  // Fails unless it is empty.
  virtual Expected<> remove_directory(const std::string& directory) = 0;
  // Makes the earlier renames and removals in `directory` durable.
  virtual Expected<> sync_directory(const std::string& directory) = 0;
  // Without `may_replace`, returns false if `new_path` exists.
  virtual Expected<bool> rename_file(const std::string& old_path, const std::string& new_path,
                                     bool may_replace) = 0;
  virtual Expected<> remove_file(const std::string& path) = 0;

  // Removes `path`, or moves it to `saved_path` below the directory for saved files if one is set.
  virtual Expected<> discard_saved_file(const std::string& path, const std::string& saved_path) = 0;
  // Fails if discard_saved_file() would evidently fail for the files of `directory`.
  virtual Expected<> prepare_discard(const std::string& directory) = 0;

  virtual Expected<SpoolSpace> read_space() = 0;
};

}  // namespace haul::agent
