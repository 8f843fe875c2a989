// What the exporter's parts share.
#pragma once

#include "base/backoff.h"
#include "server/exporter/exporter.h"
#include "server/storage/job_queue.h"

namespace haul::exporter {

// Delays all requests to a destination after a failure, twice as long after each further one.
class RetryTimer {
 public:
  // Returns false for a failure during the delay, which is part of the same outage.
  bool record_failure(TimePoint now) {
    if (now < retry_time_) return false;
    retry_time_ = now + kBackoff.get_delay(failure_count_++);
    return true;
  }
  void record_success() { failure_count_ = 0; }
  [[nodiscard]] TimePoint get_retry_time() const { return retry_time_; }

 private:
  static constexpr ExponentialBackoff kBackoff{.first_delay = 500ms, .max_delay = 30s};

  std::uint64_t failure_count_ = 0;
  TimePoint retry_time_;
};

struct Context {
  ExportConfig config;
  storage::Store& store;
  storage::JobQueue jobs;
  Destinations destinations;
  ReplicaHooks hooks;
  ExportStatistics statistics;
  RetryTimer export_backoff;
  RetryTimer webhook_backoff;
  std::size_t running_event_count = 0;

  // Succeeds once `state` is durable here and, in a cluster, on two replicas.
  void commit_state(const storage::UploadIdentity& identity, const storage::UploadState& state,
                    storage::Callback<> callback);
  void count_export_failure(const Error& error);
  // Also delays every export, since the target is probably down.
  void record_export_failure(const Error& error);
};

}  // namespace haul::exporter
