#include "server/exporter/work/version_export.h"

#include <spdlog/spdlog.h>

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/object/checksum_list.h"
#include "server/exporter/object/object_inspection.h"
#include "server/exporter/object/object_write.h"
#include "server/exporter/work/object_check.h"
#include "server/exporter/work/version_description.h"

namespace haul::exporter {
namespace {

// A verified write serves as the check before an eviction only for this long.
constexpr Duration kMaxEvidenceAge = 5s;
// The first manifest of an older version, such as a migrated one, need not follow a write.
constexpr Duration kMaxUnreadObjectAge = 10min;
// Supersedes the record of a deleted object with the same key, which an unread manifest may have.
constexpr std::uint32_t kUncheckedRevision = 1 << 16;

class VersionExport final : public Operation<> {
 public:
  VersionExport(Context& context, ManifestWriter& manifests, ContentChecker& checker,
                storage::UploadRecord record, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifests_(manifests),
        checker_(checker),
        record_(std::move(record)),
        layout_(context.archive.get_layout()),
        may_evict_(context.may_evict()) {}

  // A completion that relies on this copy after begin_eviction() cancels the eviction, and one
  // before it is in the state that is read here (models/evict.m, models/archive.m).
  void start() {
    if (may_evict_) context_.store.begin_eviction(record_.key);
    if (record_.state.is_complete() && needs_object(record_.state, record_.copy))
      return read_with_siblings();
    context_.coordinator.read_version(
        record_.key, bind_success_step([this](const catalog::SizedVersion& version) {
          select_object({.version = version, .size = version.committed_size},
                        /*has_read_siblings=*/false);
        }));
  }

 private:
  // Only the choice of a complete object's key needs them. Their result does not apply to another
  // Seal, at which select_object() stops. While the index is incomplete, old siblings may appear.
  void read_with_siblings() {
    const auto read_versions = context_.archive.is_index_complete()
                                   ? &catalog::Coordinator::read_for_export
                                   : &catalog::Coordinator::read_with_siblings;
    (context_.coordinator.*read_versions)(
        record_.key, record_.state.seal.value().sha256,
        bind_success_step([this](const catalog::VersionWithSiblings& read) {
          select_object({read.version, read.related, read.version.committed_size},
                        /*has_read_siblings=*/true);
        }));
  }

  void select_object(const CommittedVersion& committed, bool has_read_siblings) {
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return finish(writable);
    }
    version_ = committed.version;
    const storage::UploadState& state = version_.state;
    if (state.is_complete() != record_.state.is_complete() || state.seal != record_.state.seal ||
        state.has_pending_intent() || state.is_covered(find_owner())) {
      return merge_local_state();
    }
    if (const storage::ExportRecord* object = find_covering_object(state, record_.copy)) {
      object_ = *object;
      if (state.is_endangered(*object, find_owner()) && !needs_manifest(state))
        return merge_local_state();
      return needs_manifest(state) || object->attempt < find_owner() ? write_manifest()
                                                                     : check_object();
    }
    if (!needs_object(state, record_.copy)) return merge_local_state();
    if (state.is_complete()) {
      // The writer's commit may have reached this disk before the two that were read. Its object
      // is recorded, so store_copy() must not replace it as that of an unknown writer.
      const storage::UploadState merged =
          storage::merge_states(state, {.exports = record_.state.exports});
      if (const storage::ExportRecord* object = find_covering_object(merged, record_.copy)) {
        object_ = *object;
        return write_manifest();
      }
      return has_read_siblings ? write_object(plan_complete_object(layout_, committed))
                               : read_with_siblings();
    }
    // An export record raises the size that queries return, even after the loss of its object
    // (models/prefix.m).
    if (record_.copy.get_stored_size() > committed.size) {
      return finish(make_error(ErrorCause::kUnavailable,
                               "only {} of the {} stored bytes are committed", committed.size,
                               record_.copy.get_stored_size()));
    }
    compute_checksum_list(
        context_, record_.key, state.latest_attempt, record_.copy.get_stored_size(),
        bind_success_step([this](Buffer list) { write_checksum_list(std::move(list)); }));
  }

  // Of the bytes that this disk exports. An attempt that has not adopted them gets no object.
  [[nodiscard]] storage::Attempt find_owner() const {
    storage::UploadRecord record = record_;
    record.state = storage::merge_states(record.state, version_.state);
    const bool has_bytes = record.copy.get_stored_size() > 0 || !record.state.is_complete();
    return std::min(version_.state.latest_attempt,
                    has_bytes ? record.find_copy_owner() : record.state.completions.back().attempt);
  }

