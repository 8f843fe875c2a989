#include "upload/client/sender.h"

#include <algorithm>

namespace haul::upload {
namespace {

// Opens run this far ahead of the payload: enough for a round trip, and no further, because each
// open reserves disk space on the server.
constexpr std::uint64_t kMaxUnsentOpenBytes = 16 * kMebibyte;
constexpr std::size_t kMaxUnsentOpenCount = 128;
constexpr std::size_t kPrefetchCount = 16;
constexpr std::uint64_t kPrefetchBytes = kMebibyte;
constexpr Duration kReopenDelayStep = 50ms;
constexpr Duration kMaxReopenDelay = 1s;

Handle get_handle(const UploadReply& reply) {
  return std::visit([](const auto& body) { return body.handle; }, reply);
}

}  // namespace

void Sender::update_openings(TimePoint now, bool may_open) {
  std::uint64_t unsent_bytes = 0;
  std::size_t unsent_count = 0;
  next_reopen_time_ = kNever;
  for (auto entry = openings_.begin(); entry != openings_.end();) {
    auto& [id, opening] = *entry;
    Upload* upload = queue_.find_upload(id);
    if (upload == nullptr) {
      entry = close_opening(entry);
      continue;
    }
    if (!opening.handle && now >= opening.reopen_time) send_open(now, *upload, opening);
    if (!opening.handle) next_reopen_time_ = std::min(next_reopen_time_, opening.reopen_time);
    unsent_bytes += opening.size - opening.send_offset;
    unsent_count += opening.send_offset < opening.size ? 1 : 0;
    ++entry;
  }
  while (may_open && openings_.size() < kMaxOpenUploadCount && unsent_bytes < kMaxUnsentOpenBytes &&
         unsent_count < kMaxUnsentOpenCount) {
    Upload* upload = queue_.find_next_upload(last_upload_id_);
    if (upload == nullptr) break;
    last_upload_id_ = upload->id;
    send_open(now, *upload, openings_[upload->id]);
    unsent_bytes += upload->get_size();
    ++unsent_count;
  }
}

void Sender::send_open(TimePoint now, Upload& upload, Opening& opening) {
  if (upload_ids_.empty()) session_.get_stall_detector().restart(now);
  const SourceDescription& description = upload.source->get_description();
  ++upload.open_count;
  opening.handle = ++last_handle_;
  opening.failed_handle.reset();
  opening.size = description.size;
  opening.send_offset = 0;
  opening.is_opened = false;
  // Once a server may hold a prefix, sending from 0 would probably only repeat it.
  const bool is_new = upload.sent_offset == 0 && upload.committed_offset == 0;
  opening.send_limit = is_new ? std::min(description.size, kMaxSpeculativeSize) : 0;
  opening.known_commit = upload.get_commit();
  upload_ids_.emplace(last_handle_, upload.id);
  session_.queue_message(Open{last_handle_, description.name, description.size, description.sha256,
                              upload.generation, upload.committed_offset});
}

Sender::Openings::iterator Sender::close_opening(Openings::iterator opening) {
  if (const std::optional<Handle> handle = opening->second.handle) {
    session_.queue_message(Close{*handle});
    upload_ids_.erase(*handle);
  } else if (const std::optional<Handle> failed_handle = opening->second.failed_handle) {
    session_.queue_message(Close{*failed_handle});
  }
  return openings_.erase(opening);
}

void Sender::close_all_openings() {
  while (!openings_.empty()) close_opening(openings_.begin());
  last_upload_id_ = 0;
  next_reopen_time_ = kNever;
}

std::uint64_t Sender::send_payload(TimePoint now) {
  std::uint64_t sent_bytes = 0;
  for (auto entry = openings_.begin(); entry != openings_.end(); ++entry) {
    auto& [id, opening] = *entry;
    if (!opening.handle || opening.send_offset == opening.size) continue;
    Upload* upload = queue_.find_upload(id);
    if (upload == nullptr || send_upload(now, *upload, opening, sent_bytes)) continue;
    prefetch_uploads(entry);
    break;
  }
  return sent_bytes;
}

bool Sender::send_upload(TimePoint now, Upload& upload, Opening& opening,
                         std::uint64_t& sent_bytes) {
  while (opening.send_offset < opening.send_limit) {
    const std::size_t capacity = session_.get_payload_capacity();
    if (capacity == 0) return false;
    const Expected<Bytes> block = upload.source->read(opening.send_offset);
    if (!block) {
      queue_.fail_upload(upload, {}, block.error());
      return true;
    }
    if (block->empty()) return false;
    const std::size_t size =
        std::min({block->size(), capacity, opening.send_limit - opening.send_offset});
    session_.send_data(now, *opening.handle, opening.send_offset, block->first(size));
    opening.send_offset += size;
    delivery_tracker_.record_message(
        now, session_.get_stall_detector().get_rtt(),
        {session_.get_stream().get_written_offset(), upload.id, opening.send_offset});
    sent_bytes += size;
    queue_.set_sent_offset(upload, std::max(upload.sent_offset, opening.send_offset));
  }
  if (opening.send_offset < opening.size) return false;
  upload.source->release_buffers();
  return true;
}

void Sender::prefetch_uploads(Openings::const_iterator opening) {
  std::uint64_t preceding_bytes = 0;
  for (std::size_t count = 0;
       opening != openings_.end() && count < kPrefetchCount && preceding_bytes < kPrefetchBytes;
       ++opening, ++count) {
    const Opening& state = opening->second;
    const Upload* upload = queue_.find_upload(opening->first);
    if (upload != nullptr && state.send_offset < state.send_limit) {
      upload->source->prefetch(state.send_offset);
    }
    preceding_bytes += state.size - state.send_offset;
  }
}

bool Sender::is_commit_expected() const {
  return std::ranges::any_of(openings_, [this](const auto& entry) {
    const Upload* upload = queue_.find_upload(entry.first);
    const Opening& opening = entry.second;
    return upload != nullptr && (!opening.is_opened || opening.send_offset == opening.size ||
                                 opening.send_offset > upload->committed_offset);
  });
}

std::uint64_t Sender::sum_send_offsets() const {
  std::uint64_t sum = 0;
  for (const auto& [id, opening] : openings_) {
    if (queue_.find_upload(id) != nullptr) sum += opening.send_offset;
  }
  return sum;
}

bool Sender::is_expected(const UploadReply& reply) const {
  const auto id = upload_ids_.find(get_handle(reply));
  return id != upload_ids_.end() && queue_.find_upload(id->second) != nullptr;
}

void Sender::handle_reply(TimePoint now, const UploadReply& reply) {
  Upload& upload = *queue_.find_upload(upload_ids_.at(get_handle(reply)));
  Opening& opening = openings_.at(upload.id);
  if (const auto* opened = std::get_if<Opened>(&reply)) {
    return handle_opened(now, upload, opening, *opened);
  }
  if (const auto* committed = std::get_if<Committed>(&reply)) {
    if (!check_offset(upload, committed->committed_offset, opening.size)) return;
    opening.reopen_count = 0;
    reopen_cause_.clear();
    // Another connection of this truck may have supplied bytes that this one has yet to send.
    opening.send_offset = std::max(opening.send_offset, committed->committed_offset);
    queue_.set_sent_offset(upload, std::max(upload.sent_offset, opening.send_offset));
    session_.get_stall_detector().handle_commit();
    return queue_.record_commit(now, upload, session_.get_server(), committed->generation,
                                committed->committed_offset);
  }
  upload_ids_.erase(*std::exchange(opening.handle, std::nullopt));
  if (const auto* failed = std::get_if<Failed>(&reply)) {
    return handle_failed(now, upload, opening, *failed);
  }
  session_.get_stall_detector().handle_commit();
  queue_.complete_upload(now, upload, session_.get_server(), std::get<Completed>(reply).generation);
}

void Sender::handle_opened(TimePoint now, Upload& upload, Opening& opening, const Opened& opened) {
  if (!check_offset(upload, opened.resume_offset, opening.size) ||
      !check_offset(upload, opened.committed_offset, opened.resume_offset)) {
    return;
  }
  opening.send_offset = std::max(opening.send_offset, opened.resume_offset);
  opening.send_limit = opening.size;
  opening.is_opened = has_opened_upload_ = true;
  session_.get_stall_detector().handle_commit();
  queue_.set_sent_offset(upload, opening.send_offset);
  queue_.record_opening(now, upload, session_.get_server(), opening.known_commit,
                        {opened.generation, opened.committed_offset});
}

void Sender::handle_failed(TimePoint now, Upload& upload, Opening& opening, const Failed& failed) {
  Error error = failed.refusal.to_error();
  error.message = fmt::format("server {}: {}", session_.get_server().to_string(), error.message);
  if (!failed.should_reopen) return queue_.fail_upload(upload, session_.get_server(), error);
  opening.is_opened = false;
  opening.failed_handle = failed.handle;
  reopen_cause_ = std::move(error.message);
  opening.reopen_time = now + std::min(opening.reopen_count++ * kReopenDelayStep, kMaxReopenDelay);
}

bool Sender::check_offset(const Upload& upload, std::uint64_t offset, std::uint64_t limit) {
  if (offset <= limit) return true;
  session_.fail({{ErrorCause::kFailed,
                  fmt::format("invalid reply for an upload of size={}: offset={} exceeds {}",
                              upload.get_size(), offset, limit)}});
  return false;
}

}  // namespace haul::upload
