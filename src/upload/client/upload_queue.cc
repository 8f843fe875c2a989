#include "upload/client/upload_queue.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr Duration kDeadlineExtension = 5s;
// Commits of a new attempt restart the deadline, so repeated removals need their own limit.
constexpr std::uint32_t kMaxRemovalCount = 5;
constexpr std::uint64_t kMaxCheckRepetitionCount = 5;

}  // namespace

void Upload::rewind_check(std::uint64_t size) {
  if (size >= checked_size || rechecked_bytes >= kMaxCheckRepetitionCount * get_size()) return;
  rechecked_bytes += std::min(std::exchange(checked_size, size) - size, get_size());
}

UploadQueue::~UploadQueue() {
  for (const auto& [id, upload] : uploads_) upload.source->set_ready_handler(nullptr);
}

UploadId UploadQueue::add_upload(std::shared_ptr<Source> source, Priority priority) {
  const UploadId id = next_id_++;
  Upload& upload = uploads_.emplace(id, Upload{id, std::move(source)}).first->second;
  const SourceDescription& description = upload.source->get_description();
  upload.rank = {priority, static_cast<std::uint8_t>(description.rank), id};
  upload.committed_offset = upload.received_offset = description.known_committed_offset;
  upload.source->set_ready_handler([this, id] {
    changed_ids_.push_back(id);
    change_handler_();
  });
  changed_ids_.push_back(id);
  return id;
}

void UploadQueue::set_priority(UploadId id, Priority priority) {
  Upload* upload = find_upload(id);
  if (upload == nullptr) return;
  erase_pending(*upload);
  upload->rank.priority = priority;
  update_pending(*upload);
}

void UploadQueue::cancel_upload(UploadId id) {
  if (Upload* upload = find_upload(id)) remove_upload(*upload);
  events_.remove_if([id](const UploadEvent& event) { return event.id == id; });
}

void UploadQueue::poll_sources() {
  for (const UploadId id : std::exchange(changed_ids_, {})) {
    Upload* upload = find_upload(id);
    if (upload == nullptr) continue;
    if (const Expected<> result = poll_source(*upload); !result) {
      fail_upload(*upload, {}, result.error());
    }
  }
}

Expected<> UploadQueue::poll_source(Upload& upload) {
  Source& source = *upload.source;
  HAUL_TRY(validate_upload_name(source.get_description().name));
  if (!upload.seal) {
    const Expected<std::optional<Seal>> seal = source.poll_seal();
    HAUL_TRY(seal);
    upload.seal = *seal;
  }
  upload.available_size = source.get_available_size();
  if (source.get_description().supplies_ordinal) upload.ordinal = source.get_ordinal();
  update_pending(upload);
  return {};
}

void UploadQueue::update_pending(Upload& upload) {
  ++change_count_;
  const bool is_growing = upload.is_pending() && upload.is_growing();
  upload.is_deferred &= is_growing;
  if (!upload.is_pending()) return erase_pending(upload);
  pending_.try_emplace(upload.rank, &upload);
  if (is_growing) {
    growing_.try_emplace(upload.rank, &upload);
  } else {
    growing_.erase(upload.rank);
  }
}

void UploadQueue::erase_pending(const Upload& upload) {
  pending_.erase(upload.rank);
  growing_.erase(upload.rank);
}

UploadId UploadQueue::find_first_admitted_id() const {
  const auto first =
      std::ranges::find_if(pending_, [](const auto& entry) { return !entry.second->is_deferred; });
  return first == pending_.end() ? 0 : first->second->id;
}

Upload* UploadQueue::find_upload(UploadId id) {
  const auto upload = uploads_.find(id);
  return upload == uploads_.end() ? nullptr : &upload->second;
}

void UploadQueue::summarize(ClientStatus& status) const {
  status.queued_upload_count = uploads_.size();
  for (const auto& [id, upload] : uploads_) {
    const std::uint64_t size = upload.get_size();
    status.queued_bytes += size;
    status.sent_bytes += std::min(size, std::max(upload.sent_offset, upload.committed_offset));
    status.committed_bytes += std::min(size, upload.committed_offset);
  }
}

void UploadQueue::record_opening(TimePoint now, Upload& upload, const SocketAddress& server,
                                 const Opened& opened) {
  upload.generation = opened.generation;
  if (upload.source->get_description().opens_at_once) {
    upload.confirmed_offset = opened.committed_offset;
    update_pending(upload);
  }
  raise_committed_offset(now, upload, opened.committed_offset);
  queue_event(EventKind::kOpened, upload, server);
}

void UploadQueue::record_commit(TimePoint now, Upload& upload, const SocketAddress& server,
                                std::uint64_t offset) {
  const bool is_confirmation =
      upload.source->get_description().opens_at_once && offset > upload.confirmed_offset;
  if (is_confirmation) {
    upload.confirmed_offset = offset;
    if (!upload.is_pending()) update_pending(upload);
  }
  // A server that takes committed bytes again is making progress too.
  if (offset > upload.recommitted_offset || is_confirmation) {
    upload.recommitted_offset = offset;
    restart_deadline(now, upload);
  }
  if (raise_committed_offset(now, upload, offset) || is_confirmation)
    queue_event(EventKind::kCommitted, upload, server);
}

