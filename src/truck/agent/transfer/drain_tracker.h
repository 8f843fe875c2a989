// Tells a program that is about to cut the power which of the present files are still unsaved.
#pragma once

#include <map>
#include <set>

#include "truck/agent/transfer/dispatcher.h"
#include "truck/control/local_messages.h"

namespace haul::agent {

// A drain covers the files, and the bytes of logs, that a scan after its start has found, so a
// recorder cannot prolong it. Never blocks, and reads no clock. The references must outlive it.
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

 private:
  // Survives a rename: the device, the inode and the birth time.
  using FileKey = std::tuple<std::uint64_t, std::uint64_t, std::int64_t>;
  struct Drain {
    TimePoint start_time;
    TimePoint poll_time;
    std::optional<TimePoint> snapshot_time;
    std::set<FileKey> files;
    std::map<std::uint64_t, std::optional<std::uint64_t>> log_sizes;  // By capture id.
  };

  void take_snapshot(Drain& drain) const;
  [[nodiscard]] bool has_unsaved_bytes(Drain& drain, const Transfer& transfer) const;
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
