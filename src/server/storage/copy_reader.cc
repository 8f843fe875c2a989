#include "server/storage/copy_reader.h"

namespace haul::storage {
namespace {

// The truck may have timed out during a check this long, and would do so during each further one.
// The next check of that copy therefore skips the bytes that this one has read.
constexpr Duration kLongCheckDuration = 20s;
constexpr Duration kLongCheckLifetime = 1h;
// Well below the delay for which a truck leaves its server.
constexpr Duration kCheckReportInterval = 250ms;
// Damage lowers the resume offset, which ends a stream whose truck has discarded those bytes. A
// read error in a prefix therefore counts as damage only once it has lasted this long, unless the
// upload is closed and a replica can supply the bytes.
constexpr Duration kPrefixRetryTimeout = 15s;
constexpr Duration kReadRetryInterval = 250ms;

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
    parts_.jobs.post_result(callback, make_unexpected(error));
    if (error.cause != ErrorCause::kIo || offset >= upload.get_copy().get_intact_size()) {
      return repair_.locate_damage(upload, offset);
    }
    upload.is_busy = true;
    read_with_retries(upload, offset, compute_retry_deadline(upload),
                      [this, &upload, offset](const Expected<CopyRange>& bytes) {
                        uploads_.resume_upload(upload);
                        if (!bytes) repair_.locate_damage(upload, offset);
                      });
  };
  uploads_.enqueue_operation(stored.record.key, false, std::move(operation));
}

void CopyReader::check_copy(ActiveUpload& upload) {
  if (!upload.needs_check()) return;
  upload.is_busy = true;
  if (!upload.unchecked_segments.empty()) {
    return parts_.data_log.check_segments(
        std::exchange(upload.unchecked_segments, {}), [this, &upload](bool is_intact) {
          if (!is_intact) {
            upload.unchecked_size = upload.get_copy().get_intact_size();
            long_checks_.erase(upload.stored.copy_id);
          }
          uploads_.resume_upload(upload);
        });
  }
  const TimePoint now = parts_.jobs.get_time();
  const auto previous = long_checks_.extract(upload.stored.copy_id);
  check_range(upload, previous && now < previous.mapped().expiry_time ? previous.mapped().size : 0,
              now, now + kCheckReportInterval);
}

void CopyReader::check_range(ActiveUpload& upload, std::uint64_t offset, TimePoint start_time,
                             TimePoint report_time) {
  if (offset >= upload.unchecked_size) return finish_check(upload, start_time);
  if (check_observer_ && parts_.jobs.get_time() >= report_time) {
    report_time = parts_.jobs.get_time() + kCheckReportInterval;
    check_observer_(upload.get_key(), offset);
  }
  read_with_retries(
      upload, offset, compute_retry_deadline(upload),
      [=, this, &upload](const Expected<CopyRange>& bytes) {
        if (bytes) return check_range(upload, offset + bytes->data.size(), start_time, report_time);
        upload.unchecked_size = 0;
        uploads_.resume_upload(upload);
        parts_.errors.record_error(describe_read_error(upload.get_key(), bytes.error()));
        repair_.locate_damage(upload, offset);
      });
}

void CopyReader::finish_check(ActiveUpload& upload, TimePoint start_time) {
  upload.unchecked_size = 0;
  if (const TimePoint now = parts_.jobs.get_time(); now - start_time >= kLongCheckDuration) {
    std::erase_if(long_checks_, [&](const auto& entry) { return now >= entry.second.expiry_time; });
    // The bytes after the checked ones have just arrived, and needed no check.
    long_checks_[upload.stored.copy_id] = {upload.received_size, now + kLongCheckLifetime};
  }
  uploads_.resume_upload(upload);
}

void CopyReader::read_with_retries(const ActiveUpload& upload, std::uint64_t offset,
                                   TimePoint deadline, Callback<CopyRange> callback) {
  parts_.data_log.read(
      upload.stored.copy_id, offset,
      [this, &upload, offset, deadline, callback = std::move(callback)](Expected<CopyRange> bytes) {
        const TimePoint now = parts_.jobs.get_time();
        if (bytes || bytes.error().cause != ErrorCause::kIo || now >= deadline) {
          return callback(std::move(bytes));
        }
        retries_.emplace_back(now + kReadRetryInterval, [=, this, &upload] {
          read_with_retries(upload, offset, deadline, callback);
        });
      });
}

TimePoint CopyReader::compute_retry_deadline(const ActiveUpload& upload) const {
  const bool is_prefix = std::holds_alternative<PrefixCopy>(upload.get_copy().state);
  const bool should_wait = is_prefix && (parts_.config.is_single_server || !upload.writers.empty());
  return should_wait ? parts_.jobs.get_time() + kPrefixRetryTimeout : TimePoint{};
}

void CopyReader::process(TimePoint now) {
  for (; now >= get_next_deadline(); retries_.pop_front()) retries_.front().second();
}

TimePoint CopyReader::get_next_deadline() const {
  return retries_.empty() ? kNever : retries_.front().first;
}

}  // namespace haul::storage
