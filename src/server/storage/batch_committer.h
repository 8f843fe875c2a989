// Group commit: writes the due bytes of many uploads with one sync, then records them in the index.
// An offset is reported only after both syncs, and the index never refers to unsynced data.
#pragma once

#include "server/storage/copy_reader.h"

namespace haul::storage {

class BatchCommitter {
 public:
  BatchCommitter(const StoreParts& parts, UploadTable& uploads, CopyReader& reader)
      : parts_(parts), uploads_(uploads), reader_(reader) {}

  void set_unix_seconds(std::int64_t unix_seconds) { unix_seconds_ = unix_seconds; }
  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  // Ends the owner's turn by recording a piece that is synced, and verifies a whole upload.
  void commit_piece(ActiveUpload& upload, const BatchPiece& piece);

 private:
  struct BatchMember {
    ActiveUpload* upload = nullptr;
    absl::InlinedVector<std::pair<std::shared_ptr<Writer>, std::uint64_t>, 1> writer_byte_counts;
  };

  static BatchPiece take_piece(BatchMember& member);
  void write_batch(const std::vector<ActiveUpload*>& batch);
  void handle_batch_written(const std::vector<BatchMember>& members, const BatchResult& result);
  void check_prefix(ActiveUpload& upload);
  void reject_content(ActiveUpload& upload, StoredRecord stored, const Sha256Digest& digest);
  void fail_upload(ActiveUpload& upload, const Error& cause);

  StoreParts parts_;
  UploadTable& uploads_;
  CopyReader& reader_;
  std::int64_t unix_seconds_ = 0;
};

}  // namespace haul::storage
