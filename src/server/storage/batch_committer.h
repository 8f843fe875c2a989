// Group commit: writes the due bytes of many uploads with one sync, then records them in the index.
// An offset is reported only after both syncs, and the index never refers to unsynced data.
#pragma once

#include "server/storage/writer_table.h"

namespace haul::storage {

class BatchCommitter {
 public:
  BatchCommitter(const StoreParts& parts, UploadTable& uploads, WriterTable& writers)
      : parts_(parts), uploads_(uploads), writers_(writers) {}

  void set_unix_seconds(std::int64_t unix_seconds) { unix_seconds_ = unix_seconds; }
  void limit_append_unix_seconds(std::int64_t min_seconds, std::int64_t max_seconds) {
    min_append_unix_seconds_ = min_seconds;
    max_append_unix_seconds_ = max_seconds;
  }
  // Precondition: no upload is woken, so the scheduler is up to date.
  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct BatchMember {
    ActiveUpload* upload = nullptr;
    // In the order of the bytes.
    absl::InlinedVector<std::pair<std::shared_ptr<Writer>, std::uint64_t>, 1> writer_byte_counts;
    Attempt owner;  // Of the copy with these bytes, unless it already has a higher one.
    Provenance provenance = Provenance::kConfirmed;  // The highest of the chunks.
    bool ends_with_range = false;
    bool is_staged = true;  // Every chunk is.
  };

  static BatchPiece take_piece(BatchMember& member);
  [[nodiscard]] TimePoint get_lane_deadline(Lane lane) const;
  void write_batch(Lane lane, const std::vector<ActiveUpload*>& batch);
  void handle_batch_written(const std::vector<BatchMember>& members, const BatchResult& result);
  void record_piece(const BatchMember& member, const BatchPiece& piece);
  void reject_divergent_writer(const BatchMember& member, std::uint64_t accepted_size);
  void fail_upload(ActiveUpload& upload, const Error& cause);

  StoreParts parts_;
  UploadTable& uploads_;
  WriterTable& writers_;
  std::int64_t unix_seconds_ = 0;
  std::int64_t min_append_unix_seconds_ = 0;
  std::int64_t max_append_unix_seconds_ = INT64_MAX;
};

}  // namespace haul::storage
