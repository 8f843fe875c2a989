#include "upload/server/server_pool.h"

#include <algorithm>
#include <bit>

namespace haul::upload {
namespace {

// Fewer bytes arrive sooner than a new connection to another server would deliver them.
constexpr std::uint64_t kMinBacklogSize = 128 * kKibibyte;

// With fewer, a truck's links would be idle between two files.
constexpr std::size_t kMinOpenCredit = 2;
constexpr std::size_t kMaxFinalReplyCount = 32;
constexpr Duration kFinalReplyLifetime = 10s;

Failed make_reopen_request(Handle handle, ErrorCause cause, std::string message) {
  return {handle, cause, std::move(message), true};
}

}  // namespace

void ServerPool::add_session(SessionId id, const SessionStart& start) {
  sessions_.push_back({id, start.connection_id});
  accepts_admission_ = start.accepts_admission;
  mark_admission_changed();
  for (const auto& [handle, entry] : entries_) finish_step(*entry);
  get_output(id);
}

std::optional<SessionId> ServerPool::find_session(std::uint64_t connection_id) const {
  const auto* session = std::ranges::find(sessions_, connection_id, &Session::connection_id);
  return session == sessions_.end() ? std::nullopt : std::optional(session->id);
}

void ServerPool::remove_session(SessionId id) {
  for (const auto& [handle, entry] : entries_) {
    auto& ids = entry->session_ids;
    ids.erase(std::remove(ids.begin(), ids.end(), id), ids.end());
  }
  sessions_.erase(&get_session(id));
  while (sessions_.empty() && !entries_.empty()) remove_entry(*entries_.begin()->second);
  deferred_opens_.remove_session(id);
  mark_admission_changed();
}

void ServerPool::handle_message(TimePoint now, SessionId id, const Payload& payload) {
  const std::uint64_t size = payload.data.size();
  get_output(id).processed_bytes += payload.encoded_size > 0 ? payload.encoded_size : size;
  if (charges_.empty() || charges_.back().session_id != id) charges_.push_back({id});
  charges_.back().byte_count += size;
  charged_bytes_ += size;
  set_backlog_size(get_backlog_size() - std::min(get_backlog_size(), size));

  Entry* entry = find_entry(payload.handle);
  if (entry == nullptr && deferred_opens_.has_handle(payload.handle)) {
    append_frame(get_output(id).frames, Rejected{payload.handle, payload.offset, size});
  }
  if (entry == nullptr || std::ranges::count(entry->session_ids, id) == 0) return;
  ServerUpload& upload = entry->upload;
  const std::uint64_t prefix_size = upload.get_window().prefix_size;
  const Expected<bool> is_kept = upload.add_range(payload.offset, payload.data, context_.requests);
  if (!is_kept) return finish_step(*entry, make_unexpected(is_kept.error()));
  if (!*is_kept) {
    context_.counters.rejected_bytes += size;
    append_frame(get_output(id).frames, Rejected{payload.handle, payload.offset, size});
  }
  if (upload.get_window().prefix_size > prefix_size) {
    entry->activity_time = now;
    // Without its last receipt, the sender would copy the end of the file to another connection.
    get_output(id).is_receipt_urgent |= sessions_.size() > 1 && upload.has_expected_size();
  }
  finish_step(*entry);
}

void ServerPool::handle_message(TimePoint now, SessionId id, const ReserveOrdinal& reserve) {
  const bool is_new = find_entry(reserve.handle) == nullptr;
  Entry* entry = find_or_add_entry(now, id, reserve.handle);
  if (entry == nullptr) return;
  attach_session(*entry, id, true);
  if (!is_new) return;
  const Expected<> result =
      reserve.name.empty() ? Expected<>() : validate_upload_name(reserve.name);
  if (result) {
    context_.requests.emplace_back(ingest::ReserveRequest{truck_->name,
                                                          reserve.name,
                                                          reserve.recorded_epoch,
                                                          {},
                                                          reserve.known_session_number,
                                                          reserve.known_ordinal});
  }
  finish_step(*entry, result);
}

void ServerPool::handle_message(TimePoint now, SessionId id, const Open& open) {
  if (defer_open(now, id, open)) return;
  Entry* entry = find_or_add_entry(now, id, open.handle);
  if (entry == nullptr) return;
  if (!entry->priority) {
    entry->priority = open.priority;
    entry->remaining_size = get_remaining_size(open);
  }
  attach_session(*entry, id, true);
  finish_step(*entry, entry->upload.handle_open(truck_->name, open, context_.requests));
}

void ServerPool::handle_message(TimePoint, SessionId id, const AssignOrdinal& assignment) {
  if (defer_message(id, assignment)) return;
  Entry* entry = find_entry(assignment.handle);
  if (entry == nullptr) return;
  entry->upload.assign_ordinal(assignment.ordinal, context_.requests);
  finish_step(*entry);
}

void ServerPool::handle_message(TimePoint, SessionId id, const Attach& attach) {
  Entry* entry = find_entry(attach.handle);
  if (entry == nullptr || entry->upload.get_window().reassembler_id != attach.reassembler_id) {
    return report_closed_handle(id, attach.handle);
  }
  attach_session(*entry, id, false);
  finish_step(*entry);
}

void ServerPool::handle_message(TimePoint, SessionId id, const SealUpload& seal) {
  if (defer_message(id, seal)) return;
  Entry* entry = find_entry(seal.handle);
  if (entry == nullptr) return;
  finish_step(*entry,
              entry->upload.set_seal({seal.seal, seal.modification_time_ns}, context_.requests));
}

void ServerPool::handle_message(TimePoint, SessionId, const Close& close) {
  if (Entry* entry = find_entry(close.handle)) return remove_entry(*entry);
  if (!deferred_opens_.has_handle(close.handle)) return;
  deferred_opens_.remove_handle(close.handle);
  record_closed_handle(close.handle);
}

void ServerPool::handle_message(TimePoint, SessionId, const Heartbeat& heartbeat) {
  set_backlog_size(heartbeat.backlog_size.value_or(0));
}

void ServerPool::handle_reply(TimePoint now, const ingest::IngestReply& reply) {
  mark_changed();
  PoolContext::Writer& writer = context_.writers.at(reply.writer_id);
  if (const auto* released = std::get_if<ingest::ReleasedReply>(&reply.body)) {
    HAUL_CHECK(released->byte_count <= writer.unreleased_bytes);
    writer.unreleased_bytes -= released->byte_count;
    unreleased_bytes_ -= released->byte_count;
    context_.pipeline.get_links().record_release(released->byte_count, released->peer_delay);
    if (writer.is_ended && writer.unreleased_bytes == 0) context_.writers.erase(reply.writer_id);
    return;
  }
  if (writer.is_ended) return;
  storage_wait_time_ = kNever;
  Entry& entry = *find_entry(writer.handle);
  entry.activity_time = now;
  if (const auto* checked = std::get_if<ingest::CheckedReply>(&reply.body)) {
    for (const SessionId id : entry.session_ids) {
      append_frame(get_output(id).frames, Checked{writer.handle, checked->checked_size});
    }
    return;
  }
  if (const auto* staged = std::get_if<ingest::StagedReply>(&reply.body)) {
    if (!entry.upload.raise_staged_offset(staged->staged_offset)) return;
    for (const SessionId id : entry.session_ids) {
      append_frame(get_output(id).frames, Staged{writer.handle, staged->staged_offset});
    }
    return;
  }
  const UploadReply message = entry.upload.handle_reply(reply, context_.requests);
  if (std::holds_alternative<Committed>(message) || std::holds_alternative<Completed>(message))
    set_awaiting_commit(false);
  if (!std::holds_alternative<ingest::OpenedReply>(reply.body) &&
      !std::holds_alternative<ingest::CommittedReply>(reply.body)) {
    end_writer(entry, false);
  }
  if (entry.upload.is_final(message)) return end_entry(entry, message);
  for (const SessionId id : entry.session_ids) {
    SessionOutput& output = get_output(id);
    const std::size_t prior_size = output.frames.size();
    append_frame(output.frames, message);
    if (std::holds_alternative<Committed>(message))
      output.commit_frame_size += output.frames.size() - prior_size;
  }
  finish_step(entry);
}

void ServerPool::close_idle_uploads(TimePoint now) {
  const Duration timeout = context_.config.idle_upload_timeout;
  if (now - final_reply_time_ > kFinalReplyLifetime) final_replies_.clear();
  std::vector<Handle> idle_handles;
  for (const auto& [handle, entry] : entries_) {
    if (now - entry->activity_time >= timeout && !entry->upload.is_waiting_for_storage()) {
      idle_handles.push_back(handle);
    }
  }
  for (const Handle handle : idle_handles) {
    end_entry(*find_entry(handle), make_reopen_request(handle, ErrorCause::kTimeout,
                                                       fmt::format("the upload was idle for {} s",
                                                                   to_seconds(timeout))));
  }
}

ServerPool::Entry* ServerPool::find_entry(Handle handle) {
  const auto entry = entries_.find(handle);
  return entry == entries_.end() ? nullptr : entry->second.get();
}

ServerPool::Entry* ServerPool::find_or_add_entry(TimePoint now, SessionId id, Handle handle) {
  if (Entry* entry = find_entry(handle)) return entry;
  if (closed_handles_.find(handle)) {
    report_closed_handle(id, handle);
    return nullptr;
  }
  const std::size_t open_count = entries_.size();
  if (open_count == 0) update_activity(true);
  auto& entry = entries_[handle];
  entry.reset(new Entry{{handle, context_.random.draw_u64(), context_.budget}, now});
  // The truck may not know its credit yet, and has one more handle for its highest priority.
  const std::size_t credit = std::max<std::size_t>(compute_open_credit(), kInitialOpenCredit);
  if (++context_.counters.open_upload_count <= context_.config.max_open_upload_count &&
      open_count <= credit) {
    return entry.get();
  }
  attach_session(*entry, id, false);
  end_entry(*entry,
            make_reopen_request(
                handle, ErrorCause::kOverloaded,
                fmt::format("too many open uploads: {} of this truck (credit {}), {} of the "
                            "server (limit {})",
                            open_count, credit, context_.counters.open_upload_count - 1,
                            context_.config.max_open_upload_count)));
  return nullptr;
}

void ServerPool::attach_session(Entry& entry, SessionId id, bool needs_opening) {
  if (std::ranges::count(entry.session_ids, id) > 0) return;
  entry.session_ids.push_back(id);
  ++get_session(id).handle_count;
  Buffer& frames = get_output(id).frames;
  for (const UploadReply& reply : entry.upload.list_past_replies(needs_opening)) {
    append_frame(frames, reply);
  }
}

void ServerPool::report_closed_handle(SessionId id, Handle handle) {
  UploadReply reply = make_reopen_request(handle, ErrorCause::kUnavailable,
                                          fmt::format("handle={} is closed", handle));
  for (std::size_t index = 0; index < final_replies_.size(); ++index) {
    if (get_handle(final_replies_[index]) == handle) reply = final_replies_[index];
  }
  append_frame(get_output(id).frames, reply);
}

void ServerPool::finish_step(Entry& entry, const Expected<>& result) {
  const Window& window = entry.upload.get_window();
  for (ServerUpload::Request& request : context_.requests) {
    if (const auto* append = std::get_if<ingest::AppendRequest>(&request)) {
      context_.writers.at(entry.writer_id).unreleased_bytes += append->data.size();
      context_.counters.appended_bytes += append->data.size();
      unreleased_bytes_ += append->data.size();
    } else if (!std::holds_alternative<ingest::SealRequest>(request)) {
      end_writer(entry, true);
      entry.writer_id = ++context_.last_writer_id;
      context_.writers[entry.writer_id] = {shared_from_this(), window.handle};
      if (std::holds_alternative<ingest::OpenRequest>(request)) {
        ++context_.counters.opened_upload_count;
      }
    }
    context_.request_sink({entry.writer_id, std::move(request)});
  }
  context_.requests.clear();
  if (!result) return end_entry(entry, Failed::from_error(window.handle, result.error(), false));

  entry.upload.raise_credit(sessions_.size() > 1);
  for (const SessionId id : entry.session_ids) {
    auto& windows = get_output(id).windows;
    if (windows.empty() || windows.back().handle != window.handle) windows.emplace_back();
    windows.back() = window;
  }
}

void ServerPool::end_entry(Entry& entry, const UploadReply& reply) {
  const std::uint32_t completion_count = std::holds_alternative<Completed>(reply) ? 1 : 0;
  context_.counters.completed_upload_count += completion_count;
  context_.counters.failed_upload_count += std::holds_alternative<Failed>(reply) ? 1 : 0;
  for (const SessionId id : entry.session_ids) {
    SessionOutput& output = get_output(id);
    append_frame(output.frames, reply);
    output.completion_count += completion_count;
  }
  // For a connection that attaches later, because the others have lost their paths.
  if (final_replies_.size() == kMaxFinalReplyCount) final_replies_.pop_front();
  final_replies_.push_back(reply);
  final_reply_time_ = entry.activity_time;
  remove_entry(entry);
}

void ServerPool::remove_entry(Entry& entry) {
  const Handle handle = entry.upload.get_window().handle;
  end_writer(entry, true);
  for (const SessionId id : entry.session_ids) {
    --get_session(id).handle_count;
    get_output(id).ended_handles.push_back(handle);
  }
  --context_.counters.open_upload_count;
  entries_.erase(handle);
  if (entries_.empty()) update_activity(false);
  record_closed_handle(handle);
}

void ServerPool::record_closed_handle(Handle handle) {
  mark_admission_changed();
  closed_handles_.add({handle, handle + 1});
  // Each gap is an open handle, or one whose Open was lost with its connection.
  const auto& ranges = closed_handles_.get_ranges();
  if (ranges.size() > 2 * kMaxOpenUploadCount) closed_handles_.add({0, ranges[1].begin});
}

void ServerPool::end_writer(Entry& entry, bool should_close) {
  const ingest::WriterId id = std::exchange(entry.writer_id, 0);
  if (id == 0) return;
  mark_changed();  // Also keeps the pool alive.
  if (should_close) context_.request_sink({id, ingest::CloseRequest{}});
  PoolContext::Writer& writer = context_.writers.at(id);
  writer.is_ended = true;
  if (writer.unreleased_bytes == 0) context_.writers.erase(id);
}

void ServerPool::update_activity(bool is_active) {
  if (is_active) {
    if (truck_->active_pool_count++ == 0) ++context_.active_truck_count;
  } else if (--truck_->active_pool_count == 0) {
    --context_.active_truck_count;
  }
}

// With two significant bits, so that it changes rarely while trucks come and go.
std::uint32_t ServerPool::compute_open_credit() const {
  if (get_min_priority() > 0) return kMinOpenCredit;
  const std::size_t share = context_.config.open_credit_budget /
                            std::max<std::size_t>(context_.active_truck_count, 1) /
                            std::max<std::size_t>(truck_->active_pool_count, 1);
  const std::size_t credit = std::clamp(share, kMinOpenCredit, kMaxOpenUploadCount);
  return credit - credit % (std::bit_floor(credit) / 2);
}

void ServerPool::release_charges() {
  while (charged_bytes_ > unreleased_bytes_) {
    Charge& charge = charges_.front();
    const std::uint64_t byte_count =
        std::min(charge.byte_count, charged_bytes_ - unreleased_bytes_);
    get_output(charge.session_id).released_bytes += byte_count;
    charged_bytes_ -= byte_count;
    charge.byte_count -= byte_count;
    if (charge.byte_count == 0) charges_.pop_front();
  }
}

void ServerPool::flush_outputs(TimePoint now) {
  if (is_admission_changed_) apply_admission(now);
  release_charges();
  const bool is_waiting = std::ranges::any_of(
      entries_, [](const auto& entry) { return entry.second->upload.is_waiting_for_storage(); });
  storage_wait_time_ = is_waiting ? std::min(storage_wait_time_, now) : kNever;
  const bool is_pool_backlogged =
      get_min_priority() > 0 || count_missing_bytes() >= kMinBacklogSize;
  for (Session& session : sessions_) {
    // A pool moves as a whole, so it counts once, on the session that is likeliest to be alive.
    const bool has_backlog = is_pool_backlogged && &session == &sessions_.back();
    const bool is_backlog_changed = std::exchange(session.has_backlog, has_backlog) != has_backlog;
    if (std::exchange(session.storage_wait_time, storage_wait_time_) == storage_wait_time_ &&
        !is_backlog_changed &&
        std::ranges::count(outputs_, session.id, &SessionOutput::session_id) == 0) {
      continue;
    }
    SessionOutput& output = get_output(session.id);
    output.has_handles = session.handle_count > 0;
    output.has_backlog = has_backlog;
    output.is_striped = sessions_.size() > 1;
    output.storage_wait_time = storage_wait_time_;
    output.pipeline_share = compute_session_share();
    const std::uint32_t credit = compute_open_credit();
    // Among many trucks the share changes often. One that does not bind waits for another reply.
    const bool may_wait = context_.active_truck_count >= context_.config.busy_session_count &&
                          output.frames.empty() &&
                          entries_.size() < std::min(session.open_credit, credit);
    if (!may_wait && std::exchange(session.open_credit, credit) != credit) {
      append_frame(output.frames, OpenCredit{credit});
    }
  }
  for (SessionOutput& output : std::exchange(outputs_, {})) context_.output_sink(std::move(output));
  is_changed_ = false;
}

std::uint64_t ServerPool::count_missing_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& [handle, entry] : entries_) {
    const ServerUpload& upload = entry->upload;
    const std::uint64_t size = upload.get_expected_size();
    // The cap keeps the sum of a truck's sizes from overflowing.
    byte_count += std::min(size - std::min(size, upload.get_window().prefix_size), kMinBacklogSize);
  }
  return byte_count;
}

void ServerPool::mark_changed() {
  if (!std::exchange(is_changed_, true)) context_.changed_pools.push_back(shared_from_this());
}

ServerPool::Session& ServerPool::get_session(SessionId id) {
  return *std::ranges::find(sessions_, id, &Session::id);
}

SessionOutput& ServerPool::get_output(SessionId id) {
  mark_changed();
  const auto output = std::ranges::find(outputs_, id, &SessionOutput::session_id);
  return output == outputs_.end() ? outputs_.emplace_back(SessionOutput{id}) : *output;
}

}  // namespace haul::upload
