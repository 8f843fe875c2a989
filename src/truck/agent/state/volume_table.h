// The volumes of the spool: the spool directory itself, and each mount point below it. A missing
// file counts as gone only if its volume is present. See journal/absent-volumes.md.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "truck/agent/state/instance_table.h"

namespace haul::agent {

// By directory. One that does not exist has the id 0.
using VolumeReadings = std::map<std::string, VolumeIdentity>;

// Blocks. Omits the directories that fail.
VolumeReadings read_volumes(SpoolFileSystem& file_system, const std::set<std::string>& directories);

// While a volume is absent, the table claims the records of its files, so that they are neither
// erased nor matched with the files of another volume. Performs no I/O and reads no clock.
class VolumeTable {
 public:
  // The arguments must outlive the table.
  VolumeTable(StateStore& store, InstanceTable& instances);

  // Call it about once a second. `run_time` is summed over all runs.
  void update(Duration run_time);
  void handle_reading(const std::string& directory, const VolumeIdentity& identity);
  // A file was found at `path`.
  void handle_file(const std::string& path);
  // Claims the unclaimed records of the absent volumes.
  void hold_records();

  // Those of the known volumes. With `path`, only those that contain it.
  [[nodiscard]] std::set<std::string> list_directories() const;
  [[nodiscard]] std::set<std::string> list_directories(const std::string& path) const;
  // Rises whenever a volume leaves or returns.
  [[nodiscard]] std::uint64_t get_change_count() const { return change_count_; }
  [[nodiscard]] bool may_be_on_absent_volume(const std::string& path) const;
  // Of the present volume that contains `path`; 0 if there is none.
  [[nodiscard]] std::uint64_t find_volume_id(const std::string& path) const;
  // One for each absent volume.
  [[nodiscard]] std::vector<control::UnreadDirectory> list_unread_directories() const;
  // Names an absent volume that no other has replaced; with `needs_record`, one with an upload.
  // Also names the unsaved files that a mount covers.
  [[nodiscard]] std::optional<Error> find_mount_error(bool needs_record) const;

 private:
  [[nodiscard]] const std::vector<Volume>& get_volumes() const {
    return store_.get_state().truck.volumes;
  }
  Volume& edit_volume(const Volume& volume);
  // The present volume with the longest directory that contains `path`. May be null.
  [[nodiscard]] const Volume* find_volume(const std::string& path) const;
  // The reading must be of this run.
  [[nodiscard]] bool is_absent(const Volume& volume) const;
  [[nodiscard]] bool is_unmounted(const Volume& volume) const;
  // Of an unsaved file on a mount point that a volume now covers. May be null.
  [[nodiscard]] const FileRecord* find_covered_record(const Volume& volume) const;
  void mark_absent(const Volume& volume);
  void mark_present(const Volume& volume);
  void release_records(const Volume& volume);

  StateStore& store_;
  InstanceTable& instances_;
  Duration start_run_time_;
  Duration run_time_;
  // The state has requests but no volumes, as one of release 0.2 does.
  bool may_lack_volume_;
  VolumeReadings readings_;  // The latest of this run, for the directories of the known volumes.
  std::set<std::uint64_t> held_numbers_;
  std::uint64_t change_count_ = 0;
};

}  // namespace haul::agent
