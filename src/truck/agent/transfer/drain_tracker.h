// Tells a program that is about to cut the power which of the present files are still unsaved.
#pragma once

#include <map>

#include "truck/agent/spool/append_probe.h"
#include "truck/agent/transfer/dispatcher.h"
#include "truck/control/local_messages.h"

namespace haul::agent {

// A drain covers the files, and the bytes of logs, that a scan after its start has found, so a
// recorder cannot prolong it. Only its own completion ends the wait for a file. Never blocks, and
// reads no clock. The references must outlive it.
class DrainTracker {
 public:
  DrainTracker(const SpoolContext& context, const Backlog& backlog, const Dispatcher& dispatcher,
               const LinkBudget& budget, const mptcp::Endpoint& endpoint)
      : context_(context),
        backlog_(backlog),
        dispatcher_(dispatcher),
        budget_(budget),
        endpoint_(endpoint) {}

  // Returns true if `id` is new. The caller then requests a scan, and a reread of the logs.
  bool start_drain(std::uint64_t id);
  // Every file of the spool is known, from a scan that started at `scan_start_time` and later
  // changes. Precondition: start_drain() has just been called with `id`.
  control::DrainStatus update_drain(std::uint64_t id, std::optional<TimePoint> scan_start_time);
  void handle_saved_file(const Transfer& transfer);

 private:
  // Survives a rename: the device, the inode and the birth time.
  using FileKey = std::tuple<std::uint64_t, std::uint64_t, std::int64_t>;
  struct AwaitedFile {
    FileStat stat;
    bool is_optional = false;  // It is held or temporary, so its program may delete it.
    bool is_present = true;    // In the running update.
    bool is_settled = false;   // So a later write replaces its content.
    bool has_grown = false;    // Since it has settled.
  };
  struct AwaitedLog {
    std::string path;
    AwaitedFile source;
    std::optional<std::uint64_t> size;  // Empty until it has been read.
    bool is_committed = false;          // Up to `size`.
  };
  using AwaitedFiles = std::map<std::string, AwaitedFile>;  // By path.
  struct Drain {
    TimePoint start_time;
    // SpoolContext::awaited_drop_count at the start; from the snapshot on, the files that were
    // dropped until then.
    std::uint64_t drop_count = 0;
    TimePoint poll_time;
    std::optional<TimePoint> snapshot_time;
    AwaitedFiles files;
    std::multimap<FileKey, std::string> paths;  // May have outdated entries.
    std::map<std::uint64_t, AwaitedLog> logs;   // By capture id.
    std::unique_ptr<AppendProbe> append_probe;

    // Returns true while a change of the awaited file at `path` may still prove to be an append.
    bool check_growth(const std::string& path, const FileStat& stat);
    AwaitedFiles::iterator add_file(const std::string& path, const AwaitedFile& file);
    AwaitedFiles::iterator find_file(const std::string& path, const FileStat& stat);
    // Returns false unless the drain covers the file.
    bool update_file(const std::string& path, const QueuedFile& file,
                     std::optional<bool> is_settled);
    // Returns false unless the drain covers uncommitted bytes of the log.
    bool update_log(const Transfer& transfer, const Generation& log);
    // Their sources may continue as ordinary files, or as other generations.
    void release_ended_logs(const std::vector<Transfer*>& transfers);
    void add_fingerprints(control::DrainStatus& status) const;
  };

  void take_snapshot(Drain& drain) const;
  // Empty if the file needs only time.
  [[nodiscard]] std::string_view find_obstacle(const Drain& drain, const QueuedFile& file,
                                               FileState state) const;

  const SpoolContext& context_;
  const Backlog& backlog_;
  const Dispatcher& dispatcher_;
  const LinkBudget& budget_;
  const mptcp::Endpoint& endpoint_;
  std::map<std::uint64_t, Drain> drains_;
  mutable std::map<UploadClass, bool> has_links_;  // During one update.
};

}  // namespace haul::agent
