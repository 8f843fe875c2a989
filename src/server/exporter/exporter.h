// Passes saved uploads on: exports them, evicts their local copies and sends completion events.
// Its queue is the store's kUnprocessed and kPartial sets, so a crash repeats work and loses none.
#pragma once

#include "server/exporter/completion_event.h"
#include "server/exporter/target.h"
#include "server/storage/store.h"

namespace haul::exporter {

// Both are empty on a single server.
struct ReplicaHooks {
  // Succeeds once two replicas have synced the state.
  std::function<void(storage::UploadIdentity, storage::UploadState, storage::Callback<>)>
      replicate_state;
  // How long this server leaves the upload to another replica.
  std::function<Duration(const storage::UploadIdentity&)> get_export_delay;
};

struct ExportStatistics {
  std::uint64_t exported_object_count = 0;
  std::uint64_t exported_byte_count = 0;
  std::uint64_t evicted_upload_count = 0;
  std::uint64_t export_failure_count = 0;
  std::uint64_t webhook_event_count = 0;
  std::uint64_t webhook_failure_count = 0;
  std::uint64_t restored_manifest_count = 0;
  bool is_rebuilding = false;  // Uploads may still be missing from the index.
  std::string export_failure;  // The last error; empty after a success.
  std::string webhook_failure;
  std::string eviction_warning;  // Why the target does not allow eviction; empty if it does.
};

// Either may be empty.
struct Destinations {
  std::shared_ptr<Target> target;
  EventSender send_event;
  CancelFlag cancel_flag;  // Set when the exporter is destroyed.
};

// Sans-I/O, on the store's thread. The store and the hooks' owner must outlive it, and must not be
// processed after its destruction.
class Exporter : public Task {
 public:
  // `executor` runs the blocking requests, and should have get_thread_count() threads.
  static std::unique_ptr<Exporter> create(const ExportConfig& config, storage::Store& store,
                                          Executor& executor, Destinations destinations,
                                          ReplicaHooks hooks, TimePoint now);
  // The additional threads serve reads of evicted uploads.
  static std::size_t get_thread_count(const ExportConfig& config) {
    return config.concurrency * kSmallUploadsPerSlot + 4;
  }

  [[nodiscard]] virtual ExportStatistics get_statistics() const = 0;
};

}  // namespace haul::exporter
