// Removes files and their records, in one batch at a time per directory.
#pragma once

#include "truck/agent/instance_table.h"
#include "truck/agent/job_queue.h"
#include "truck/agent/quarantine.h"

namespace haul::agent {

// Handlers run inside JobQueue::process(), after the directory has been synced. The remover
// outlives a reload, so that two batches never share a quarantine.
class Remover {
 public:
  using Handler = std::function<void(const Expected<bool>& result)>;
  // Destroying it cancels the call of the handler, but not the operation.
  using Request = std::shared_ptr<Handler>;

  // `jobs` must not be processed after the remover's destruction.
  Remover(JobQueue& jobs, InstanceTable& instances) : jobs_(jobs), instances_(instances) {}
  void set_file_system(std::shared_ptr<SpoolFileSystem> file_system, bool detects_writers);

  // The result is false if the file has another version or a writer.
  [[nodiscard]] Request remove_file(Removal removal, Handler handler);
  // The result is whether a file has left the quarantine of `directory`.
  [[nodiscard]] Request restore_quarantine(const std::string& directory, Handler handler);
  // Erases an unclaimed record whose file is gone, once a power loss cannot bring the file back.
  void retire_record(std::uint64_t number);
  [[nodiscard]] bool is_idle() const { return next_batches_.empty(); }

 private:
  struct Batch {
    std::vector<Removal> removals;
    std::vector<std::weak_ptr<Handler>> removal_handlers;
    std::vector<std::weak_ptr<Handler>> restore_handlers;
    std::vector<std::uint64_t> retired_records;
  };

  void add_to_batch(const std::string& directory, const std::function<void(Batch&)>& add);
  void start_batch(const std::string& directory);
  void finish_batch(const Batch& batch, const RemovalReport& report);

  JobQueue& jobs_;
  InstanceTable& instances_;
  std::shared_ptr<SpoolFileSystem> file_system_;
  bool detects_writers_ = true;
  std::map<std::string, Batch> next_batches_;  // Of each directory in which a batch is running.
};

}  // namespace haul::agent
