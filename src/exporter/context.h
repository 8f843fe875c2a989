// What the exporter's parts share.
#pragma once

#include <algorithm>

#include "exporter/exporter.h"
#include "storage/job_queue.h"

namespace haul::exporter {

// Delays all requests to a destination after a failure, twice as long after each further one.
class Backoff {
 public:
  // Returns false for a failure during the delay, which is part of the same outage.
  bool record_failure(TimePoint now) {
    if (now < retry_time_) return false;
    delay_ = std::clamp<Duration>(2 * delay_, 500ms, 30s);
    retry_time_ = now + delay_;
    return true;
  }
  void record_success() { delay_ = {}; }
  [[nodiscard]] TimePoint get_retry_time() const { return retry_time_; }

 private:
  Duration delay_{};
  TimePoint retry_time_;
};

struct Context {
  ExportConfig config;
  storage::Store& store;
  storage::JobQueue jobs;
  Destinations destinations;
  ReplicaHooks hooks;
  ExportStatistics statistics;
  Backoff export_backoff;
  Backoff webhook_backoff;
  std::size_t running_event_count = 0;

  // Succeeds once `state` is durable here and, in a cluster, on two replicas.
  void commit_state(const storage::UploadIdentity& identity, const storage::UploadState& state,
                    storage::Callback<> callback);
  void count_export_failure(const Error& error);
  // Also delays every export, since the target is probably down.
  void record_export_failure(const Error& error);
};

}  // namespace haul::exporter
