#include "server/storage/upload_table.h"

#include <algorithm>

#include "base/prefetch.h"

namespace haul::storage {

ActiveUpload& UploadTable::enqueue_operation(
    upload::VersionKey key, bool commits_first,
    std::function<void(Expected<ActiveUpload*>)> operation) {
  auto entry = uploads_.find(key);
  if (entry == uploads_.end()) {
    auto created = std::make_unique<ActiveUpload>();
    ActiveUpload& upload = *created;
    upload.serial_number = ++last_serial_number_;
    upload.stored.record.key = key;
    entry = uploads_.emplace(upload.get_key(), std::move(created)).first;
    parts_.records.find_record(std::move(key), [this, &upload](Expected<StoredRecord> stored) {
      if (!stored) {
        const auto failed_entry = uploads_.extract(upload.get_key());
        for (const auto& failed : upload.operations) failed.run(make_unexpected(stored.error()));
        return;
      }
      upload.stored = std::move(*stored);
      upload.received_size = upload.unchecked_size = upload.get_copy().get_intact_size();
      resume_upload(upload);
    });
  }
  ActiveUpload& upload = *entry->second;
  // The received size is known only when the earlier writers have opened.
  upload.operations.push_back({std::move(operation), commits_first ? UINT64_MAX : 0});
  wake_upload(upload);
  return upload;
}

void UploadTable::wake_upload(ActiveUpload& upload) {
  if (!upload.is_busy && !std::exchange(upload.is_queued, true)) woken_uploads_.push_back(&upload);
}

void UploadTable::resume_upload(ActiveUpload& upload) {
  HAUL_CHECK(upload.is_busy);
  upload.is_busy = false;
  wake_upload(upload);
}

ActiveUpload& UploadTable::take_woken_upload() {
  ActiveUpload& upload = *woken_uploads_.front();
  woken_uploads_.pop_front();
  upload.is_queued = false;
  return upload;
}

void UploadTable::release_upload(ActiveUpload& upload) {
  if (upload.is_busy || upload.is_queued || upload.undurable_count > 0 || upload.pending_size > 0 ||
      upload.user_count > 0) {
    return;
  }
  HAUL_CHECK(upload.operations.empty() && upload.due_time == kNever);
  HAUL_CHECK(upload.claim.unsynced_bytes == 0 && upload.claim.reserved_bytes == 0);
  uploads_.erase(uploads_.find(upload.get_key()));
}

void UploadTable::write_record(ActiveUpload& upload, StoredRecord stored) {
  UploadRecord& record = stored.record;
  // An empty Seal verifies a dropped copy at once, which makes two transitions.
  const bool is_dropped = record.copy.is_absent();
  if (record.state.seal && !record.state.is_removed()) record.copy.apply_seal(*record.state.seal);
  if (stored == upload.stored) return;
  if (is_new_save(upload.stored.record.state, record.state)) {
    record.age_anchor_ns = parts_.records.get_uptime().count();
  }
  HAUL_CHECK(is_dropped || is_valid_transition(upload.get_copy(), record.copy));
  HAUL_CHECK(record.copy.is_absent() || !record.state.is_removed());
  HAUL_CHECK((stored.copy_id != 0) == (record.copy.get_stored_size() > 0));
  HAUL_CHECK(!record.copy.is_verified() ||
             (record.state.seal && record.state.seal->size == record.copy.get_stored_size()));
  const Copy& old_copy = upload.get_copy();
  parts_.counters.completion_count +=
      record.copy.is_verified() && !old_copy.is_verified() && !old_copy.is_damaged() ? 1 : 0;
  parts_.counters.hash_mismatch_count +=
      record.copy.is_mismatched() && !old_copy.is_mismatched() ? 1 : 0;
  parts_.index.begin_record();
  parts_.records.count_change(upload.stored, stored);
  if (upload.stored.copy_id != 0 && stored.copy_id != upload.stored.copy_id) {
    parts_.index.call_when_durable(
        [this, copy_id = upload.stored.copy_id] { parts_.data_log.reclaim_copy(copy_id); });
  }
  const std::uint64_t previous_sequence =
      std::exchange(upload.stored_sequence, parts_.index.get_pending_sequence());
  if (previous_sequence != upload.stored_sequence) {
    if (previous_sequence != 0) upload.unreported_records.push_back(upload.stored.record);
    ++upload.undurable_count;
    parts_.index.call_when_durable([this, &upload] { notify_observers(upload); });
  }
  if (!std::exchange(upload.is_dirty, true))
    dirty_uploads_.emplace_back(&upload, std::move(upload.stored));
  upload.stored = std::move(stored);
}

void UploadTable::write_dirty_records() {
  for (const auto& [upload, old_value] : dirty_uploads_) {
    upload->is_dirty = false;
    parts_.records.write_record(old_value, upload->stored);
  }
  dirty_uploads_.clear();
}

void UploadTable::notify_observers(ActiveUpload& upload) {
  prefetch_object(upload);
  std::vector<UploadRecord>& earlier = upload.unreported_records;
  for (const auto& observer : observers_)
    observer(earlier.empty() ? upload.stored.record : earlier.front());
  if (earlier.empty()) {
    upload.stored_sequence = 0;
  } else {
    earlier.erase(earlier.begin());
  }
  if (--upload.undurable_count == 0 && upload.writers.empty()) wake_upload(upload);
}

void UploadTable::call_when_durable(ActiveUpload& upload, std::function<void()> report) {
  if (upload.undurable_count == 0) return parts_.jobs.post(std::move(report));
  ++upload.undurable_count;
  parts_.index.call_when_durable(std::move(report));
  parts_.index.call_when_durable([this, &upload] {
    if (--upload.undurable_count == 0 && upload.writers.empty()) wake_upload(upload);
  });
}

void UploadTable::report_record(ActiveUpload& upload, Callback<UploadRecord> callback) {
  call_when_durable(upload,
                    [callback = std::move(callback), record = upload.stored.record]() mutable {
                      callback(std::move(record));
                    });
}

void UploadTable::add_observer(std::function<void(const UploadRecord&)> observer) {
  observers_.push_back(std::move(observer));
}

const ActiveUpload* UploadTable::find_upload(const upload::VersionKey& key) const {
  const auto entry = uploads_.find(key);
  return entry == uploads_.end() ? nullptr : entry->second.get();
}

std::vector<ActiveUpload*> UploadTable::list_uploads() const {
  std::vector<ActiveUpload*> uploads;
  uploads.reserve(uploads_.size());
  for (const auto& [key, upload] : uploads_) uploads.push_back(upload.get());
  std::ranges::sort(uploads, {}, &ActiveUpload::serial_number);
  return uploads;
}

}  // namespace haul::storage
