// The state in memory of a version that is being written or changed.
#pragma once

#include <absl/container/inlined_vector.h>

#include "server/storage/admission.h"
#include "server/storage/copy_store.h"
#include "server/storage/data_log.h"

namespace haul::storage {

struct ActiveUpload;

struct Append {
  std::uint64_t offset = 0;
  SharedBytes data;
  std::unique_ptr<Sha256State> base_state;
  std::optional<PrefixDigest> end_digest;  // Set for CopyWriter::append_range().
  Attempt attempt;                         // The writer's, or the owner of a range.
  Provenance provenance = Provenance::kConfirmed;
};

// What a CopyWriter refers to. It lasts until its last chunk is released.
struct Writer {
  enum class Phase : std::uint8_t { kOpening, kOpen, kEnded };

  WriterEventSink sink;
  ActiveUpload* upload = nullptr;  // Null in kEnded.
  UploadState state;               // Until it is open.
  Attempt attempt = state.latest_attempt;
  WriterPurpose purpose = WriterPurpose::kUpload;
  bool is_staging = false;
  Phase phase = Phase::kOpening;
  // The calls made in kOpening, which take effect when it ends.
  std::vector<Append> early_appends;
  bool is_flush_requested = false;
  bool is_close_requested = false;
  // The last base state, advanced over skipped bytes, until a byte of this writer is accepted.
  std::unique_ptr<Sha256State> base_state;
  std::uint64_t accepted_end = 0;  // The offset after its last accepted byte.
};

struct PendingChunk {
  std::shared_ptr<Writer> writer;  // Null once the bytes are reported as released.
  SharedBytes data;
  std::unique_ptr<Sha256State> base_state;  // If set, the prefix that `data` must extend.
  PrefixDigest end_digest = 0;              // If known, the prefix that it must produce.
  Attempt attempt;                          // As in Append.
  bool is_range = false;                    // From CopyWriter::append_range().
  Provenance provenance = Provenance::kConfirmed;
  const Writer* source = writer.get();  // Only for comparison.
  bool is_staged = writer && writer->is_staging;
};

struct ActiveUpload {
  struct Operation {
    // Receives the error if the record cannot be read.
    std::function<void(Expected<ActiveUpload*>)> run;
    std::uint64_t required_size = 0;  // Received bytes below this are recorded first.
    bool needs_check = false;         // The unchecked bytes are read back first.
  };

  std::uint64_t serial_number = 0;    // Orders uploads reproducibly.
  StoredRecord stored;                // Perhaps not yet durable.
  bool is_dirty = false;              // `stored` awaits UploadTable::write_dirty_records().
  std::uint64_t stored_sequence = 0;  // The journal record with `stored`; 0 once it is reported.
  std::vector<UploadRecord> unreported_records;  // In earlier journal records.
  std::uint32_t undurable_count = 0;             // The reports that wait for the index.
  // A load, a batch, a check or a repair is waiting for the disk, and nothing else may start.
  bool is_busy = true;
  bool is_queued = false;  // By UploadTable::wake_upload().
  absl::InlinedVector<Operation, 3> operations;
  absl::InlinedVector<std::shared_ptr<Writer>, 1> writers;  // Those in Phase::kOpen.
  // The writers that have not ended, and the running calls of check_copy() and seal_copy().
  std::uint32_t user_count = 0;

  // intact size <= received_size - pending_size, and the difference is in a batch.
  std::uint64_t received_size = 0;
  std::vector<PendingChunk> pending_chunks;
  std::uint64_t pending_size = 0;
  std::uint64_t flush_size = 0;  // Pending bytes below this do not wait.
  TimePoint first_pending_time = kNever;
  TimePoint due_time = kNever;  // When its next batch should start; kNever if not scheduled.
  Lane lane = Lane::kBulk;      // Of that batch.
  bool has_urgent_writer = false;

  std::optional<UploadState> writer_state;  // For the next merge into the record.
  std::uint64_t expected_size = 0;
  std::uint64_t queued_seal_size = UINT64_MAX;  // Of a Seal among `operations`.
  SpaceClaim claim;
  TimePoint activity_time;  // Of the last opening or append; kNever until the time is known.
  bool has_yielded_reservation = false;

  // This much was stored before the upload became active, and has not been read back since.
  std::uint64_t unchecked_size = 0;
  // For the later bytes: the size that each of their segments must have, by its number.
  SegmentSizes unchecked_segments;
  // A damaged copy's repair continues once received_size reaches this.
  std::uint64_t repair_size = 0;

  [[nodiscard]] const upload::VersionKey& get_key() const { return stored.record.key; }
  [[nodiscard]] const Copy& get_copy() const { return stored.record.copy; }
  [[nodiscard]] std::uint64_t get_pending_offset() const { return received_size - pending_size; }
  [[nodiscard]] bool needs_check() const {
    return unchecked_size > 0 || !unchecked_segments.empty();
  }
  // UINT64_MAX without a Seal.
  [[nodiscard]] std::uint64_t get_seal_size() const {
    return stored.record.state.seal ? stored.record.state.seal->size : queued_seal_size;
  }
  // Somebody waits for the pending bytes.
  [[nodiscard]] bool is_urgent() const {
    return !operations.empty() || flush_size > get_pending_offset() ||
           received_size == get_seal_size();
  }
};

}  // namespace haul::storage
