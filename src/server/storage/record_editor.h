// The changes of records that callers request. It is the only place that frees a copy.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "server/storage/writer_table.h"

namespace haul::storage {

// RecordStore and CopyStore describe the functions.
class RecordEditor {
 public:
  RecordEditor(const StoreParts& parts, UploadTable& uploads, WriterTable& writers)
      : parts_(parts), uploads_(uploads), writers_(writers) {}

  // With `is_missed`, it is RecordStore::merge_missed_state().
  void merge_state(upload::VersionKey key, UploadState state, bool is_missed,
                   Callback<UploadRecord> callback);
  void merge_age(upload::VersionKey key, const AgeMarker& marker, Duration age,
                 Callback<UploadRecord> callback);
  void erase_record(upload::VersionKey key, Callback<> callback);
  void drop_record(UploadRecord record, Callback<> callback);
  void mark_processed(UploadRecord record, Callback<> callback);
  void mark_unprocessed(upload::VersionKey key, Callback<> callback);

  void begin_eviction(const upload::VersionKey& key);
  void cancel_eviction(const upload::VersionKey& key);
  void adopt_copy(upload::VersionKey key, UploadState state, const Attempt& attempt,
                  Callback<UploadRecord> callback);
  void seal_copy(upload::VersionKey key, UploadState state, Callback<UploadRecord> callback);
  void check_copy(upload::VersionKey key, Callback<UploadRecord> callback);
  void drop_copy(UploadRecord record, DropReason reason, Callback<UploadRecord> callback);
  void add_drop_observer(std::function<void(const UploadRecord&, DropReason)> observer);

 private:
  // Runs `edit(upload)`, which may fail, as an operation, and reports the record when it is
  // durable.
  template <typename Edit>
  ActiveUpload& enqueue_edit(upload::VersionKey&& key, bool commits_first, Edit edit,
                             Callback<UploadRecord> callback);
  // Runs `edit(upload)`, which may fail, after the copy is checked, and reports the result when the
  // record is durable. No eviction that began before that report is valid.
  template <typename Edit>
  void enqueue_checked_edit(upload::VersionKey&& key, bool commits_first, Edit edit,
                            Callback<UploadRecord> callback);
  // Returns false if a full disk must refuse the merge.
  bool claim_reserve(const UploadRecord& record, const UploadState& state, bool is_missed);
  Expected<> try_merge(ActiveUpload& upload, const UploadState& state, bool is_missed);
  void apply_merge(ActiveUpload& upload, const UploadState& state);
  // Writes `stored` without its copy, and fails the writers.
  void free_copy(ActiveUpload& upload, StoredRecord stored, DropReason reason);
  void set_processed(ActiveUpload& upload, bool is_processed);

  StoreParts parts_;
  UploadTable& uploads_;
  WriterTable& writers_;
  // Estimated journal bytes of the merges that claim_reserve() accepted: those that are not yet
  // durable, and the missed states that went to a journal other than the reserve.
  std::uint64_t undurable_merge_bytes_ = 0;
  std::uint64_t unreserved_merge_bytes_ = 0;
  absl::flat_hash_set<upload::VersionKey, VersionKeyHash> evictable_keys_;
  std::vector<std::function<void(const UploadRecord&, DropReason)>> drop_observers_;
};

}  // namespace haul::storage
