// The active uploads: orders the operations on each, buffers its received bytes, makes changes of
// its record durable, and tells its writers.
#pragma once

#include "server/storage/admission.h"
#include "server/storage/commit_scheduler.h"
#include "server/storage/data_log.h"

namespace haul::storage {

// The parts of a store, for those built on them.
struct StoreParts {
  const StoreConfig& config;
  JobQueue& jobs;
  Index& index;
  RecordTable& records;
  DataLog& data_log;
  Admission& admission;
  CommitScheduler& scheduler;
  StorageStatistics& counters;
};

class UploadTable {
 public:
  using Edit = std::function<void(const ActiveUpload& upload, StoredRecord& stored)>;

  explicit UploadTable(const StoreParts& parts) : parts_(parts) {}

  // Runs `operation` later, after the earlier ones and, with `commits_first`, the received bytes.
  void enqueue_operation(const UploadIdentity& identity, bool commits_first,
                         std::function<void(Expected<ActiveUpload*>)> operation);
  void finish_operation(ActiveUpload& upload);
  // Ends the current operation or batch by replacing the record. `on_durable` continues it instead,
  // if given. With a `cause`, the writers fail with it.
  void commit_record(ActiveUpload& upload, StoredRecord stored,
                     std::function<void()> on_durable = nullptr,
                     std::optional<Error> cause = std::nullopt);
  // As commit_record(): drops a copy that is not the upload's content. A single server also ends
  // the generation, unless the export target has the whole upload.
  void reject_copy(ActiveUpload& upload, StoredRecord stored, Error cause,
                   std::function<void()> on_durable = nullptr);
  // An operation that applies `edit` and returns the durable result.
  void edit_record(const UploadIdentity& identity, bool commits_first, Edit edit,
                   Callback<UploadRecord> callback);

  void add_writer(std::shared_ptr<Writer> writer);
  [[nodiscard]] std::shared_ptr<Writer> find_writer(WriterId id) const;
  void attach_writer(const std::shared_ptr<Writer>& writer, ActiveUpload& upload);
  // Sends `reply`, if any, as the writer's last one apart from ReleasedReply.
  void end_writer(const std::shared_ptr<Writer>& writer,
                  std::optional<decltype(IngestReply::body)> reply);
  void fail_writers(ActiveUpload& upload, const FailedReply& reply);
  void send_reply(const std::shared_ptr<Writer>& writer, decltype(IngestReply::body) reply);

  void append_data(const std::shared_ptr<Writer>& writer, AppendRequest request);
  // Reports that bytes taken from pending_chunks have left memory.
  void release_bytes(const std::shared_ptr<Writer>& writer, std::uint64_t byte_count);
  void discard_pending_data(ActiveUpload& upload);
  // Lowers the reservation to at most `byte_count`.
  void limit_reservation(ActiveUpload& upload, std::uint64_t byte_count);

  void add_observer(std::function<void(const UploadRecord&)> observer);
  void expire_reservations(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const { return expiry_time_; }
  [[nodiscard]] std::size_t get_upload_count() const { return uploads_.size(); }
  [[nodiscard]] std::size_t get_writer_count() const { return writers_.size(); }

 private:
  void load_record(ActiveUpload& upload);
  // Starts the next operation, schedules a batch, or forgets the upload, which may destroy it.
  void advance_upload(ActiveUpload& upload);
  void apply_record(ActiveUpload& upload, StoredRecord stored, const std::optional<Error>& cause);
  void report_progress(ActiveUpload& upload);

  StoreParts parts_;
  absl::flat_hash_map<std::string, std::unique_ptr<ActiveUpload>> uploads_;
  absl::flat_hash_map<WriterId, std::shared_ptr<Writer>> writers_;
  std::vector<std::function<void(const UploadRecord&)>> observers_;
  std::uint64_t last_serial_number_ = 0;
  TimePoint expiry_time_ = kNever;
};

}  // namespace haul::storage
