#include "server/cluster/replica/repair_attempt.h"

#include "server/cluster/quorum/read_operation.h"

namespace haul::cluster {

using storage::UploadRecord;

void RepairAttempt::run_step(std::uint64_t requested_size, SourcePolicy policy,
                             Callback<Step> callback) {
  policy_ = policy;
  requested_size_ = requested_size;
  callback_ = std::move(callback);
  context_.store.find_record(key_, context_.defer_callback([this](Expected<UploadRecord> record) {
    if (!record) return end_step(make_unexpected(record.error()));
    record_ = std::move(*record);
    continue_step();
  }));
}

bool RepairAttempt::is_finished() const {
  return !context_.placement->get_replicas(key_.truck).contains(context_.self) ||
         !record_.state.is_live() || record_.copy.is_verified() ||
         (!copies_.needs_repair(record_) && record_.copy.get_intact_size() >= requested_size_);
}

bool RepairAttempt::is_forked() const {
  return writer_failure_ && writer_failure_->cause == ErrorCause::kContentMismatch;
}

std::uint64_t RepairAttempt::get_target_size() const {
  return std::max(
      {requested_size_, record_.state.get_known_size(), record_.copy.get_stored_size()});
}

void RepairAttempt::continue_step() {
  if (record_.has_staged_bytes() && requested_size_ > record_.state.get_known_size())
    return promote_staged_bytes();
  if (is_finished()) return end_step(Step{.is_finished = true});
  if (record_.copy.is_mismatched()) return drop_mismatched_copy();
  if (is_forked()) return handle_fork();
  if (writer_failure_) return end_step(make_unexpected(*writer_failure_));
  if (!writer_) return probe_sources();
  const std::uint64_t intact_size = record_.copy.get_intact_size();
  offset_ = std::max(offset_, intact_size);
  // Another writer may have supplied the bytes.
  const bool has_requested_bytes = intact_size < requested_size_ && offset_ >= requested_size_;
  if (offset_ >= get_target_size() || (has_requested_bytes && !record_.copy.is_damaged())) {
    return commit_data(0);
  }
  fetch_data();
}

void RepairAttempt::promote_staged_bytes() {
  context_.store.merge_state(key_, record_.make_promotion(),
                             context_.defer_callback([this](const Expected<UploadRecord>& record) {
                               end_step(record.map([](const UploadRecord&) { return Step{}; }));
                             }));
}

// An evicted prefix is fetched only if it can be extended. Otherwise it would be evicted again.
void RepairAttempt::probe_sources() {
  const storage::ExportRecord* object = copies_.find_archived_copy(record_.state);
  if (object == nullptr || requested_size_ > 0 || !record_.copy.is_absent() ||
      object->size >= get_target_size())
    return open_writer();
  read_from_replicas(context_, {key_, object->size}, ReadPurpose::kRepair, record_.state,
                     [this](const Expected<ReadResult>& data) {
                       if (data) return open_writer();
                       end_step(make_unexpected(data.error()), /*is_from_sources=*/true);
                     });
}

void RepairAttempt::open_writer() {
  is_opening_ = true;
  writer_ = context_.store.open_writer(
      key_,
      {.latest_attempt = record_.state.latest_attempt,
       .expected_size = std::min(record_.state.expected_size, get_target_size())},
      [&context = context_, attempt = weak_from_this()](storage::WriterEvent event) {
        if (std::holds_alternative<storage::BytesReleased>(event)) return;
        context.post_event([attempt, event = std::move(event)] {
          if (const auto self = attempt.lock()) self->handle_writer_event(event);
        });
      },
      storage::WriterPurpose::kRepair);
}

void RepairAttempt::handle_writer_event(const storage::WriterEvent& event) {
  if (const auto* opened = std::get_if<storage::WriterOpened>(&event)) {
    offset_ = opened->append_offset;
  } else {
    writer_failure_ = std::get<storage::WriterFailed>(event).error;
  }
  if (std::exchange(is_opening_, false)) continue_step();
}

void RepairAttempt::fetch_data() {
  const ReadRequest request{key_, offset_,
                            needs_verified_source_ ? record_.state.seal : std::nullopt,
                            record_.state.removed_attempt};
  const bool may_replace_lost_bytes = !record_.state.seal && copies_.may_have_lost_bytes(record_);
  std::optional<SourceSelection> selection;
  if (!record_.state.seal && policy_ != SourcePolicy::kFirstReply) {
    selection = {.sufficient_size = requested_size_ > offset_ ? requested_size_ : get_target_size(),
                 .requires_slow_sources = policy_ == SourcePolicy::kCompareAll,
                 .may_replace_lost_bytes = may_replace_lost_bytes};
  }
  read_from_replicas(
      context_, request, ReadPurpose::kRepair, record_.state,
      [this, is_disputed = may_replace_lost_bytes && !selection,
       start_time = context_.now](Expected<ReadResult> result) {
        read_duration_ = context_.now - start_time;
        if (!result) return end_step(make_unexpected(result.error()), /*is_from_sources=*/true);
        // kFirstReply follows the refusal of another content.
        if (is_disputed && !result->object)
          result->range.provenance = storage::Provenance::kDisputed;
        omit_staged_bytes(result->range);
        const SharedBytes& data = result->range.data;
        if (!result->object || !result->object->is_partial) {
          compared_object_key_.clear();
          writer_->append_range(offset_, result->range, result->owner);
        } else if (offset_ == 0) {
          compared_object_key_ = result->object->key;
          writer_->append_range(0, result->range, result->owner);
        } else if (std::exchange(compared_object_key_, result->object->key) ==
                   result->object->key) {
          writer_->append_data(offset_, data, std::nullopt);
        } else {
          return append_object_prefix(*result->object, 0);
        }
        offset_ += data.size();
        commit_data(data.size());
      },
      selection);
}

// Bytes beyond the chunks would raise the known size, so that every replica copies the version.
void RepairAttempt::omit_staged_bytes(storage::CopyRange& range) const {
  const storage::ChunkSet* chunks = record_.state.find_chunks();
  if (chunks == nullptr || !chunks->hash_state || chunks->get_size() != get_target_size() ||
      offset_ + range.data.size() < chunks->get_size() || !record_.state.exports.empty()) {
    return;
  }
  range.data = range.data.slice(0, chunks->get_size() - offset_);
  range.end_digest = storage::to_prefix_digest(chunks->hash_state->compute_digest());
}

// The object of a prefix has no digest for each range and no Seal, so the store compares it with
// the copy from its first byte.
void RepairAttempt::append_object_prefix(const storage::ExportRecord& object,
                                         std::uint64_t offset) {
  auto append_data = [this, object, offset](const Expected<SharedBytes>& data) {
    if (!data) return end_step(make_unexpected(data.error()));
    writer_->append_data(offset, *data, std::nullopt);
    const std::uint64_t end_offset = offset + data->size();
    if (end_offset <= offset_) return append_object_prefix(object, end_offset);
    offset_ = end_offset;
    commit_data(end_offset);
  };
  context_.archive->read_object(key_, object, offset, /*is_seal_compared=*/false,
                                context_.defer_callback(append_data));
}

// With a Seal, a verified copy decides which of the two contents stays.
void RepairAttempt::handle_fork() {
  const Error fork{ErrorCause::kDamaged, fmt::format("{} has different bytes on two replicas",
                                                     storage::describe_upload(key_))};
  if (!record_.state.seal) return end_step(make_unexpected(fork), /*is_from_sources=*/true);
  if (std::exchange(needs_verified_source_, true)) return drop_mismatched_copy();
  writer_.reset();
  writer_failure_.reset();
  end_step(Step{});
}

// Only once another copy has shown that it matches the Seal.
void RepairAttempt::drop_mismatched_copy() {
  needs_verified_source_ = true;
  if (std::exchange(has_dropped_copy_, true)) {
    return end_step(make_error(ErrorCause::kContentMismatch,
                               "the bytes fetched for {} do not match its SHA-256",
                               storage::describe_upload(key_)));
  }
  writer_.reset();
  auto handle_drop = [this](const Expected<UploadRecord>& record) {
    writer_failure_.reset();
    end_step(record.map([](const UploadRecord&) { return Step{}; }));
  };
  auto handle_check = [this, handle_drop](const Expected<>& check) {
    if (!check && record_.state.get_known_size() > 0) {
      return end_step(make_unexpected(check.error()), /*is_from_sources=*/true);
    }
    context_.store.drop_copy(record_, storage::DropReason::kMismatched,
                             context_.defer_callback(handle_drop));
  };
  auto handle_read = [this, handle_check](const Expected<ReadResult>& data) {
    if (!data || !data->object) return handle_check(data.map([](const ReadResult&) {}));
    // The read has verified only the object's first block.
    verify_object(*data->object, data->range.data.size(), handle_check);
  };
  read_from_replicas(context_, {key_, 0, record_.state.seal}, ReadPurpose::kRepair, record_.state,
                     handle_read);
}

// Unlike Archive::check_object(), it accepts an object that does not count as a copy.
void RepairAttempt::verify_object(const storage::ExportRecord& object, std::uint64_t offset,
                                  const Callback<>& callback) {
  if (offset >= object.size) return callback({});
  auto handle_data = [this, object, offset, callback](const Expected<SharedBytes>& data) {
    if (!data) return callback(make_unexpected(data.error()));
    verify_object(object, offset + data->size(), callback);
  };
  context_.archive->read_object(key_, object, offset, /*is_seal_compared=*/false,
                                context_.defer_callback(handle_data));
}

void RepairAttempt::commit_data(std::uint64_t fetched_bytes) {
  auto handle_record = [this, fetched_bytes](Expected<UploadRecord> record) {
    if (!record) return end_step(make_unexpected(record.error()));
    const bool has_advanced = fetched_bytes > 0 || record->copy != record_.copy;
    record_ = std::move(*record);
    if (is_forked()) return continue_step();
    if (is_finished() || has_advanced)
      return end_step(Step{is_finished(), fetched_bytes, read_duration_});
    end_step(make_unexpected(writer_failure_.value_or(
        Error{ErrorCause::kUnavailable, "the store has discarded the fetched bytes"})));
  };
  context_.store.merge_state(key_, {}, context_.defer_callback(handle_record));
}

// The callback may destroy this object.
void RepairAttempt::end_step(Expected<Step> result, bool is_from_sources) {
  // A fault of this disk makes no version unrepairable.
  if (!result && !is_from_sources) result.error().cause = ErrorCause::kUnavailable;
  std::exchange(callback_, nullptr)(std::move(result));
}

}  // namespace haul::cluster
