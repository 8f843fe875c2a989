// This server's copies of the uploads that are being written, read or repaired.
#pragma once

#include <functional>
#include <map>

#include "server/cluster/context.h"

namespace haul::cluster {

// The longest prefix that `record`'s disk should hold.
std::uint64_t get_expected_size(const storage::UploadRecord& record);
// Where a new writer would continue.
std::uint64_t get_append_offset(const storage::UploadRecord& record);
// Of a prefix: the bytes that the export target holds and the local copy lacks.
std::uint64_t get_export_only_size(const storage::UploadRecord& record);
// True if `later` shows that some replica has synced bytes since `earlier`.
bool expects_more(const storage::UploadState& later, const storage::UploadState& earlier);
// True if bytes are missing, or all are stored and not yet verified.
bool needs_repair(const storage::UploadRecord& record);

struct Subscriber {
  ServerId server = 0;
  OperationId operation_id = 0;
  SendPosition position;
  TimePoint expiry_time;
};

struct LocalCopy {
  storage::UploadRecord record;
  std::uint64_t write_generation = 0;  // The record's open generation, or a later unsynced one.
  std::uint64_t accepted_size = 0;     // Of write_generation; includes unsynced bytes.
  std::uint64_t unreleased_bytes = 0;
  std::optional<Error> refusal;
  bool is_unrepairable = false;
  std::vector<Subscriber> subscribers;
};

// A cache of the store's records, with one store writer per upload. An unused entry expires.
class LocalCopies {
 public:
  using CopyHandler = std::function<void(LocalCopy&)>;

  // `change_handler` is called when the status of a copy in use changes.
  LocalCopies(Context& context, CopyHandler change_handler);

  // Calls `handler`, at once if the copy is in use, and in call order; or `failure_handler` if the
  // index cannot be read.
  void use_copy(const storage::UploadIdentity& identity, CopyHandler handler,
                std::function<void()> failure_handler = nullptr);
  [[nodiscard]] LocalCopy* find_copy(const storage::UploadIdentity& identity);
  // Returns false unless some of `data` is new and will be written.
  bool append_data(LocalCopy& copy, std::uint64_t generation, std::uint64_t offset,
                   const SharedBytes& data);
  // Also commits the appended bytes.
  void merge_state(const storage::UploadIdentity& identity, const storage::UploadState& state,
                   storage::Callback<> callback);
  // Forgets the upload, for a server that is no longer one of its replicas.
  void erase_copy(const storage::UploadIdentity& identity, storage::Callback<> callback);
  // Says that `record`'s known_size is about to rise to `size` only because another replica has
  // synced that much. This disk never acknowledged those bytes, so reads need not wait for them.
  void note_unacknowledged_size(const storage::UploadRecord& record, std::uint64_t size);
  void forget_unacknowledged_sizes() { unacknowledged_sizes_.clear(); }

  // The store's observer.
  void handle_record(const storage::UploadRecord& record);
  void expire_copies();
  void set_unrepairable(LocalCopy& copy);

  [[nodiscard]] CopyStatus describe_copy(const storage::UploadRecord& record,
                                         bool is_unrepairable) const;
  [[nodiscard]] std::uint64_t get_buffered_bytes() const { return buffered_bytes_; }

 private:
  struct Entry {
    LocalCopy copy;
    bool is_loaded = false;
    std::vector<std::pair<CopyHandler, std::function<void()>>> waiting_handlers;
    std::optional<storage::WriterId> writer_id;
    TimePoint use_time;
    TimePoint next_open_time;
  };

  void finish_loading(const storage::UploadIdentity& identity,
                      const Expected<storage::UploadRecord>& record);
  void apply_record(Entry& entry, const storage::UploadRecord& record);
  storage::IngestReplySink make_writer_sink();
  void open_writer(Entry& entry);
  void close_writer(Entry& entry);
  void handle_writer_reply(const storage::IngestReply& reply);

  Context& context_;
  CopyHandler change_handler_;
  std::map<storage::UploadIdentity, Entry> entries_;
  std::map<storage::WriterId, Entry*> writers_;
  std::map<storage::UploadIdentity, std::uint64_t> unacknowledged_sizes_;
  storage::WriterId last_writer_id_ = 0;
  std::uint64_t buffered_bytes_ = 0;
};

}  // namespace haul::cluster
