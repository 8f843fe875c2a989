// The writers of the active uploads: admits them, buffers their bytes and sends their events.
#pragma once

#include "server/storage/upload_table.h"

namespace haul::storage {

class WriterTable {
 public:
  WriterTable(const StoreParts& parts, UploadTable& uploads) : parts_(parts), uploads_(uploads) {}
  WriterTable(const WriterTable&) = delete;
  WriterTable& operator=(const WriterTable&) = delete;
  ~WriterTable();

  // See CopyStore::open_writer().
  std::unique_ptr<CopyWriter> open_writer(upload::VersionKey key, UploadState state,
                                          WriterEventSink sink, WriterPurpose purpose);
  // Does nothing if the writer has ended.
  void fail_writer(const std::shared_ptr<Writer>& writer, const Error& error);
  // Precondition: none of the upload's bytes are in a batch.
  void discard_pending_data(ActiveUpload& upload);
  // Also calls discard_pending_data().
  void fail_writers(ActiveUpload& upload, const Error& error);

  // Reports that buffered bytes have left memory. Does nothing if `writer` is null.
  void release_bytes(const std::shared_ptr<Writer>& writer, std::uint64_t byte_count,
                     const Sha256State* end_state = nullptr);
  // Discards the pending bytes below `offset`, and skips those that arrive later.
  void skip_to_offset(ActiveUpload& upload, std::uint64_t offset);
  // Brings the upload's claim on the disk up to date.
  void update_claim(ActiveUpload& upload);

  // Sends the BytesReleased events, and ends idle reservations.
  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;
  [[nodiscard]] std::size_t get_writer_count() const { return writer_count_; }

 private:
  class Handle;

  [[nodiscard]] Expected<> check_store(const upload::VersionKey& key, const Writer& writer) const;
  void admit_writer(const std::shared_ptr<Writer>& writer, bool is_space_measured);
  void start_writer(const std::shared_ptr<Writer>& writer);
  void refuse_writer(const std::shared_ptr<Writer>& writer, const Error& error);
  void end_writer(const std::shared_ptr<Writer>& writer);
  void append_data(const std::shared_ptr<Writer>& writer, Append append);
  // Returns how many bytes became pending.
  std::uint64_t accept_data(const std::shared_ptr<Writer>& writer, Append append);
  void flush_data(Writer& writer);
  void queue_release(const std::shared_ptr<Writer>& writer, std::uint64_t byte_count);
  void yield_reservations(Duration min_idle_time);

  StoreParts parts_;
  UploadTable& uploads_;
  std::size_t writer_count_ = 0;
  std::vector<std::pair<std::shared_ptr<Writer>, BytesReleased>> releases_;
  TimePoint expiry_time_ = kNever;
  TimePoint next_yield_time_;
};

}  // namespace haul::storage
