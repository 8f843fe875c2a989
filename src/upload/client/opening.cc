#include "upload/client/opening.h"

#include <algorithm>

namespace haul::upload {
namespace {

// For kCheckBlockSize bytes. A server waits three times as long for a check that is queued behind
// the blocks of others.
constexpr Duration kSlowCheckInterval = 5s;
constexpr Duration kMaxTimeSlice = 5s;

// Otherwise a restored agent state can have sent other bytes under the same id.
bool is_content_addressed(const Upload& upload) {
  return upload.seal &&
         upload.source->get_description().upload_id == derive_upload_id(*upload.seal);
}

StagingSupport select_staging(const SourceDescription& description) {
  const bool needs_commits =
      description.is_single_pass || description.rank == Rank::kLive || description.opens_at_once;
  return needs_commits ? StagingSupport::kDeclined : StagingSupport::kAccepted;
}

}  // namespace

Opening::Opening(TimePoint now, Handle handle, const Upload& upload, OutgoingStream& ranges)
    : handle_(handle),
      upload_id_(upload.id),
      ranges_(ranges),
      activity_time_(now),
      priority_(upload.rank.priority),
      is_content_addressed_(is_content_addressed(upload)),
      may_have_prefix_(upload.received_offset > 0 ||
                       upload.open_count > (is_content_addressed_ ? 2 : 1) ||
                       upload.source->get_description().is_resumed),
      has_ordinal_(upload.ordinal.is_assigned()),
      has_seal_(upload.get_sendable_seal()) {}

void Opening::attach_connection(Connection& connection, const Upload& upload) {
  if (std::ranges::count(connection_ids_, connection.get_id()) > 0) return;
  connection_ids_.push_back(connection.get_id());
  const SourceDescription& description = upload.source->get_description();
  if (state_ != State::kRequested) {
    connection.queue_message(Attach{handle_, opened_.reassembler_id});
    if (!description.supplies_ordinal)
      connection.queue_message(AssignOrdinal{handle_, upload.ordinal});
    const std::optional<Seal> seal = upload.get_sendable_seal();
    if (!seal) return;
    return connection.queue_message(SealUpload{handle_, *seal, description.modification_time_ns});
  }
  connection.queue_message(Open{.handle = handle_,
                                .name = description.name,
                                .upload_id = description.upload_id,
                                .ordinal = upload.ordinal,
                                .should_reserve = !description.supplies_ordinal,
                                .priority = priority_,
                                .expected_size = upload.get_size(),
                                .modification_time_ns = description.modification_time_ns,
                                .known_committed_offset = upload.committed_offset,
                                .seal = upload.get_sendable_seal(),
                                .sends_unchecked_data = !is_content_addressed_ && !may_have_prefix_,
                                .checks_order = upload.needs_order_check(),
                                .recording_start_ns = description.recording_start_ns,
                                .labels = description.labels,
                                .has_own_id = (is_content_addressed_ || description.has_drawn_id) &&
                                              upload.needs_order_check(),
                                .staging = select_staging(description)});
}

void Opening::update_connections(TimePoint now, const ConnectionPool& pool, const Upload& upload) {
  const auto is_closed = [&](ConnectionId id) { return pool.find_connection(id) == nullptr; };
  connection_ids_.erase(std::remove_if(connection_ids_.begin(), connection_ids_.end(), is_closed),
                        connection_ids_.end());
  const auto send_message = [&](const ClientMessage& message) {
    activity_time_ = now;
    for (const ConnectionId id : connection_ids_) pool.find_connection(id)->queue_message(message);
  };
  if (const std::optional<Seal> seal = upload.get_sendable_seal();
      seal && !std::exchange(has_seal_, true)) {
    send_message(SealUpload{handle_, *seal, upload.source->get_description().modification_time_ns});
  }
  if (upload.ordinal.is_assigned() && !std::exchange(has_ordinal_, true)) {
    send_message(AssignOrdinal{handle_, upload.ordinal});
  }
}

bool Opening::handle_opened(const Opened& opened) {
  if (!ranges_.set_window({handle_, opened.reassembler_id, opened.resume_offset})) return false;
  if (state_ == State::kRequested) {
    state_ = State::kChecking;
    opened_ = opened;
  }
  return true;
}

bool Opening::handle_window(const Window& window, Upload& upload) {
  if (!is_own_prefix(window.prefix_size, upload) || !ranges_.set_window(window)) return false;
  upload.received_offset = std::max(upload.received_offset, window.prefix_size);
  return true;
}

bool Opening::handle_commit(std::uint64_t offset, const Upload& upload) {
  opened_.committed_offset = std::max(opened_.committed_offset, offset);
  if (!is_own_prefix(offset, upload)) return false;
  // The Receipt for these bytes may arrive later, but the source may discard them now.
  return state_ == State::kRequested ||
         ranges_.set_window({handle_, opened_.reassembler_id, offset});
}

bool Opening::record_check(TimePoint now, std::uint64_t checked_size) {
  if (check_time_ && checked_size < checked_size_ + kCheckBlockSize) return false;
  checked_size_ = checked_size;
  stop_speculation();
  if (check_time_) check_interval_ = now - *check_time_;
  return !std::exchange(check_time_, now);
}

bool Opening::is_server_check_slow(TimePoint now) const {
  return !check_time_ || !check_interval_ ||
         std::max(*check_interval_, now - *check_time_) > kSlowCheckInterval;
}

bool Opening::has_used_time_slice(TimePoint now) const {
  return now >= time_slice_end_time_ || opened_.committed_offset >= time_slice_end_offset_;
}

// Another writer can extend the prefix beyond what this client has read. Without a Seal, only the
// hash state of a new Opened shows whether those bytes are the source's.
bool Opening::is_own_prefix(std::uint64_t size, const Upload& upload) const {
  return upload.seal || size <= std::max(upload.sent_offset, opened_.resume_offset);
}

Expected<std::optional<Opened>> Opening::check_opening(TimePoint now, Upload& upload) {
  if (state_ == State::kRequested) return std::nullopt;
  if (opened_.seal) upload.stored_seal = opened_.seal;
  const std::optional<Seal>& stored_seal = upload.stored_seal;
  if (stored_seal &&
      (upload.seal ? *upload.seal != *stored_seal : upload.available_size > stored_seal->size)) {
    return make_error(ErrorCause::kContentMismatch,
                      "the upload id is already sealed, with size={} sha256={}", stored_seal->size,
                      to_hex(stored_seal->sha256));
  }
  const std::uint64_t stored_size = std::max(opened_.resume_offset, opened_.committed_offset);
  if (upload.seal && stored_size > upload.seal->size) {
    return make_error(ErrorCause::kContentMismatch,
                      "the server has {} bytes of an upload of size={}", stored_size,
                      upload.seal->size);
  }
  upload.is_attempt_committed |=
      opened_.committed_offset > 0 || (upload.seal && upload.seal->size == 0);
  if (state_ == State::kOpen) return std::nullopt;
  // The source's check has a time slice of its own, and continues without a handle.
  time_slice_end_time_ = std::min(time_slice_end_time_, now + kMaxTimeSlice);
  if (opened_.resume_state) {
    const Expected<bool> is_checked = upload.source->check_prefix(*opened_.resume_state);
    HAUL_TRY(is_checked);
    if (!*is_checked) return std::nullopt;
  } else if (opened_.resume_offset > 0 && !upload.seal) {
    HAUL_TRY(read_prefix(upload));
    return std::nullopt;
  }
  state_ = State::kOpen;
  time_slice_end_time_ = now + kMaxTimeSlice;
  time_slice_end_offset_ = upload.available_size;
  if (upload.needs_order_check()) {
    // A stored Seal under a random id is this file's own, whose completion may precede the others.
    const bool is_saved = opened_.seal && !is_content_addressed_;
    upload.is_order_checked = upload.source->check_order(is_saved ? 0 : opened_.superseding_epoch);
  }
  upload.sent_offset = std::max(upload.sent_offset, opened_.resume_offset);
  upload.received_offset = std::max(upload.received_offset, opened_.resume_offset);
  return opened_;
}

// A sealed version has no hash state. The source produces its own Seal once it has been read.
Expected<> Opening::read_prefix(Upload& upload) const {
  upload.source->handle_stored_seal();
  while (upload.sent_offset < std::min(opened_.resume_offset, upload.available_size)) {
    const Expected<Bytes> block = upload.source->read(upload.sent_offset);
    HAUL_TRY(block);
    if (block->empty()) break;
    upload.sent_offset += block->size();
    upload.source->release_before(upload.sent_offset);
  }
  return {};
}

void Opening::update_sendable_size(const Upload& upload, std::uint64_t speculative_size,
                                   bool must_wait) {
  // Once a server may hold a prefix, sending from 0 would probably only repeat it.
  const bool has_start_offset =
      !may_have_prefix_ || (is_content_addressed_ && ranges_.get_prefix_size() > 0);
  const bool may_speculate = state_ == State::kRequested && is_speculative_ && has_start_offset;
  sendable_size_ = is_open()
                       ? upload.available_size
                       : std::min(upload.available_size,
                                  may_speculate ? ranges_.get_prefix_size() + speculative_size : 0);
  if (must_wait) sendable_size_ = is_open() ? std::min(sendable_size_, upload.sent_offset) : 0;
  ranges_.set_size(sendable_size_);
  ranges_.set_total_size(
      std::max(upload.available_size, upload.source->get_description().expected_size));
}

}  // namespace haul::upload
