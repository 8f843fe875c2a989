// Removes files and their records, and syncs directories, in one batch at a time per directory.
#pragma once

#include "truck/agent/core/job_queue.h"
#include "truck/agent/state/quarantine.h"
#include "truck/agent/state/volume_table.h"

namespace haul::agent {

// Handlers run inside JobQueue::process(), after the directory has been synced. The remover
// outlives a reload, so that two batches never share a quarantine.
class Remover {
 public:
  using Handler = std::function<void(const Expected<bool>& result)>;
  // Destroying it cancels the call of the handler, but not the operation.
  using Request = std::shared_ptr<Handler>;

  // `jobs` must not be processed after the remover's destruction.
  Remover(JobQueue& jobs, InstanceTable& instances, VolumeTable& volumes)
      : jobs_(jobs), instances_(instances), volumes_(volumes) {}
  void set_file_system(std::shared_ptr<SpoolFileSystem> file_system, bool detects_writers);

  // The result is false if the file has another version or a writer.
  [[nodiscard]] Request remove_file(Removal removal, Handler handler);
  // Returns the files in the quarantine of `directory` to their names.
  [[nodiscard]] Request restore_quarantine(const std::string& directory, Handler handler);
  // Erases an unclaimed record whose file is gone, once a power loss cannot bring the file back.
  // Leaves it to the VolumeTable instead if the file's volume is absent.
  // Unless the agent itself `has_saved_file`, the later instances of a log take new ordinals.
  void retire_record(std::uint64_t number, bool has_saved_file = false);
  // Makes the entries durable that `directory` has at `now`.
  void request_sync(const std::string& directory, std::uint64_t device, TimePoint now);
  // Returns null if the syncs that were requested until `time` have ended.
  [[nodiscard]] Request wait_for_sync(const std::string& directory, TimePoint time,
                                      Handler handler);
  // Rises whenever a batch has returned a file from a quarantine.
  [[nodiscard]] std::uint64_t get_restoration_count() const { return restoration_count_; }
  // A file from `path` could not leave the quarantine.
  [[nodiscard]] bool is_unrestored(const std::string& path) const {
    return unrestored_paths_.contains(path);
  }
  [[nodiscard]] bool is_idle() const { return batches_.empty(); }

 private:
  struct Batch {
    std::vector<Removal> removals;
    std::vector<std::weak_ptr<Handler>> removal_handlers;
    std::vector<std::weak_ptr<Handler>> end_handlers;
    bool searches_directory = false;
    std::vector<std::pair<std::uint64_t, bool>> retired_records;  // As for retire_record().
    TimePoint first_sync_request_time = kNever;
    std::uint64_t device = 0;
  };
  struct Batches {
    Batch running;
    Batch next;
  };

  void add_to_batch(const std::string& directory, const std::function<void(Batch&)>& add);
  void start_batch(const std::string& directory);
  void finish_batch(const Batch& batch, const RemovalReport& report);

  JobQueue& jobs_;
  InstanceTable& instances_;
  VolumeTable& volumes_;
  std::shared_ptr<SpoolFileSystem> file_system_;
  bool detects_writers_ = true;
  std::uint64_t restoration_count_ = 0;
  std::set<std::string> unrestored_paths_;
  std::map<std::string, Batches> batches_;  // Of each directory in which a batch is running.
};

}  // namespace haul::agent