// Other repeated read-backs are no progress, so a server that never completes cannot defer the
// deadline.
void UploadQueue::record_check(TimePoint now, Upload& upload, std::uint64_t checked_size) {
  if (checked_size <= upload.checked_size) return;
  upload.checked_size = checked_size;
  restart_deadline(now, upload);
}

// Bytes that are staged again are no progress, so servers that never commit cannot defer the
// deadline.
void UploadQueue::record_staging(TimePoint now, Upload& upload, std::uint64_t staged_offset) {
  if (staged_offset <= std::max(upload.staged_offset, upload.committed_offset)) return;
  upload.staged_offset = staged_offset;
  restart_deadline(now, upload);
}

void UploadQueue::record_removal(Upload& upload, const SocketAddress& server, const Error& error,
                                 bool is_only_fenced) {
  if (upload.source->get_description().supplies_ordinal) return fail_upload(upload, server, error);
  if (!is_only_fenced && ++upload.removal_count > kMaxRemovalCount) {
    return fail_upload(
        upload, server,
        {ErrorCause::kUnavailable,
         fmt::format("the upload was removed {} times: {}", upload.removal_count, error.message)});
  }
  upload.ordinal = {};
  upload.committed_offset = upload.recommitted_offset = upload.received_offset = 0;
  upload.sent_offset = upload.checked_size = upload.confirmed_offset = upload.staged_offset = 0;
  update_pending(upload);
}

void UploadQueue::complete_upload(TimePoint now, Upload& upload, const SocketAddress& server) {
  upload.committed_offset = upload.get_size();
  restart_deadline(now, upload);
  queue_event(EventKind::kCompleted, upload, server);
  remove_upload(upload);
}

void UploadQueue::fail_upload(Upload& upload, const SocketAddress& server, Error error) {
  queue_event(EventKind::kFailed, upload, server, std::move(error));
  remove_upload(upload);
}

void UploadQueue::fail_pending_uploads(const Error& error) {
  while (!pending_.empty()) fail_upload(*pending_.begin()->second, {}, error);
}

std::optional<UploadEvent> UploadQueue::take_event() {
  if (events_.empty()) return std::nullopt;
  UploadEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

void UploadQueue::check_deadline(TimePoint now, bool is_paused,
                                 const std::function<std::string()>& describe_cause) {
  if (!is_paused && now >= get_deadline()) {
    const Error error{ErrorCause::kTimeout,
                      fmt::format("nothing was committed for {} s: {}",
                                  to_seconds(progress_timeout_), describe_cause())};
    now >= queue_deadline_ ? fail_pending_uploads(error)
                           : fail_upload(uploads_.at(first_id_), {}, error);
  }
  if (is_paused || pending_.empty()) {
    queue_deadline_ = first_deadline_ = kNever;
  } else if (queue_deadline_ == kNever) {
    queue_deadline_ = now + progress_timeout_;
    is_deadline_extended_ = false;
  }
}

void UploadQueue::clear_overtaking(const Upload& upload) {
  if (upload.id == first_id_) first_deadline_ = kNever;
}

void UploadQueue::extend_deadline(TimePoint now) {
  record_outage();
  if (is_deadline_extended_ || get_deadline() > now + kDeadlineExtension) return;
  is_deadline_extended_ = true;
  queue_deadline_ = std::max(queue_deadline_, now + kDeadlineExtension);
}

bool UploadQueue::raise_committed_offset(TimePoint now, Upload& upload, std::uint64_t offset) {
  if (offset <= upload.committed_offset) return false;
  upload.committed_offset = upload.staged_offset = offset;
  restart_deadline(now, upload);
  if (!upload.is_pending()) update_pending(upload);
  return true;
}

void UploadQueue::restart_deadline(TimePoint now, Upload& upload) {
  upload.reopen_count = 0;
  queue_deadline_ = now + progress_timeout_;
  const Upload* overtaken = find_upload(first_id_);
  if (overtaken == nullptr || upload.rank <= overtaken->rank) first_deadline_ = kNever;
  if (first_deadline_ == kNever && !pending_.empty() && pending_.begin()->first < upload.rank) {
    first_id_ = pending_.begin()->second->id;
    first_deadline_ = queue_deadline_;
  }
  is_deadline_extended_ = false;
}

void UploadQueue::queue_event(EventKind kind, const Upload& upload, const SocketAddress& server,
                              Error error) {
  events_.push_back({.kind = kind,
                     .id = upload.id,
                     .description = upload.source->get_description(),
                     .ordinal = upload.ordinal,
                     .seal = upload.seal,
                     .committed_offset = upload.committed_offset,
                     .server = server,
                     .error = std::move(error),
                     .open_count = upload.open_count,
                     .generation = upload.generation,
                     .encoded_bytes = upload.encoded_bytes,
                     .confirmed_offset = upload.confirmed_offset});
}

void UploadQueue::remove_upload(Upload& upload) {
  ++change_count_;
  upload.source->set_ready_handler(nullptr);
  upload.source->release_buffers();
  erase_pending(upload);
  if (pending_.empty()) queue_deadline_ = kNever;
  const UploadId id = upload.id;
  if (id == first_id_) first_deadline_ = kNever;
  uploads_.erase(id);
}

}  // namespace haul::upload