  void write_checksum_list(Buffer list) {
    const std::uint64_t size = record_.copy.get_stored_size();
    const std::optional<Sha256State> hash = record_.copy.get_hash_state();
    storage::ExportRecord object{
        .key = layout_.make_partial_key(version_, size, list),
        .attempt = find_owner(),
        .size = size,
        .is_partial = true,
        .sha256 = hash ? hash->compute_digest() : record_.state.seal->sha256};
    if (const storage::ExportRecord* lost = find_export_record(version_.state, object.key)) {
      object.revision = lost->revision + 1;
    }
    store_metadata(context_, *find_checksum_list_key(object.key), Payload::create(std::move(list)),
                   bind_success_step([this, object] { write_intent(object); }));
  }

  void write_intent(const storage::ExportRecord& object) {
    const std::string name = object.key.substr(layout_.make_partial_prefix(version_).size());
    store_metadata(context_, layout_.make_intent_directory(version_) + name,
                   Payload::create({'\n'}),
                   bind_success_step([this, object] { check_removal(object); }));
  }

  // A removal commits its intent and then lists these, so one of the two sees the other.
  void check_removal(const storage::ExportRecord& object) {
    if (!context_.target->may_have_locks()) return write_object(object);
    context_.coordinator.read_version(
        record_.key, bind_success_step([this, object](const catalog::Version& committed) {
          if (committed.state.removal_intent == version_.state.removal_intent) {
            return write_object(object);
          }
          version_ = committed;
          merge_local_state();
        }));
  }

  void write_object(storage::ExportRecord object, const std::string& replaced_tag = "") {
    object_ = std::move(object);
    object_->is_copy = may_evict_;
    if (!context_.archive.is_index_complete()) {
      object_->revision = std::max(object_->revision, kUncheckedRevision);
    }
    ObjectHeader header = make_object_header(version_, *object_);
    header.replaced_tag = replaced_tag;
    store_copy(context_, record_.key, {object_->size, *object_->sha256}, std::move(header),
               context_.defer_callback(bind_success_step(
                   [this](const StoredObject& stored) { handle_stored_object(stored); })));
  }

  void handle_stored_object(const StoredObject& stored) {
    object_->tag = stored.tag;
    has_written_ = stored.was_written;
    evidence_expiry_time_ = context_.jobs.get_time() + kMaxEvidenceAge;
    if (stored.was_written) {
      ++context_.statistics.exported_object_count;
      context_.statistics.exported_byte_count += object_->size;
    }
    write_manifest();
  }

  // The manifest precedes the record, so a rebuild finds every version that was evicted.
  void write_manifest() {
    storage::UploadState& state = version_.state;
    // A tombstone for the earlier attempts may be in flight, and must not hide the object.
    if (!state.is_endangered(*object_, find_owner()))
      object_->attempt = std::max(object_->attempt, find_owner());
    state = storage::merge_states(state, {.exports = {*object_}});
    if (state.is_complete()) state.archived_attempt = state.completions.back().attempt;
    manifests_.write_entry(version_, bind_success_step([this](storage::ManifestReference manifest) {
                             version_.state.manifest = manifest;
                             check_object();
                           }));
  }

  void check_object() {
    if (!may_evict_ || record_.copy.get_stored_size() == 0 || version_.state.is_retained(*object_))
      return merge_local_state();
    if (context_.jobs.get_time() < evidence_expiry_time_) return evict_copy();
    // The speculative bytes of a repeated upload, which has the object read anyway.
    if (object_->is_copy && !object_->is_partial &&
        record_.copy.get_stored_size() < object_->size) {
      return checker_.check_object(record_.key, *object_, /*observer=*/nullptr,
                                   bind_step([this](const Expected<>& result) {
                                     result ? evict_copy() : handle_failed_check(result.error());
                                   }));
    }
    check_recorded_object(context_, record_.key, *object_, select_check_depth(),
                          bind_step([this](const Expected<storage::ExportRecord>& object) {
                            if (!object) return handle_failed_check(object.error());
                            object_ = *object;
                            evict_copy();
                          }));
  }

  // Spares the other replicas a download directly after the export.
  [[nodiscard]] CheckDepth select_check_depth() const {
    const bool may_be_writer = evidence_expiry_time_ != TimePoint{} ||
                               context_.coordinator.get_replica_rank(record_.key.truck) <= 0U;
    const bool has_evidence =
        !may_be_writer && object_->is_copy && is_recently_exported(context_, record_.state);
    return has_evidence ? CheckDepth::kTag : CheckDepth::kContent;
  }

