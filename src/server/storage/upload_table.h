// The active uploads: queues the operations on each, and writes its record.
//
// An operation does not wait until the previous change is durable, so all changes of one turn share
// a journal record. Only reports wait.
#pragma once

#include "server/storage/store_parts.h"

namespace haul::storage {

struct VersionKeyHash {
  std::size_t operator()(const upload::VersionKey& key) const {
    return absl::HashOf(key.truck, key.name, key.upload_id);
  }
};

class UploadTable {
 public:
  explicit UploadTable(const StoreParts& parts) : parts_(parts) {}

  // Runs `operation` later, after the earlier ones and, with `commits_first`, the received bytes.
  ActiveUpload& enqueue_operation(upload::VersionKey key, bool commits_first,
                                  std::function<void(Expected<ActiveUpload*>)> operation);
  // Call it after any change that may give the upload work, or end its last use.
  void wake_upload(ActiveUpload& upload);
  // Clears is_busy.
  void resume_upload(ActiveUpload& upload);
  [[nodiscard]] bool has_woken_uploads() const { return !woken_uploads_.empty(); }
  // Precondition: has_woken_uploads().
  ActiveUpload& take_woken_upload();
  // Destroys `upload` if nothing uses it.
  void release_upload(ActiveUpload& upload);

  // Replaces the record, after comparing its copy with its Seal. A new save restarts its age.
  void write_record(ActiveUpload& upload, StoredRecord stored);
  // Call it before each Index::process(). A small file's bytes and Seal thus make one index entry.
  void write_dirty_records();
  // Calls `report` once the upload's record, as it is now, is durable. Reports keep their order.
  void call_when_durable(ActiveUpload& upload, std::function<void()> report);
  void report_record(ActiveUpload& upload, Callback<UploadRecord> callback);

  void add_observer(std::function<void(const UploadRecord&)> observer);
  [[nodiscard]] const ActiveUpload* find_upload(const upload::VersionKey& key) const;
  // In the order of their serial numbers.
  [[nodiscard]] std::vector<ActiveUpload*> list_uploads() const;
  [[nodiscard]] std::size_t get_upload_count() const { return uploads_.size(); }

 private:
  void notify_observers(ActiveUpload& upload);

  StoreParts parts_;
  std::vector<std::pair<ActiveUpload*, StoredRecord>> dirty_uploads_;  // With the index's value.
  // Each key refers to that in its value.
  absl::flat_hash_map<std::reference_wrapper<const upload::VersionKey>,
                      std::unique_ptr<ActiveUpload>, VersionKeyHash,
                      std::equal_to<upload::VersionKey>>
      uploads_;
  std::deque<ActiveUpload*> woken_uploads_;
  std::vector<std::function<void(const UploadRecord&)>> observers_;
  std::uint64_t last_serial_number_ = 0;
};

}  // namespace haul::storage
