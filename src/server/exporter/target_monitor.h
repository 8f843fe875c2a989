// Reports, from the start and without waiting for an upload, a target that does not answer or does
// not allow eviction. Once it allows it, queues again the uploads that were exported meanwhile:
// their objects may be in a mount point, hidden by the file system that was mounted since.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

class TargetMonitor {
 public:
  explicit TargetMonitor(Context& context);

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return std::min(probe_time_, check_time_); }

 private:
  void probe_target();
  void check_target();
  void handle_check(const Expected<>& result);
  void requeue_records(std::optional<storage::UploadIdentity> after);
  void schedule_check();

  Context& context_;
  TimePoint probe_time_ = kNever;
  RetryTimer probe_backoff_;  // Separate, so that a failing probe delays no export.
  std::string probe_failure_;
  TimePoint check_time_ = kNever;
};

}  // namespace haul::exporter
