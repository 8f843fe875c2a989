// Whether an overloaded server has told a pool to wait. See docs/upload-protocol.md#overload.
#pragma once

#include "upload/client/connection_pool.h"
#include "upload/client/upload_queue.h"

namespace haul::upload {

class AdmissionState {
 public:
  // Call it after a change of the pool's connections or of the queue.
  void update_state(TimePoint now, const ConnectionPool& pool, const UploadQueue& queue);
  // While it waits, their answers show that the server is alive. They also report a large backlog.
  void send_heartbeats(TimePoint now, const ConnectionPool& pool, const UploadQueue& queue);
  void describe_links(PoolStatus& status) const;

  // See Admission.
  [[nodiscard]] std::uint32_t get_min_priority() const { return min_priority_; }
  // There are pending uploads, and all of them must wait. The pool then behaves like an idle one.
  [[nodiscard]] bool is_waiting() const { return heartbeat_time_ != kNever; }
  [[nodiscard]] TimePoint get_next_deadline() const { return heartbeat_time_; }

 private:
  std::uint32_t min_priority_ = 0;
  TimePoint heartbeat_time_ = kNever;
  TimePoint backlog_report_time_;
};

}  // namespace haul::upload
