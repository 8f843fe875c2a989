#include "server/cluster/local_copies.h"

#include "server/cluster/quorum.h"

namespace haul::cluster {
namespace {

using storage::UploadRecord;

// Longer than a subscription, so an entry outlives its subscribers.
constexpr Duration kIdleTimeout = 12s;
constexpr Duration kReopenDelay = 500ms;
// Beyond this, reads wait for the repair of bytes that this disk never acknowledged.
constexpr std::size_t kMaxUnacknowledgedCount = 65536;

bool holds_verified_copy(const UploadRecord& record) {
  return (record.is_verified && !record.is_damaged) || record.is_fully_exported();
}

std::uint64_t get_held_size(const UploadRecord& record) {
  const std::uint64_t exported_size =
      record.state.export_record ? record.state.export_record->size : 0;
  return std::max(exported_size, record.is_damaged ? 0 : record.stored_size);
}

}  // namespace

std::uint64_t get_append_offset(const UploadRecord& record) {
  if (record.is_fully_exported()) return record.identity.size;
  return record.is_damaged ? 0 : record.stored_size;
}

std::uint64_t get_expected_size(const UploadRecord& record) {
  return record.state.is_complete() ? record.identity.size : record.state.known_size;
}

std::uint64_t get_export_only_size(const UploadRecord& record) {
  return get_held_size(record) - get_append_offset(record);
}

bool expects_more(const storage::UploadState& later, const storage::UploadState& earlier) {
  return later.generation > earlier.generation || later.known_size > earlier.known_size ||
         later.completion_sequence > earlier.completion_sequence;
}

bool needs_repair(const UploadRecord& record) {
  if (!record.state.is_live() || holds_verified_copy(record)) return false;
  const std::uint64_t expected_size = get_expected_size(record);
  return get_held_size(record) < expected_size || expected_size == record.identity.size;
}

LocalCopies::LocalCopies(Context& context, CopyHandler change_handler)
    : context_(context), change_handler_(std::move(change_handler)) {
  // Receives the releases of appends that reach the store after their writer has ended.
  context_.store.set_reply_sink(make_writer_sink());
}

storage::IngestReplySink LocalCopies::make_writer_sink() {
  return [this](storage::IngestReply reply) {
    context_.post_event([this, reply = std::move(reply)] { handle_writer_reply(reply); });
  };
}

void LocalCopies::use_copy(const storage::UploadIdentity& identity, CopyHandler handler,
                           std::function<void()> failure_handler) {
  const auto [position, is_new] = entries_.try_emplace(identity);
  Entry& entry = position->second;
  entry.use_time = context_.now;
  if (entry.is_loaded) {
    handler(entry.copy);
    return;
  }
  entry.waiting_handlers.emplace_back(std::move(handler), std::move(failure_handler));
  if (!is_new) return;
  context_.store.find_record(
      identity, context_.defer_callback([this, identity](const Expected<UploadRecord>& record) {
        finish_loading(identity, record);
      }));
}

void LocalCopies::finish_loading(const storage::UploadIdentity& identity,
                                 const Expected<UploadRecord>& record) {
  const auto position = entries_.find(identity);
  // The observer may have supplied a newer record meanwhile.
  if (position == entries_.end() || position->second.is_loaded) return;
  if (record) {
    apply_record(position->second, *record);
    return;
  }
  const auto entry = entries_.extract(position);
  for (const auto& [handler, failure_handler] : entry.mapped().waiting_handlers) {
    if (failure_handler) failure_handler();
  }
}

LocalCopy* LocalCopies::find_copy(const storage::UploadIdentity& identity) {
  const auto position = entries_.find(identity);
  return position != entries_.end() && position->second.is_loaded ? &position->second.copy
                                                                  : nullptr;
}

bool LocalCopies::append_data(LocalCopy& copy, std::uint64_t generation, std::uint64_t offset,
                              const SharedBytes& data) {
  Entry& entry = entries_.at(copy.record.identity);
  if (generation < copy.write_generation || context_.now < entry.next_open_time) return false;
  if (generation > copy.write_generation) {
    close_writer(entry);
    copy.write_generation = generation;
    copy.accepted_size = 0;
  } else if (holds_verified_copy(copy.record) && copy.record.state.generation == generation) {
    return false;
  }
  if (offset > copy.accepted_size || data.size() > copy.record.identity.size - offset) return false;
  if (!entry.writer_id) open_writer(entry);
  const std::uint64_t held_byte_count = copy.accepted_size - offset;
  if (held_byte_count >= data.size()) return false;
  if (buffered_bytes_ >= context_.config.max_replica_buffered_bytes) {
    ++context_.counters.discarded_append_count;
    return false;
  }
  storage::AppendRequest append{copy.accepted_size, data.slice(held_byte_count)};
  copy.accepted_size += append.data.size();
  copy.unreleased_bytes += append.data.size();
  buffered_bytes_ += append.data.size();
  context_.store.handle_request({*entry.writer_id, std::move(append)});
  return true;
}

void LocalCopies::merge_state(const storage::UploadIdentity& identity,
                              const storage::UploadState& state, storage::Callback<> callback) {
  context_.store.merge_state(identity, state,
                             context_.defer_callback([callback = std::move(callback)](
                                                         const Expected<UploadRecord>& record) {
                               callback(record.map([](const UploadRecord&) {}));
                             }));
}

void LocalCopies::erase_copy(const storage::UploadIdentity& identity,
                             storage::Callback<> callback) {
  context_.store.erase_record(
      identity,
      context_.defer_callback([this, identity, callback = std::move(callback)](Expected<> result) {
        if (result) handle_record({.identity = identity});
        callback(std::move(result));
      }));
}

void LocalCopies::note_unacknowledged_size(const UploadRecord& record, std::uint64_t size) {
  const auto known = unacknowledged_sizes_.find(record.identity);
  if (known != unacknowledged_sizes_.end()) {
    known->second = std::max(known->second, size);
  } else if (get_held_size(record) >= record.state.known_size && size > record.state.known_size &&
             unacknowledged_sizes_.size() < kMaxUnacknowledgedCount) {
    unacknowledged_sizes_.emplace(record.identity, size);
  }
}

void LocalCopies::handle_record(const UploadRecord& record) {
  const auto known = unacknowledged_sizes_.find(record.identity);
  if (known != unacknowledged_sizes_.end() &&
      (record.is_damaged || record.has_hash_mismatch || !record.state.is_live() ||
       get_held_size(record) >= known->second)) {
    unacknowledged_sizes_.erase(known);
  }
  const auto position = entries_.find(record.identity);
  if (position != entries_.end()) apply_record(position->second, record);
}

void LocalCopies::apply_record(Entry& entry, const UploadRecord& record) {
  LocalCopy& copy = entry.copy;
  const bool has_shrunk = get_held_size(record) < get_held_size(copy.record);
  // Together with bytes that only the export target holds, the flag ends the generation, so it must
  // result from a read of those bytes.
  if (has_shrunk || get_export_only_size(record) > get_export_only_size(copy.record) ||
      expects_more(record.state, copy.record.state) || !needs_repair(record)) {
    copy.is_unrepairable = false;
  }
  const bool is_erased = record.state.generation < copy.record.state.generation;
  copy.record = record;
  const std::uint64_t generation = get_open_generation(record.state);
  if (is_erased || generation > copy.write_generation ||
      (has_shrunk && generation == copy.write_generation) ||
      (holds_verified_copy(record) && copy.unreleased_bytes == 0 &&
       generation == copy.write_generation)) {
    close_writer(entry);
    copy.write_generation = generation;
  }
  if (generation == copy.write_generation) {
    copy.accepted_size =
        std::max(entry.writer_id ? copy.accepted_size : 0, get_append_offset(record));
  }
  entry.is_loaded = true;
  change_handler_(copy);
  for (const auto& waiting : std::exchange(entry.waiting_handlers, {})) waiting.first(copy);
}

void LocalCopies::open_writer(Entry& entry) {
  entry.writer_id = ++last_writer_id_;
  writers_.emplace(last_writer_id_, &entry);
  context_.store.open_replica_writer(last_writer_id_, entry.copy.record.identity,
                                     entry.copy.write_generation, make_writer_sink());
}

void LocalCopies::close_writer(Entry& entry) {
  entry.copy.unreleased_bytes = 0;
  if (!entry.writer_id) return;
  context_.store.handle_request({*entry.writer_id, storage::CloseRequest{}});
  writers_.erase(*entry.writer_id);
  entry.writer_id.reset();
}

void LocalCopies::handle_writer_reply(const storage::IngestReply& reply) {
  const auto* released = std::get_if<storage::ReleasedReply>(&reply.body);
  if (released != nullptr) buffered_bytes_ -= released->byte_count;
  const auto writer = writers_.find(reply.writer_id);
  if (writer == writers_.end()) return;
  Entry& entry = *writer->second;
  LocalCopy& copy = entry.copy;
  if (released != nullptr) {
    copy.unreleased_bytes -= released->byte_count;
  } else if (const auto* opened = std::get_if<storage::OpenedReply>(&reply.body)) {
    copy.refusal.reset();
    if (opened->resume_offset <= copy.accepted_size) return;
    copy.accepted_size = opened->resume_offset;
  } else if (const auto* failed = std::get_if<storage::FailedReply>(&reply.body)) {
    close_writer(entry);
    copy.write_generation = get_open_generation(copy.record.state);
    copy.accepted_size = get_append_offset(copy.record);
    if (!failed->should_reopen) {
      copy.refusal = failed->error;
      entry.next_open_time = context_.now + kReopenDelay;
    }
  } else {
    return;
  }
  change_handler_(copy);
}

void LocalCopies::expire_copies() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    Entry& entry = position->second;
    if (context_.now >= entry.next_open_time) entry.copy.refusal.reset();
    if (entry.is_loaded && context_.now - entry.use_time >= kIdleTimeout) {
      close_writer(entry);
      position = entries_.erase(position);
    } else {
      ++position;
    }
  }
}

void LocalCopies::set_unrepairable(LocalCopy& copy) {
  if (!std::exchange(copy.is_unrepairable, true)) ++context_.counters.unrepairable_count;
  change_handler_(copy);
}

CopyStatus LocalCopies::describe_copy(const UploadRecord& record, bool is_unrepairable) const {
  CopyStatus status{.state = record.state};
  if (!record.state.is_live()) return status;
  status.required_size = status.held_size = get_held_size(record);
  status.is_verified = holds_verified_copy(record);
  status.has_hash_mismatch = record.has_hash_mismatch;
  status.is_unrepairable = is_unrepairable;
  if (!is_unrepairable &&
      (record.state.is_complete() || !unacknowledged_sizes_.contains(record.identity))) {
    status.required_size = std::max(status.held_size, get_expected_size(record));
  }
  return status;
}

}  // namespace haul::cluster
