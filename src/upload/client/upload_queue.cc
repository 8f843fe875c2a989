#include "upload/client/upload_queue.h"

#include <algorithm>

#include "upload/protocol/protocol.h"

namespace haul::upload {
namespace {

constexpr Duration kDeadlineExtension = 5s;
// Commits of a new generation restart the deadline, so repeated restarts need their own limit.
constexpr std::uint32_t kMaxRestartCount = 5;

}  // namespace

UploadQueue::~UploadQueue() {
  for (const auto& [id, upload] : uploads_) upload.source->set_ready_handler(nullptr);
}

UploadId UploadQueue::add_upload(std::shared_ptr<Source> source) {
  const UploadId id = next_id_++;
  Upload& upload = uploads_.emplace(id, Upload{id, std::move(source)}).first->second;
  upload.source->set_ready_handler(ready_handler_);
  queued_bytes_ += upload.get_size();
  if (const Expected<> result = validate_upload_name(upload.source->get_description().name);
      !result) {
    fail_upload(upload, {}, result.error());
  }
  return id;
}

void UploadQueue::cancel_upload(UploadId id) {
  if (Upload* upload = find_upload(id)) remove_upload(*upload);
  events_.remove_if([id](const UploadEvent& event) { return event.id == id; });
}

Upload* UploadQueue::find_upload(UploadId id) {
  const auto upload = uploads_.find(id);
  return upload == uploads_.end() ? nullptr : &upload->second;
}

Upload* UploadQueue::find_next_upload(UploadId id) {
  const auto upload = uploads_.upper_bound(id);
  return upload == uploads_.end() ? nullptr : &upload->second;
}

void UploadQueue::set_sent_offset(Upload& upload, std::uint64_t offset) {
  sent_bytes_ += offset - std::exchange(upload.sent_offset, offset);
}

void UploadQueue::summarize(ClientStatus& status) const {
  status.queued_upload_count = uploads_.size();
  status.queued_bytes = queued_bytes_;
  status.sent_bytes = sent_bytes_;
  status.committed_bytes = committed_bytes_;
}

void UploadQueue::record_opening(TimePoint now, Upload& upload, const SocketAddress& server,
                                 Commit known, Commit opened) {
  // Another connection may have reported a later commit while the reply was on its way. A reply
  // below `known` is reported as it is: that server lost data.
  const auto [generation, offset] =
      opened >= known ? std::max(opened, upload.get_commit()) : opened;
  if (set_committed_offset(upload, generation, offset)) restart_deadline(now, upload);
  queue_event(EventKind::kOpened, upload, server);
  if (upload.restart_count <= kMaxRestartCount) return;
  fail_upload(upload, server,
              {ErrorCause::kUnavailable,
               fmt::format("the server discarded the committed prefix {} times; generation={}",
                           upload.restart_count, generation)});
}

void UploadQueue::record_commit(TimePoint now, Upload& upload, const SocketAddress& server,
                                std::uint64_t generation, std::uint64_t committed_offset) {
  // Two connections may report on one upload, and either may be behind the other.
  if (Commit{generation, committed_offset} <= upload.get_commit()) return;
  if (set_committed_offset(upload, generation, committed_offset)) restart_deadline(now, upload);
  queue_event(EventKind::kCommitted, upload, server);
}

void UploadQueue::complete_upload(TimePoint now, Upload& upload, const SocketAddress& server,
                                  std::uint64_t generation) {
  set_committed_offset(upload, generation, upload.get_size());
  restart_deadline(now, upload);
  queue_event(EventKind::kCompleted, upload, server);
  remove_upload(upload);
}

void UploadQueue::fail_upload(Upload& upload, const SocketAddress& server, Error error) {
  queue_event(EventKind::kFailed, upload, server, std::move(error));
  remove_upload(upload);
}

void UploadQueue::fail_all_uploads(const Error& error) {
  while (!uploads_.empty()) fail_upload(uploads_.begin()->second, {}, error);
}

std::optional<UploadEvent> UploadQueue::take_event() {
  if (events_.empty()) return std::nullopt;
  UploadEvent event = std::move(events_.front());
  events_.pop_front();
  return event;
}

void UploadQueue::check_deadline(TimePoint now, bool is_paused,
                                 const std::function<std::string()>& describe_cause) {
  if (is_paused) queue_deadline_ = oldest_deadline_ = kNever;
  if (now >= get_deadline()) {
    const Error error{ErrorCause::kUnavailable,
                      fmt::format("nothing was committed for {} s: {}",
                                  to_seconds(progress_timeout_), describe_cause())};
    if (now >= queue_deadline_) return fail_all_uploads(error);
    fail_upload(uploads_.begin()->second, {}, error);
  }
  if (is_paused || uploads_.empty()) return;
  if (queue_deadline_ == kNever) {
    queue_deadline_ = now + progress_timeout_;
    is_deadline_extended_ = false;
  }
  if (oldest_deadline_ == kNever) oldest_deadline_ = now + progress_timeout_;
}

void UploadQueue::extend_deadline(TimePoint now) {
  if (is_deadline_extended_ || get_deadline() > now + kDeadlineExtension) return;
  is_deadline_extended_ = true;
  queue_deadline_ = std::max(queue_deadline_, now + kDeadlineExtension);
  oldest_deadline_ = std::max(oldest_deadline_, now + kDeadlineExtension);
}

TimePoint UploadQueue::get_deadline() const { return std::min(queue_deadline_, oldest_deadline_); }

bool UploadQueue::set_committed_offset(Upload& upload, std::uint64_t generation,
                                       std::uint64_t offset) {
  if (generation != upload.generation) {
    if (upload.highest_committed_offset > 0) ++upload.restart_count;
    upload.generation = generation;
    upload.highest_committed_offset = 0;
  }
  committed_bytes_ += offset - std::exchange(upload.committed_offset, offset);
  if (offset <= upload.highest_committed_offset) return false;
  upload.highest_committed_offset = offset;
  return true;
}

void UploadQueue::restart_deadline(TimePoint now, const Upload& upload) {
  last_progress_time_ = now;
  queue_deadline_ = now + progress_timeout_;
  if (upload.id == uploads_.begin()->first) oldest_deadline_ = queue_deadline_;
  is_deadline_extended_ = false;
}

void UploadQueue::queue_event(EventKind kind, const Upload& upload, const SocketAddress& server,
                              Error error) {
  events_.push_back({kind, upload.id, upload.source->get_description(), upload.generation,
                     upload.committed_offset, server, std::move(error), upload.open_count});
}

void UploadQueue::remove_upload(Upload& upload) {
  queued_bytes_ -= upload.get_size();
  sent_bytes_ -= upload.sent_offset;
  committed_bytes_ -= upload.committed_offset;
  upload.source->set_ready_handler(nullptr);
  upload.source->release_buffers();
  const UploadId id = upload.id;
  if (id == uploads_.begin()->first) oldest_deadline_ = kNever;
  uploads_.erase(id);
  if (uploads_.empty()) queue_deadline_ = kNever;
}

}  // namespace haul::upload
