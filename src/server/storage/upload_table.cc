#include "server/storage/upload_table.h"

#include <algorithm>

namespace haul::storage {
namespace {

constexpr std::uint64_t kUnknownSize = UINT64_MAX;

}  // namespace

void UploadTable::enqueue_operation(const UploadIdentity& identity, bool commits_first,
                                    std::function<void(Expected<ActiveUpload*>)> operation) {
  std::string key = make_key(KeyKind::kRecord, identity);
  std::unique_ptr<ActiveUpload>& slot = uploads_[key];
  if (!slot) {
    slot = std::make_unique<ActiveUpload>(ActiveUpload{.key = std::move(key),
                                                       .serial_number = ++last_serial_number_,
                                                       .stored = {.record = {identity}}});
    load_record(*slot);
  }
  // A writer that is not open yet may hold appends, so the size is unknown until it opens.
  const bool is_size_known = slot->is_loaded && slot->operations.empty();
  const std::uint64_t required_size = is_size_known ? slot->received_size : kUnknownSize;
  slot->operations.push_back({commits_first ? required_size : 0, std::move(operation)});
  advance_upload(*slot);
}

void UploadTable::load_record(ActiveUpload& upload) {
  upload.is_busy = true;
  parts_.records.find_record(upload.get_identity(), [this, &upload](Expected<StoredRecord> stored) {
    if (stored) {
      upload.stored = std::move(*stored);
      upload.is_loaded = true;
      upload.received_size = upload.unchecked_size = upload.stored.record.stored_size;
    } else {
      for (const auto& operation : std::exchange(upload.operations, {})) {
        parts_.jobs.post_result(operation.run, make_unexpected(stored.error()));
      }
    }
    finish_operation(upload);
  });
}

void UploadTable::finish_operation(ActiveUpload& upload) {
  upload.is_busy = false;
  advance_upload(upload);
}

void UploadTable::advance_upload(ActiveUpload& upload) {
  if (!upload.is_busy && !upload.operations.empty()) {
    ActiveUpload::Operation& next = upload.operations.front();
    next.required_size = std::min(next.required_size, upload.received_size);
    if (upload.stored.record.stored_size >= next.required_size) {
      upload.is_busy = true;
      parts_.jobs.post_result(std::move(next.run), &upload);
      upload.operations.pop_front();
    }
  }
  parts_.scheduler.update_upload(upload, writers_.size());
  if (upload.is_busy || upload.pending_size > 0 || !upload.writers.empty()) return;
  // An interrupted upload keeps its reservation for a while, since its truck usually returns.
  if (upload.stored.record.stored_size == 0) limit_reservation(upload, 0);
  if (upload.reserved_bytes == 0) uploads_.erase(uploads_.find(upload.key));
}

void UploadTable::commit_record(ActiveUpload& upload, StoredRecord stored,
                                std::function<void()> on_durable, std::optional<Error> cause) {
  parts_.records.write_record(upload.stored, stored);
  parts_.index.commit([this, &upload, stored = std::move(stored),
                       on_durable = std::move(on_durable), cause = std::move(cause)]() mutable {
    apply_record(upload, std::move(stored), cause);
    if (on_durable) return on_durable();
    finish_operation(upload);
  });
}

void UploadTable::reject_copy(ActiveUpload& upload, StoredRecord stored, Error cause,
                              std::function<void()> on_durable) {
  stored.clear_copy();
  if (!upload.is_replica && !stored.record.is_fully_exported()) {
    stored.merge_state({.ended_generation = stored.record.state.generation});
  }
  commit_record(upload, std::move(stored), std::move(on_durable), std::move(cause));
}

void UploadTable::apply_record(ActiveUpload& upload, StoredRecord stored,
                               const std::optional<Error>& cause) {
  const StoredRecord old = std::exchange(upload.stored, std::move(stored));
  const UploadRecord& record = upload.stored.record;
  const bool is_copy_dropped = old.copy_id != 0 && old.copy_id != upload.stored.copy_id;
  const bool is_generation_over = record.state.generation > upload.write_generation ||
                                  record.state.ended_generation >= upload.write_generation;
  if (is_copy_dropped) parts_.data_log.reclaim_copy(old.copy_id);
  if (is_copy_dropped || cause || (upload.write_generation > 0 && is_generation_over)) {
    upload.unchecked_size = std::min(upload.unchecked_size, record.stored_size);
    discard_pending_data(upload);
    limit_reservation(upload, 0);
    const Error default_cause{
        ErrorCause::kUnavailable,
        fmt::format("generation {} of {} {}", upload.write_generation,
                    describe_upload(record.identity),
                    is_generation_over ? "has ended" : "lost its copy on this server")};
    fail_writers(upload, {cause.value_or(default_cause), true});
    upload.write_generation = 0;
  } else if (record.stored_size > old.record.stored_size ||
             (record.is_verified && !old.record.is_verified)) {
    report_progress(upload);
  }
  if (observers_.empty()) return;
  parts_.jobs.post([this, record] {
    for (const auto& observer : observers_) observer(record);
  });
}

void UploadTable::report_progress(ActiveUpload& upload) {
  const UploadRecord& record = upload.stored.record;
  for (const auto& writer : decltype(upload.writers)(upload.writers)) {
    send_reply(writer, CommittedReply{record.state.generation, record.stored_size});
    if (record.is_verified) end_writer(writer, CompletedReply{record.state.generation});
  }
}

void UploadTable::edit_record(const UploadIdentity& identity, bool commits_first, Edit edit,
                              Callback<UploadRecord> callback) {
  if (const auto& failure = parts_.index.get_failure()) {
    return parts_.jobs.post_result(std::move(callback), make_unexpected(*failure));
  }
  enqueue_operation(identity, commits_first,
                    [this, edit = std::move(edit),
                     callback = std::move(callback)](const Expected<ActiveUpload*>& found) {
                      if (!found) return callback(make_unexpected(found.error()));
                      ActiveUpload& upload = **found;
                      const auto finish = [this, &upload, callback] {
                        parts_.jobs.post_result(callback, upload.stored.record);
                        finish_operation(upload);
                      };
                      StoredRecord stored = upload.stored;
                      edit(upload, stored);
                      if (stored == upload.stored) return finish();
                      commit_record(upload, std::move(stored), finish);
                    });
}

void UploadTable::add_writer(std::shared_ptr<Writer> writer) {
  if (const auto previous = find_writer(writer->id)) end_writer(previous, std::nullopt);
  const WriterId id = writer->id;
  writers_[id] = std::move(writer);
}

std::shared_ptr<Writer> UploadTable::find_writer(WriterId id) const {
  const auto entry = writers_.find(id);
  return entry == writers_.end() ? nullptr : entry->second;
}

void UploadTable::attach_writer(const std::shared_ptr<Writer>& writer, ActiveUpload& upload) {
  writer->upload = &upload;
  upload.writers.push_back(writer);
  upload.last_activity_time = parts_.jobs.get_time();
  expiry_time_ =
      std::min(expiry_time_, upload.last_activity_time + parts_.config.reservation_timeout);
  for (AppendRequest& request : std::exchange(writer->early_appends, {})) {
    append_data(writer, std::move(request));
  }
}

void UploadTable::end_writer(const std::shared_ptr<Writer>& writer,
                             std::optional<decltype(IngestReply::body)> reply) {
  if (reply) send_reply(writer, std::move(*reply));
  for (const AppendRequest& request : std::exchange(writer->early_appends, {})) {
    send_reply(writer, ReleasedReply{request.data.size()});
  }
  if (find_writer(writer->id) == writer) writers_.erase(writer->id);
  ActiveUpload* upload = std::exchange(writer->upload, nullptr);
  if (upload == nullptr) return;
  upload->writers.erase(std::ranges::find(upload->writers, writer));
  advance_upload(*upload);
}

void UploadTable::fail_writers(ActiveUpload& upload, const FailedReply& reply) {
  HAUL_CHECK(upload.is_busy);
  for (const auto& writer : decltype(upload.writers)(upload.writers)) end_writer(writer, reply);
}

void UploadTable::send_reply(const std::shared_ptr<Writer>& writer,
                             decltype(IngestReply::body) reply) {
  parts_.jobs.post([writer, reply = std::move(reply)]() mutable {
    writer->sink({writer->id, std::move(reply)});
  });
}

void UploadTable::append_data(const std::shared_ptr<Writer>& writer, AppendRequest request) {
  if (writer->upload == nullptr) return writer->early_appends.push_back(std::move(request));
  ActiveUpload& upload = *writer->upload;
  const std::uint64_t size = request.data.size();
  const std::uint64_t held_size = request.offset > upload.received_size
                                      ? size
                                      : std::min(size, upload.received_size - request.offset);
  const std::uint64_t new_size =
      std::min(size - held_size, upload.get_identity().size - upload.received_size);
  if (new_size < size) send_reply(writer, ReleasedReply{size - new_size});
  if (new_size == 0) return;

  upload.last_activity_time = parts_.jobs.get_time();
  if (upload.pending_size == 0) upload.first_pending_time = upload.last_activity_time;
  request.data.view = request.data.view.subspan(held_size, new_size);
  upload.pending_chunks.push_back({writer, std::move(request.data)});
  upload.pending_size += new_size;
  upload.received_size += new_size;
  parts_.counters.buffered_bytes += new_size;
  parts_.scheduler.update_upload(upload, writers_.size());
}

void UploadTable::release_bytes(const std::shared_ptr<Writer>& writer, std::uint64_t byte_count) {
  parts_.counters.buffered_bytes -= byte_count;
  send_reply(writer, ReleasedReply{byte_count});
}

void UploadTable::discard_pending_data(ActiveUpload& upload) {
  for (const PendingChunk& chunk : std::exchange(upload.pending_chunks, {})) {
    release_bytes(chunk.writer, chunk.data.size());
  }
  upload.pending_size = 0;
  upload.received_size = upload.stored.record.stored_size;
}

void UploadTable::limit_reservation(ActiveUpload& upload, std::uint64_t byte_count) {
  if (upload.reserved_bytes <= byte_count) return;
  parts_.admission.release(upload.get_identity().truck, upload.reserved_bytes - byte_count);
  upload.reserved_bytes = byte_count;
}

void UploadTable::add_observer(std::function<void(const UploadRecord&)> observer) {
  observers_.push_back(std::move(observer));
}

void UploadTable::expire_reservations(TimePoint now) {
  if (now < expiry_time_) return;
  const Duration timeout = parts_.config.reservation_timeout;
  std::vector<ActiveUpload*> expired;
  for (const auto& [key, upload] : uploads_) {
    if (!upload->is_busy && now - upload->last_activity_time >= timeout) {
      expired.push_back(upload.get());
    }
  }
  std::ranges::sort(expired, {}, &ActiveUpload::serial_number);
  for (ActiveUpload* upload : expired) {
    limit_reservation(*upload, 0);
    advance_upload(*upload);
  }
  expiry_time_ = uploads_.empty() ? kNever : now + timeout / 4 + 1ms;
}

}  // namespace haul::storage
