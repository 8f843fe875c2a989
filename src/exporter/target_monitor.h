// Reports a target that does not allow eviction. Once it does, queues again the uploads that were
// exported meanwhile: their objects may lie in a mount point, below a file system mounted since.
#pragma once

#include "exporter/context.h"

namespace haul::exporter {

class TargetMonitor {
 public:
  explicit TargetMonitor(Context& context);

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return check_time_; }

 private:
  void handle_check(const Expected<>& result);
  void requeue_records(std::optional<storage::UploadIdentity> after);
  void schedule_check();

  Context& context_;
  TimePoint check_time_ = kNever;
};

}  // namespace haul::exporter
