// The part of ServerPool that applies the decisions of the AdmissionQueue.
#include <algorithm>

#include "upload/server/server_pool.h"

namespace haul::upload {
namespace {

// A waiting upload is closed after this long without a range or a commit. If the pool is admitted
// again before, the upload continues on its handle.
constexpr Duration kDrainIdleTimeout = 1s;
// For a truck that keeps sending.
constexpr Duration kDrainTimeout = 5s;
// A small share delays the bytes that a truck has written before the end of its slice.
constexpr Duration kThrottledDrainTimeout = 20s;

Failed make_wait_request(Handle handle) {
  return {handle, ErrorCause::kOverloaded,
          "the server is overloaded, and the upload must wait for its next time slice", true};
}

}  // namespace

void ServerPool::mark_admission_changed() {
  is_admission_changed_ = true;
  mark_changed();
}

bool ServerPool::defer_open(TimePoint now, SessionId id, const Open& open) {
  if (defer_message(id, open)) return true;
  if (find_entry(open.handle) != nullptr || closed_handles_.find(open.handle)) return false;
  mark_admission_changed();
  context_.admission.set_demand(
      now, *this, std::max(get_priority(), std::optional(open.priority)),
      get_remaining_size(open) <= kMaxSmallUploadSize && !has_large_upload());
  if (open.priority >= get_min_priority()) return false;
  if (!deferred_opens_.add_message(id, open)) {
    append_frame(get_output(id).frames, make_wait_request(open.handle));
    record_closed_handle(open.handle);
  }
  return true;
}

template <typename Message>
bool ServerPool::defer_message(SessionId id, const Message& message) {
  if (!deferred_opens_.has_handle(message.handle)) return false;
  if (deferred_opens_.add_message(id, message)) return true;
  append_frame(get_output(id).frames, make_wait_request(message.handle));
  deferred_opens_.remove_handle(message.handle);
  record_closed_handle(message.handle);
  return true;
}

template bool ServerPool::defer_message(SessionId, const AssignOrdinal&);
template bool ServerPool::defer_message(SessionId, const SealUpload&);

std::optional<Priority> ServerPool::find_highest_priority() const {
  std::optional<Priority> priority = deferred_opens_.find_highest_priority();
  for (const auto& [handle, entry] : entries_) priority = std::max(priority, entry->priority);
  return priority;
}

bool ServerPool::has_large_upload() const {
  return deferred_opens_.has_large_upload() || std::ranges::any_of(entries_, [](const auto& entry) {
           return entry.second->remaining_size > kMaxSmallUploadSize;
         });
}

bool ServerPool::must_wait(const Entry& entry) const {
  return entry.priority && *entry.priority < get_min_priority();
}

void ServerPool::apply_admission(TimePoint now) {
  if (sessions_.empty()) return context_.admission.remove_member(*this);
  while (std::exchange(is_admission_changed_, false)) {
    context_.admission.set_demand(now, *this, find_highest_priority(), !has_large_upload());
    const std::vector<DeferredOpens::Message> messages =
        deferred_opens_.take_messages(get_min_priority());
    if (!messages.empty()) set_awaiting_commit(true);
    // The truck has opened these again, and the old handles would use up its credit.
    for (auto entry = entries_.begin(); !messages.empty() && entry != entries_.end();) {
      const Handle handle = entry->first;
      if (entry->second->is_reported_closed) remove_entry(*entry->second);
      entry = entries_.upper_bound(handle);
    }
    for (const DeferredOpens::Message& message : messages) {
      std::visit([&](const auto& body) { handle_message(now, message.session_id, body); },
                 message.body);
    }
  }
  const std::uint32_t min_priority = get_min_priority();
  for (Session& session : sessions_) {
    if (std::exchange(session.min_priority, min_priority) == min_priority) continue;
    Buffer& frames = get_output(session.id).frames;
    if (accepts_admission_) append_frame(frames, Admission{min_priority});
  }
  if (min_priority > 0 && !entries_.empty() && !std::exchange(is_draining_, true)) {
    context_.draining_pools.push_back(shared_from_this());
  }
}

// A small or urgent file passes without waiting for a commit.
std::optional<std::uint32_t> ServerPool::compute_session_share() const {
  const std::optional<std::uint64_t> pool_share = context_.pipeline.get_pool_share();
  if (!pool_share) return std::nullopt;
  std::uint64_t share = *pool_share * get_slot_count() / sessions_.size();
  for (const auto& [handle, entry] : entries_) {
    const std::uint64_t size = entry->upload.get_expected_size();
    if (entry->priority > 0)
      share = std::max(share, *pool_share + kMaxSmallUploadSize);
    else if (size <= kMaxSmallUploadSize)
      share = std::max(share, *pool_share + size);
  }
  return static_cast<std::uint32_t>(share);
}

void ServerPool::poll_draining_uploads(TimePoint now) {
  is_draining_ = false;
  const Duration drain_timeout = accepts_admission_ && context_.pipeline.get_pool_share()
                                     ? kThrottledDrainTimeout
                                     : kDrainTimeout;
  std::vector<Handle> drained_handles;
  for (const auto& [handle, entry] : entries_) {
    if (!must_wait(*entry) && !entry->is_reported_closed) {
      entry->drain_start_time = kNever;
      continue;
    }
    is_draining_ = true;
    entry->drain_start_time = std::min(entry->drain_start_time, now);
    // A check of stored bytes may take longer than a time slice, so it is never interrupted.
    const ServerUpload& upload = entry->upload;
    if ((upload.is_receiving() && now - entry->drain_start_time >= drain_timeout) ||
        (!upload.is_waiting_for_storage() && now - entry->activity_time >= kDrainIdleTimeout)) {
      drained_handles.push_back(handle);
    } else if (!accepts_admission_ && upload.is_receiving() &&
               !std::exchange(entry->is_reported_closed, true)) {
      // Nothing else stops such a truck.
      for (const SessionId id : entry->session_ids) {
        append_frame(get_output(id).frames, make_wait_request(handle));
      }
    }
  }
  for (const Handle handle : drained_handles) {
    Entry& entry = *find_entry(handle);
    for (const SessionId id : entry.session_ids) {
      append_frame(get_output(id).frames, make_wait_request(handle));
    }
    remove_entry(entry);
  }
  if (is_draining_) context_.draining_pools.push_back(shared_from_this());
}

}  // namespace haul::upload
