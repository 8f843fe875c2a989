#include "server/storage/copy_reader.h"

namespace haul::storage {
namespace {

// A truck waits 61 s for progress. The rest of a longer copy is left to the scrub.
constexpr Duration kMaxCheckDuration = 20s;

Error describe_read_error(const upload::VersionKey& key, const Error& error) {
  return {error.cause,
          fmt::format("the stored copy of {} {}: {}", describe_upload(key),
                      error.cause == ErrorCause::kDamaged ? "is damaged" : "cannot be read",
                      error.message)};
}

}  // namespace

void CopyReader::read_copy(upload::VersionKey key, std::uint64_t offset,
                           Callback<CopyRange> callback, std::size_t needed_size) {
  parts_.records.find_record(
      std::move(key), [this, offset, needed_size,
                       callback = std::move(callback)](Expected<StoredRecord> found) mutable {
        if (!found) return callback(make_unexpected(found.error()));
        if (offset >= found->record.copy.get_stored_size()) {
          return callback(make_error(ErrorCause::kNotFound,
                                     "this server has no data at offset {} of {}", offset,
                                     describe_upload(found->record.key)));
        }
        const std::uint64_t copy_id = found->copy_id;
        parts_.data_log.read(
            copy_id, offset,
            [this, offset, stored = std::move(*found),
             callback = std::move(callback)](Expected<CopyRange> bytes) {
              if (!bytes) return handle_read_error(stored, offset, bytes.error(), callback);
              const Copy& copy = stored.record.copy;
              if (copy.is_damaged() && copy.get_intact_size() - offset < bytes->data.size()) {
                repair_.request_check(stored.record.key);
              }
              callback(std::move(bytes));
            },
            needed_size);
      });
}

void CopyReader::handle_read_error(const StoredRecord& stored, std::uint64_t offset,
                                   const Error& error, Callback<CopyRange> callback) {
  auto operation = [this, copy_id = stored.copy_id, offset,
                    error = describe_read_error(stored.record.key, error),
                    callback = std::move(callback)](const Expected<ActiveUpload*>& found) {
    if (!found) return parts_.jobs.post_result(callback, make_unexpected(found.error()));
    ActiveUpload& upload = **found;
    // A copy that was dropped during the read fails in the same way, and is not damaged.
    if (upload.stored.copy_id != copy_id) {
      return uploads_.call_when_durable(
          upload, [=, this, key = upload.get_key()] { read_copy(key, offset, callback); });
    }
    parts_.errors.record_error(error);
    repair_.locate_damage(upload, offset);
    parts_.jobs.post_result(callback, make_unexpected(error));
  };
  uploads_.enqueue_operation(stored.record.key, false, std::move(operation));
}

void CopyReader::check_copy(ActiveUpload& upload) {
  if (!upload.needs_check()) return;
  upload.is_busy = true;
  if (!upload.unchecked_segments.empty()) {
    return parts_.data_log.check_segments(
        std::exchange(upload.unchecked_segments, {}), [this, &upload](bool is_intact) {
          if (!is_intact) upload.unchecked_size = upload.get_copy().get_intact_size();
          uploads_.resume_upload(upload);
        });
  }
  check_range(upload, 0, parts_.jobs.get_time() + kMaxCheckDuration);
}

void CopyReader::check_range(ActiveUpload& upload, std::uint64_t offset, TimePoint deadline) {
  parts_.data_log.read(
      upload.stored.copy_id, offset, [=, this, &upload](const Expected<CopyRange>& bytes) {
        if (bytes && offset + bytes->data.size() < upload.unchecked_size &&
            parts_.jobs.get_time() < deadline) {
          return check_range(upload, offset + bytes->data.size(), deadline);
        }
        upload.unchecked_size = 0;
        uploads_.resume_upload(upload);
        if (bytes) return;
        parts_.errors.record_error(describe_read_error(upload.get_key(), bytes.error()));
        repair_.locate_damage(upload, offset);
      });
}

}  // namespace haul::storage
