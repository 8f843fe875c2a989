#include "server/storage/copy_reader.h"

namespace haul::storage {
namespace {

// A truck waits 61 s for progress. The rest of a longer copy is left to the scrub.
constexpr Duration kMaxCheckDuration = 20s;

bool can_read_export(const UploadRecord& record, std::uint64_t offset) {
  return record.state.export_record && offset < record.state.export_record->size;
}

}  // namespace

void CopyReader::read_data(const UploadIdentity& identity, std::uint64_t generation,
                           std::uint64_t offset, Callback<SharedBytes> callback) {
  parts_.records.find_record(identity, [this, generation, offset, callback = std::move(callback)](
                                           const Expected<StoredRecord>& stored) {
    if (!stored) return callback(make_unexpected(stored.error()));
    const UploadRecord& record = stored->record;
    if (!record.state.is_live() || record.state.generation != generation ||
        offset >= record.get_committed_offset()) {
      return callback(make_error(ErrorCause::kNotFound,
                                 "this server has no data at offset {} of generation {} of {}",
                                 offset, generation, describe_upload(record.identity)));
    }
    if (offset >= record.stored_size || (record.is_damaged && can_read_export(record, offset))) {
      return read_export(record, offset, callback);
    }
    read_stored_data(*stored, offset, callback);
  });
}

void CopyReader::read_stored_data(const StoredRecord& stored, std::uint64_t offset,
                                  Callback<SharedBytes> callback) {
  parts_.data_log.read(
      stored.copy_id, offset,
      [this, stored, offset, callback = std::move(callback)](Expected<SharedBytes> bytes) {
        if (!bytes && bytes.error().cause == ErrorCause::kFailed) {
          return handle_damage(stored, bytes.error(), offset, callback);
        }
        if (!bytes) report_read_error(stored.record.identity, offset);
        callback(std::move(bytes));
      });
}

void CopyReader::report_read_error(const UploadIdentity& identity, std::uint64_t offset) {
  ++parts_.counters.disk_error_count;
  if (read_error_handler_) read_error_handler_(identity, offset);
}

void CopyReader::read_export(const UploadRecord& record, std::uint64_t offset,
                             const Callback<SharedBytes>& callback) {
  const ExportRecord exported = record.state.export_record.value_or(ExportRecord());
  if (!export_reader_) {
    return callback(make_error(ErrorCause::kUnavailable,
                               "{} was exported as '{}', but no export target is configured",
                               describe_upload(record.identity), exported.key));
  }
  export_reader_(exported, offset, std::min<std::uint64_t>(kMaxReadSize, exported.size - offset),
                 [this, callback](Expected<SharedBytes> bytes) {
                   parts_.jobs.post_result(callback, std::move(bytes));
                 });
}

void CopyReader::handle_damage(const StoredRecord& stored, const Error& cause, std::uint64_t offset,
                               Callback<SharedBytes> callback) {
  // A copy that was dropped during the read fails in the same way, and is not damaged.
  const auto is_dropped = std::make_shared<bool>(false);
  uploads_.edit_record(
      stored.record.identity, false,
      [copy_id = stored.copy_id, is_dropped](const ActiveUpload&, StoredRecord& current) {
        *is_dropped = current.copy_id != copy_id;
        if (!*is_dropped) current.record.is_damaged = true;
      },
      [this, record = stored.record, cause, offset, is_dropped,
       callback = std::move(callback)](const Expected<UploadRecord>& current) {
        if (!current) return callback(make_unexpected(current.error()));
        if (!*is_dropped) ++parts_.counters.checksum_failure_count;
        if (*is_dropped || can_read_export(*current, offset)) {
          return read_data(record.identity, record.state.generation, offset, callback);
        }
        callback(make_error(ErrorCause::kFailed, "the stored copy of {} is damaged: {}",
                            describe_upload(record.identity), cause.message));
      });
}

void CopyReader::check_copy(ActiveUpload& upload, Callback<> callback) {
  check_range(upload, 0, parts_.jobs.get_time() + kMaxCheckDuration, std::move(callback));
}

void CopyReader::check_range(ActiveUpload& upload, std::uint64_t offset, TimePoint deadline,
                             Callback<> callback) {
  if (offset >= upload.unchecked_size || parts_.jobs.get_time() >= deadline) {
    upload.unchecked_size = 0;
    return callback({});
  }
  parts_.data_log.read(
      upload.stored.copy_id, offset,
      [=, this, &upload, callback = std::move(callback)](const Expected<SharedBytes>& bytes) {
        if (bytes) return check_range(upload, offset + bytes->size(), deadline, callback);
        if (bytes.error().cause == ErrorCause::kFailed) {
          ++parts_.counters.checksum_failure_count;
        } else {
          report_read_error(upload.get_identity(), offset);
        }
        callback(make_unexpected(bytes.error()));
      });
}

}  // namespace haul::storage