  // The committed loss makes the next run write the object again.
  void handle_failed_check(const Error& error) {
    if (error.cause == ErrorCause::kDamaged) return finish({});
    if (!can_replace_object()) return finish(make_unexpected(error));
    ExpectedObject expected{object_->key, object_->size, object_->sha256};
    expected.is_replaceable = true;
    inspect_object(context_, std::move(expected),
                   bind_step([this, error](const Expected<Inspection>& inspection) {
                     if (!inspection || inspection->is_intact() || inspection->tag.empty())
                       return finish(make_unexpected(error));
                     replace_object(inspection->tag, inspection->defect);
                   }));
  }

  // One run writes once, so that repeated writes have the delays of a failure.
  [[nodiscard]] bool can_replace_object() const {
    return has_object_bytes() && evidence_expiry_time_ == TimePoint{} &&
           context_.archive.is_writable();
  }

  [[nodiscard]] bool has_object_bytes() const {
    const std::optional<Sha256State> hash = record_.copy.get_hash_state();
    return record_.copy.get_stored_size() == object_->size && !record_.copy.is_damaged() &&
           (object_->is_partial ? hash && hash->compute_digest() == object_->sha256
                                : record_.copy.is_verified());
  }

  void replace_object(const std::string& tag, std::string_view defect) {
    spdlog::warn("object {} is written again, since it {}", object_->key, defect);
    storage::ExportRecord object = *object_;
    ++object.revision;
    write_object(std::move(object), tag);
  }

  // Nobody aborts an upload that may have the object's bytes, so the listing has each such upload.
  // A writer knows that its own has ended, and a later writer has a copy.
  void evict_copy() {
    if (has_written_ || !may_share_parts(*context_.target, object_->tag) || !has_object_bytes())
      return drop_copy();
    context_.target->list_uploads(
        object_->key,
        context_.defer_callback(bind_success_step([this](const std::vector<std::string>& ids) {
          if (ids.empty()) return drop_copy();
          const char* defect = "may share its bytes with an open multipart upload";
          if (can_replace_object()) return replace_object(object_->tag, defect);
          finish(make_error(ErrorCause::kUnavailable, "object {} {}", object_->key, defect));
        })));
  }

  void drop_copy() {
    context_.store.merge_state(
        record_.key, storage::merge_states(version_.state, {.exports = {*object_}}),
        bind_success_step([this](storage::UploadRecord record) {
          if (!context_.archive.is_writable() || record.copy != record_.copy ||
              record.state.is_covered(object_->attempt) ||
              record.find_copy_owner() > object_->attempt ||
              record.state.removal_intent != version_.state.removal_intent ||
              record.state.is_complete() != version_.state.is_complete() ||
              find_export_record(record.state, object_->key)->status !=
                  storage::ObjectStatus::kVerified) {
            return finish({});
          }
          context_.store.drop_copy(std::move(record), storage::DropReason::kEvicted,
                                   bind_success_step([this](const storage::UploadRecord& result) {
                                     context_.statistics.evicted_upload_count +=
                                         result.copy.is_absent() ? 1 : 0;
                                     finish({});
                                   }));
        }));
  }

  // This disk need not be one of the two that were read or that committed.
  void merge_local_state() {
    context_.store.merge_state(record_.key, version_.state,
                               bind_success_step([this] { finish({}); }));
  }

  Context& context_;
  ManifestWriter& manifests_;
  ContentChecker& checker_;
  storage::UploadRecord record_;  // As the queue found it.
  KeyLayout layout_;
  // As of the start: an object that was written before a mount is not a copy.
  bool may_evict_;
  catalog::Version version_;  // Committed, apart from the changes that are being made.
  std::optional<storage::ExportRecord> object_;
  TimePoint evidence_expiry_time_;
  bool has_written_ = false;
};

}  // namespace

// A version's first manifest follows the verified write, and a writer that evicts reads the object
// if that manifest is late.
bool is_recently_exported(const Context& context, const storage::UploadState& state) {
  const auto is_within = [&](std::int64_t unix_seconds, Duration max_age) {
    return std::abs(context.store.get_unix_seconds() - unix_seconds) < max_age / 1s;
  };
  return state.is_complete() && state.manifest && state.manifest->revision == 1 &&
         is_within(state.manifest->unix_seconds, kMaxEvidenceAge) &&
         is_within(state.completions.front().unix_seconds, kMaxUnreadObjectAge);
}

void export_version(Context& context, ManifestWriter& manifests, ContentChecker& checker,
                    storage::UploadRecord record, Callback<> callback) {
  start_operation<VersionExport>(context, manifests, checker, std::move(record),
                                 std::move(callback));
}

}  // namespace haul::exporter
