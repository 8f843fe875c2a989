// What the exporter receives from its server, and what it reports.
#pragma once

#include "server/catalog/coordinator.h"
#include "server/exporter/core/config.h"
#include "server/exporter/core/event_sender.h"
#include "server/storage/store.h"

namespace haul::exporter {

struct ExportStatistics {
  // Counters since the process started.
  std::uint64_t exported_object_count = 0;
  std::uint64_t exported_byte_count = 0;
  std::uint64_t evicted_upload_count = 0;
  std::uint64_t written_chunk_count = 0;
  std::uint64_t deleted_chunk_count = 0;
  std::uint64_t export_failure_count = 0;
  std::uint64_t webhook_event_count = 0;
  std::uint64_t webhook_failure_count = 0;
  std::uint64_t restored_manifest_count = 0;
  std::uint64_t scrubbed_object_count = 0;
  std::uint64_t lost_object_count = 0;
  std::uint64_t lost_manifest_entry_count = 0;

  std::uint64_t unwritten_manifest_entry_count = 0;
  // Since the completion of the oldest file that waits; 0 if none does.
  std::uint64_t unexported_age_seconds = 0;
  std::uint64_t undelivered_age_seconds = 0;

  bool accepts_chunks = false;
  bool is_rebuilding = false;  // Uploads may still be missing from the index.
  std::string export_failure;  // The last error; empty once nothing waits for a retry.
  std::string webhook_failure;
  std::string eviction_warning;   // Why the target does not allow eviction; empty if it does.
  std::string location_warning;   // Set if a verification has left the location unconfirmed.
  std::string ownership_warning;  // Set if the archive belongs to another cluster.
};

// Everything that it refers to must outlive the exporter, and must not be processed afterwards.
struct Environment {
  storage::Store& store;
  catalog::Coordinator& coordinator;
  Executor& executor;  // For hashing.
  RandomSource& random;
  Target* target = nullptr;  // Either may be null.
  EventSender* event_sender = nullptr;
  // How long each replica leaves work to the one before it.
  Duration export_delay{};
  // No other replica can tell this server that its disk is old, so it asks the archive at start-up.
  bool is_single_server = false;
};

}  // namespace haul::exporter
