#include "server/storage/record_editor.h"

#include "base/tagged_codec.h"

namespace haul::storage {
namespace {

// An eviction whose check fails never ends, so all are voided when this many have begun.
constexpr std::size_t kMaxEvictionCount = 8192;

// The fraction of the reserve that each kind of merge leaves unused on a full disk. The rest is for
// the removal and eviction of copies, which free space.
constexpr double kUploadReserveFloor = 0.5;
constexpr double kCatchUpReserveFloor = 0.3;
constexpr double kTombstoneReserveFloor = 0.25;
constexpr double kFenceReserveFloor = 0.08;  // Needs every replica, unlike a tombstone.
constexpr double kExportReserveFloor = 0.05;
// The limit of a catch-up while the disk has no reserve, and its journal is an ordinary one.
constexpr std::uint64_t kMaxUnreservedMergeBytes = 32 * kKibibyte;

Callback<UploadRecord> discard_record(Callback<> callback) {
  return [callback = std::move(callback)](const Expected<UploadRecord>& record) {
    callback(record.map([](const UploadRecord&) {}));
  };
}

bool is_unchanged(const ActiveUpload& upload, const UploadRecord& record) {
  return upload.stored.record.state == record.state && upload.get_copy() == record.copy;
}

// True if `merged` removes this disk's copy, or prepares that.
bool removes_copy(const UploadRecord& record, const UploadState& merged) {
  return !record.copy.is_absent() && (merged.removed_attempt != record.state.removed_attempt ||
                                      merged.fenced_attempt != record.state.fenced_attempt ||
                                      merged.removal_intent != record.state.removal_intent);
}

// True if the eviction of this disk's copy may depend on `merged`.
bool precedes_eviction(const UploadRecord& record, const UploadState& merged) {
  return !record.copy.is_absent() &&
         (merged.seal != record.state.seal || merged.is_complete() != record.state.is_complete() ||
          std::ranges::any_of(merged.exports, &ExportRecord::is_copy));
}

// The journal stores two copies of the record and of its entry in a RecordSet.
std::uint64_t estimate_journal_bytes(const upload::VersionKey& key, const UploadState& state) {
  constexpr std::uint64_t kEntryOverhead = 96;
  Buffer encoded_state;
  append_tagged(encoded_state, state);
  return 2 * (encoded_state.size() + 2 * (key.truck.size() + key.name.size() + kEntryOverhead));
}

Expected<> check_seal(const UploadRecord& record, const upload::Seal& seal) {
  Copy copy = record.copy;
  copy.apply_seal(seal);
  upload::Seal actual = record.state.seal.value_or(seal);
  if (const auto* mismatched = std::get_if<MismatchedCopy>(&copy.state);
      mismatched != nullptr && actual == seal) {
    actual = {mismatched->hash_state.byte_count, mismatched->hash_state.compute_digest()};
  }
  if (actual != seal) {
    return make_error(ErrorCause::kContentMismatch,
                      "the {} received bytes of {} have SHA-256 {}, expected {} and {} bytes",
                      actual.size, describe_upload(record.key), to_hex(actual.sha256),
                      to_hex(seal.sha256), seal.size);
  }
  if (copy.is_verified()) return {};
  return make_error(ErrorCause::kCancelled, "this server has {} intact bytes of the {} of {}",
                    copy.get_intact_size(), seal.size, describe_upload(record.key));
}

}  // namespace

template <typename Edit>
ActiveUpload& RecordEditor::enqueue_edit(upload::VersionKey&& key, bool commits_first, Edit edit,
                                         Callback<UploadRecord> callback) {
  return uploads_.enqueue_operation(
      std::move(key), commits_first,
      [this, edit = std::move(edit),
       callback = std::move(callback)](Expected<ActiveUpload*> upload) mutable {
        if (const auto& failure = parts_.index.get_failure()) upload = make_unexpected(*failure);
        if (const Expected<> result =
                upload.and_then([&](ActiveUpload* found) { return edit(*found); });
            !result) {
          return parts_.jobs.post_result(std::move(callback), make_unexpected(result.error()));
        }
        uploads_.report_record(**upload, std::move(callback));
      });
}

template <typename Edit>
void RecordEditor::enqueue_checked_edit(upload::VersionKey&& key, bool commits_first, Edit edit,
                                        Callback<UploadRecord> callback) {
  auto operation = [this, edit = std::move(edit),
                    callback = std::move(callback)](const Expected<ActiveUpload*>& found) mutable {
    if (!found) return parts_.jobs.post_result(callback, make_unexpected(found.error()));
    ActiveUpload& upload = **found;
    Expected<UploadRecord> result = edit(upload).map([&] { return upload.stored.record; });
    uploads_.call_when_durable(upload, [this, &upload, result = std::move(result),
                                        callback = std::move(callback)]() mutable {
      callback(std::move(result));
      --upload.user_count;
      uploads_.wake_upload(upload);
    });
  };
  cancel_eviction(key);
  ActiveUpload& upload =
      uploads_.enqueue_operation(std::move(key), commits_first, std::move(operation));
  upload.operations.back().needs_check = true;
  ++upload.user_count;
}

void RecordEditor::apply_merge(ActiveUpload& upload, const UploadState& state) {
  const UploadState& old_state = upload.stored.record.state;
  UploadState merged = merge_states(old_state, state);
  if (const auto writer_state = std::exchange(upload.writer_state, {})) {
    merged = merge_states(merged, *writer_state);
  }
  if (merged == old_state) return;
  StoredRecord stored = upload.stored;
  Copy& copy = stored.record.copy;
  const bool has_new_tombstone = merged.removed_attempt != old_state.removed_attempt;
  const bool is_seal_replaced = old_state.seal && old_state.seal != merged.seal;
  if (is_seal_replaced && old_state.seal) copy.revoke_seal(*old_state.seal);
  stored.record.state = std::move(merged);
  stored.is_processed = false;
  const UploadState& new_state = stored.record.state;
  if (new_state.is_removed() ||
      (has_new_tombstone && new_state.is_covered(stored.record.find_copy_owner())))
    return free_copy(upload, std::move(stored), DropReason::kRemoved);
  const bool has_covered_bytes =
      has_new_tombstone && std::ranges::any_of(upload.pending_chunks, [&](const auto& chunk) {
        return new_state.is_covered(chunk.attempt);
      });
  uploads_.write_record(upload, std::move(stored));
  if (has_covered_bytes) {
    writers_.fail_writers(
        upload, {ErrorCause::kRemoved, describe_upload(upload.get_key()) + " was removed"});
  } else if (is_seal_replaced) {
    writers_.fail_writers(
        upload, {ErrorCause::kCancelled, describe_upload(upload.get_key()) + " has a new Seal"});
  }
}

bool RecordEditor::claim_reserve(const UploadRecord& record, const UploadState& state,
                                 bool is_missed) {
  if (!parts_.index.is_reserve_missing()) {
    unreserved_merge_bytes_ = 0;
    return true;
  }
  const UploadState merged = merge_states(record.state, state);
  if (merged == record.state || removes_copy(record, merged)) return true;
  const bool is_before_eviction = precedes_eviction(record, merged);
  const bool is_fence = merged.fenced_attempt != record.state.fenced_attempt ||
                        merged.removal_intent != record.state.removal_intent;
  const std::uint64_t byte_count = estimate_journal_bytes(record.key, merged);
  // A journal record that exceeds the reserve would block all later ones.
  if (const std::optional<double> unused_fraction =
          parts_.index.get_unused_reserve_fraction(undurable_merge_bytes_ + byte_count)) {
    double floor = is_missed ? kCatchUpReserveFloor : kUploadReserveFloor;
    if (is_fence) floor = kFenceReserveFloor;
    if (merged.is_removed()) floor = kTombstoneReserveFloor;
    if (is_before_eviction) floor = kExportReserveFloor;
    if (*unused_fraction < floor) return false;
  } else if (!is_fence && !merged.is_removed() && !is_before_eviction) {
    if (!is_missed || unreserved_merge_bytes_ >= kMaxUnreservedMergeBytes) return false;
    unreserved_merge_bytes_ += byte_count;
  }
  undurable_merge_bytes_ += byte_count;
  parts_.index.begin_record();
  parts_.index.call_when_durable([this, byte_count] { undurable_merge_bytes_ -= byte_count; });
  return true;
}

Expected<> RecordEditor::try_merge(ActiveUpload& upload, const UploadState& state, bool is_missed) {
  if (!claim_reserve(upload.stored.record, state, is_missed)) {
    return make_error(
        ErrorCause::kNoSpace,
        "the server's disk is full: it records only removals and evictions (no space left)");
  }
  apply_merge(upload, state);
  return {};
}

void RecordEditor::merge_state(upload::VersionKey key, UploadState state, bool is_missed,
                               Callback<UploadRecord> callback) {
  const std::optional<upload::Seal> seal = state.seal;
  auto edit = [this, is_missed, state = std::move(state)](ActiveUpload& upload) -> Expected<> {
    if (state.seal) upload.queued_seal_size = UINT64_MAX;
    return try_merge(upload, state, is_missed);
  };
  ActiveUpload& upload = enqueue_edit(std::move(key), true, std::move(edit), std::move(callback));
  if (seal) upload.queued_seal_size = seal->size;
}

void RecordEditor::merge_age(upload::VersionKey key, const AgeMarker& marker, Duration age,
                             Callback<UploadRecord> callback) {
  const auto edit = [this, marker, age](ActiveUpload& upload) {
    const UploadRecord& record = upload.stored.record;
    const Duration uptime = parts_.records.get_uptime();
    // On a full disk it only joins a change that has claimed the reserve.
    if (marker.kind != AgeMarker::Kind::kAbsent && get_age_marker(record.state) == marker &&
        should_adopt_age(compute_age(record, uptime), age) &&
        (upload.is_dirty || !parts_.index.is_reserve_missing())) {
      StoredRecord stored = upload.stored;
      stored.record.age_anchor_ns = (uptime - std::min(age, kMaxProvenAge)).count();
      uploads_.write_record(upload, std::move(stored));
    }
    return Expected<>();
  };
  enqueue_edit(std::move(key), false, edit, std::move(callback));
}

void RecordEditor::erase_record(upload::VersionKey key, Callback<> callback) {
  const auto edit = [this](ActiveUpload& upload) {
    free_copy(upload, {.record = {.key = upload.get_key()}}, DropReason::kHandedOff);
    return Expected<>();
  };
  enqueue_edit(std::move(key), true, edit, discard_record(std::move(callback)));
}

void RecordEditor::drop_record(UploadRecord record, Callback<> callback) {
  upload::VersionKey key = record.key;
  auto edit = [this, record = std::move(record)](ActiveUpload& upload) {
    // The root's journal record precedes this one.
    HAUL_CHECK(parts_.records.find_root(record.key.truck, /*may_follow=*/false));
    if (is_unchanged(upload, record) && record.copy.get_stored_size() == 0 &&
        upload.user_count == 0 && upload.pending_size == 0 &&
        !upload.stored.is_member(RecordSet::kUnprocessed) && !parts_.index.is_reserve_missing()) {
      uploads_.write_record(upload, {.record = {.key = record.key}});
    }
    return Expected<>();
  };
  enqueue_edit(std::move(key), false, std::move(edit), discard_record(std::move(callback)));
}

void RecordEditor::mark_processed(UploadRecord record, Callback<> callback) {
  upload::VersionKey key = record.key;
  auto edit = [this, record = std::move(record)](ActiveUpload& upload) {
    // The mark only shortens later scans, so it may not use the reserve.
    if (is_unchanged(upload, record) && !parts_.index.is_reserve_missing())
      set_processed(upload, true);
    return Expected<>();
  };
  enqueue_edit(std::move(key), false, std::move(edit), discard_record(std::move(callback)));
}

void RecordEditor::mark_unprocessed(upload::VersionKey key, Callback<> callback) {
  const auto edit = [this](ActiveUpload& upload) {
    set_processed(upload, false);
    return Expected<>();
  };
  enqueue_edit(std::move(key), false, edit, discard_record(std::move(callback)));
}

void RecordEditor::set_processed(ActiveUpload& upload, bool is_processed) {
  if (!upload.stored.is_member(RecordSet::kAll)) return;
  StoredRecord stored = upload.stored;
  stored.is_processed = is_processed;
  uploads_.write_record(upload, std::move(stored));
}

void RecordEditor::begin_eviction(const upload::VersionKey& key) {
  if (evictable_keys_.size() >= kMaxEvictionCount) evictable_keys_.clear();
  const ActiveUpload* upload = uploads_.find_upload(key);
  if (upload == nullptr || upload->user_count == 0) evictable_keys_.insert(key);
}

void RecordEditor::cancel_eviction(const upload::VersionKey& key) {
  if (!evictable_keys_.empty()) evictable_keys_.erase(key);
}

void RecordEditor::adopt_copy(upload::VersionKey key, UploadState state, const Attempt& attempt,
                              Callback<UploadRecord> callback) {
  auto edit = [this, attempt, state = std::move(state)](ActiveUpload& upload) -> Expected<> {
    HAUL_TRY(try_merge(upload, state, /*is_missed=*/false));
    const UploadRecord& record = upload.stored.record;
    UploadState adoption = record.has_staged_bytes() ? record.make_promotion() : UploadState();
    adoption.add_synced_size(upload.get_copy().get_stored_size(), attempt);
    return try_merge(upload, adoption, /*is_missed=*/false);
  };
  enqueue_edit(std::move(key), true, std::move(edit), std::move(callback));
}

void RecordEditor::seal_copy(upload::VersionKey key, UploadState state,
                             Callback<UploadRecord> callback) {
  auto edit = [this, state = std::move(state)](ActiveUpload& upload) -> Expected<> {
    HAUL_CHECK(state.seal);
    if (const auto& failure = parts_.index.get_failure()) return make_unexpected(*failure);
    Expected<> checked = check_seal(upload.stored.record, *state.seal);
    if (checked) {
      apply_merge(upload, state);
    } else if (checked.error().cause == ErrorCause::kContentMismatch) {
      ++parts_.counters.hash_mismatch_count;
    }
    return checked;
  };
  enqueue_checked_edit(std::move(key), true, std::move(edit), std::move(callback));
}

void RecordEditor::check_copy(upload::VersionKey key, Callback<UploadRecord> callback) {
  enqueue_checked_edit(
      std::move(key), false, [](const ActiveUpload&) { return Expected<>(); }, std::move(callback));
}

void RecordEditor::drop_copy(UploadRecord record, DropReason reason,
                             Callback<UploadRecord> callback) {
  upload::VersionKey key = record.key;
  auto edit = [this, reason, record = std::move(record)](ActiveUpload& upload) {
    if (reason == DropReason::kEvicted &&
        (evictable_keys_.erase(record.key) == 0 || upload.pending_size > 0)) {
      return Expected<>();
    }
    if (is_unchanged(upload, record)) free_copy(upload, upload.stored, reason);
    return Expected<>();
  };
  enqueue_edit(std::move(key), false, std::move(edit), std::move(callback));
}

void RecordEditor::free_copy(ActiveUpload& upload, StoredRecord stored, DropReason reason) {
  if (!upload.get_copy().is_absent()) {
    for (const auto& observer : drop_observers_) observer(upload.stored.record, reason);
  }
  stored.copy_id = stored.padding_bytes = 0;
  stored.record.copy = {};
  stored.record.provenance = Provenance::kConfirmed;
  stored.record.staging_attempt = {};
  uploads_.write_record(upload, std::move(stored));
  const bool is_removal = reason == DropReason::kRemoved;
  Error error{is_removal ? ErrorCause::kRemoved : ErrorCause::kCancelled};
  if (!upload.writers.empty()) {
    error.message = describe_upload(upload.get_key()) +
                    (is_removal ? " was removed" : " no longer has a copy on this server");
  }
  writers_.fail_writers(upload, error);
}

void RecordEditor::add_drop_observer(
    std::function<void(const UploadRecord&, DropReason)> observer) {
  drop_observers_.push_back(std::move(observer));
}

}  // namespace haul::storage
