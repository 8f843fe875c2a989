// The state in memory of an upload that is being written or changed.
#pragma once

#include <absl/container/inlined_vector.h>

#include <list>

#include "server/storage/schema.h"

namespace haul::storage {

struct ActiveUpload;

// One opening of an upload. It outlives its end until its last chunk is released.
struct Writer {
  WriterId id = 0;
  IngestReplySink sink;
  std::uint64_t replica_generation = 0;      // 0 on a single server.
  ActiveUpload* upload = nullptr;            // Set while the writer is open.
  bool is_closed = false;                    // By its session, before it was open.
  std::vector<AppendRequest> early_appends;  // Received before the writer was open.
};

struct PendingChunk {
  std::shared_ptr<Writer> writer;
  SharedBytes data;
};

// At most one operation or batch works on an upload at a time, so each sees the durable record.
struct ActiveUpload {
  struct Operation {
    std::uint64_t required_size = 0;  // Received bytes below this are committed first.
    // Receives the error if the record cannot be read. Otherwise it owns the upload until it calls
    // UploadTable::finish_operation() or commit_record().
    std::function<void(Expected<ActiveUpload*>)> run;
  };

  std::string key;
  std::uint64_t serial_number = 0;  // Orders uploads reproducibly.
  StoredRecord stored;              // Durable.
  bool is_loaded = false;
  bool is_busy = false;
  std::list<Operation> operations;

  absl::InlinedVector<std::shared_ptr<Writer>, 1> writers;
  // The generation of the writers. The one after a tombstone is not stored until it has data.
  std::uint64_t write_generation = 0;
  bool is_replica = false;
  std::uint64_t received_size = 0;
  std::vector<PendingChunk> pending_chunks;  // Received, and not yet in a batch.
  std::uint64_t pending_size = 0;
  TimePoint first_pending_time;
  TimePoint last_activity_time;
  TimePoint due_time = kNever;  // When its next batch should start; kNever if not scheduled.
  std::uint64_t reserved_bytes = 0;
  // This much was stored before the upload became active, and has not been read back since.
  std::uint64_t unchecked_size = 0;

  [[nodiscard]] const UploadIdentity& get_identity() const { return stored.record.identity; }
};

}  // namespace haul::storage
