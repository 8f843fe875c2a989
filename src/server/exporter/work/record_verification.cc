#include "server/exporter/work/record_verification.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/manifest/manifest_check.h"
#include "server/exporter/object/object_inspection.h"
#include "server/exporter/work/object_check.h"
#include "server/exporter/work/version_purge.h"

namespace haul::exporter {
namespace {

using storage::ExportRecord;

constexpr std::uint64_t kMaxReadFailureCount = 16;  // About two minutes.

// What a removal has deleted before the version was sent again. Later attempts use other keys.
std::vector<std::string> list_deleted_keys(const KeyLayout& layout,
                                           const CommittedVersion& committed) {
  const storage::UploadState& state = committed.version.state;
  std::vector<std::string> keys;
  for (const ExportRecord& object : state.exports) {
    if (object.status != storage::ObjectStatus::kDeleted || !state.is_covered(object.attempt) ||
        !object.key.starts_with(layout.get_root()) || is_key_reused(committed, object.key))
      continue;
    keys.push_back(object.key);
    if (auto list_key = find_hash_list_key(object.key, object.size))
      keys.push_back(std::move(*list_key));
  }
  return keys;
}

// Those of `remove --keep-exported`.
std::vector<ExportRecord> list_kept_objects(const storage::UploadState& state) {
  std::vector<ExportRecord> objects = state.exports;
  std::erase_if(objects, [&](const ExportRecord& object) {
    return object.attempt > state.kept_attempt || !state.is_covered(object.attempt) ||
           object.status != storage::ObjectStatus::kVerified;
  });
  return objects;
}

class RecordVerification final : public Operation<VerificationResult> {
 public:
  RecordVerification(Context& context, ManifestWriter& manifests, ManifestChecker& manifest_checker,
                     bool is_last_try, upload::VersionKey key,
                     std::optional<storage::UploadState> cataloged_state, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifests_(manifests),
        manifest_checker_(manifest_checker),
        is_last_try_(is_last_try),
        key_(std::move(key)),
        cataloged_state_(std::move(cataloged_state)) {}

  void start() {
    context_.store.find_record(
        key_, bind_success_step([this](storage::UploadRecord record) {
          record_ = std::move(record);
          const bool is_counted = cataloged_state_ && !list_needed_objects(record_.state).empty();
          if (cataloged_state_)
            record_.state = storage::merge_states(record_.state, *cataloged_state_);
          // It has left for a segment since the scan.
          if (record_.state == storage::UploadState()) return finish(result_);
          objects_ = list_needed_objects(record_.state);
          result_.upload_count = objects_.empty() || is_counted ? 0 : 1;
          // Their owner may delete them at any time, except that a move must not lose them.
          if (!context_.archive.is_location_confirmed() &&
              context_.coordinator.get_archive_register().generation >
                  catalog::kImportedLocationGeneration)
            kept_objects_ = list_kept_objects(record_.state);
          check_next_kept_object();
        }));
  }

 private:
  void check_next_kept_object() {
    if (kept_objects_.empty()) return check_next_object();
    const ExportRecord object = std::move(kept_objects_.back());
    kept_objects_.pop_back();
    inspect_object(context_, {object.key, object.size, object.sha256, object.tag},
                   bind_step([this, object](const Expected<Inspection>& inspection) {
                     if (!record_outcome(get_outcome(inspection))) return;
                     if (inspection && !inspection->block_hashes.empty())
                       result_.read_size += object.size;
                     if (inspection && !inspection->is_intact()) {
                       result_.defects.push_back(
                           {object.key, "a removal has kept it, but it " + inspection->defect});
                     }
                     check_next_kept_object();
                   }));
  }

  void check_next_object() {
    if (objects_.empty()) return purge_objects();
    const ExportRecord object = std::move(objects_.back());
    objects_.pop_back();
    const auto handle_result = [this, object](const Expected<ExportRecord>& current) {
      if (!context_.target->has_reliable_tags() || !current || current->tag != object.tag) {
        result_.read_size += object.size;
      }
      if (current) return check_next_object();
      if (current.error().is_temporary()) return handle_failed_check(object, current.error());
      find_copy(object, current.error());
    };
    check_recorded_object(
        context_, key_, object,
        cataloged_state_ ? CheckDepth::kSegmentVerification : CheckDepth::kVerification,
        bind_step(handle_result));
  }

  void handle_failed_check(const ExportRecord& object, const Error& error) {
    if (!is_last_try_ ||
        (error.cause != ErrorCause::kUnavailable && error.cause != ErrorCause::kIo))
      return finish(make_unexpected(error));
    context_.target->head_object(
        kOwnerKey, bind_success_step([this, object, error] {
          find_copy(object, {ErrorCause::kDamaged, "it stays unreadable: " + error.message});
        }));
  }

  // It precedes the read, since a replica frees its copy only after it has recorded the new object.
  void find_copy(const ExportRecord& object, const Error& error) {
    auto read_state = bind_success_step([this, object, error](bool has_peer_copy) {
      context_.coordinator.read_version(
          key_, bind_success_step([=, this](const catalog::Version& committed) {
            handle_defect(object, error, committed.state, has_peer_copy);
          }));
    });
    if (object.is_partial || !object.sha256 || record_.copy.is_verified())
      return read_state(Expected<bool>(false));
    context_.coordinator.find_peer_copy(key_, {object.size, *object.sha256}, std::move(read_state));
  }

  // This disk may have missed a removal, or a later write of the object.
  void handle_defect(const ExportRecord& object, const Error& error,
                     const storage::UploadState& committed, bool has_peer_copy) {
    const std::vector<ExportRecord> needed = list_needed_objects(committed);
    const auto current = std::ranges::find(needed, object.key, &ExportRecord::key);
    if (current == needed.end() || committed.has_pending_intent()) return check_next_object();
    const bool is_lost = current->status != storage::ObjectStatus::kVerified;
    if (is_lost && find_covering_object(committed, record_.copy) != nullptr && !object.is_partial) {
      return check_next_object();
    }
    // Only the revision shows a later write: S3 gives equal bytes an equal tag.
    if (!is_lost && current->revision > object.revision) {
      objects_.push_back(*current);
      return check_next_object();
    }
    const auto rewrite_error =
        make_error(ErrorCause::kUnavailable, "object {} is being written again", object.key);
    if (is_lost && !object.is_partial &&
        (needs_object(committed, record_.copy) || (has_peer_copy && committed.is_complete())))
      return finish(rewrite_error);
    // Neither an unconfirmed location nor a failing read proves a loss, but only the record of one
    // starts the write from a copy.
    const bool may_record_loss = has_peer_copy ||
                                 (!object.is_partial && record_.copy.is_verified()) ||
                                 context_.coordinator.get_archive_register().round.accepts_loss;
    if (!is_lost && may_record_loss && error.cause == ErrorCause::kDamaged &&
        context_.archive.get_external_check() && context_.archive.is_writable()) {
      ExportRecord lost = *current;
      lost.status = storage::ObjectStatus::kLost;
      return context_.coordinator.commit_state(
          key_, {.exports = {lost}},
          bind_success_step([this, rewrite_error] { finish(rewrite_error); }));
    }
    result_.defects.push_back({object.key, error.message});
    check_next_object();
  }

  // A copy of the archive may precede the removal.
  void purge_objects() {
    const storage::UploadState& state = record_.state;
    if (state.kept_attempt >= state.removed_attempt) return check_entry();
    if (!state.is_removed()) {
      return read_committed_version(context_.coordinator, key_, state.seal,
                                    bind_success_step([this](const CommittedVersion& committed) {
                                      deleted_keys_ = list_deleted_keys(
                                          context_.archive.get_layout(), committed);
                                      repeat_next_deletion();
                                    }));
    }
    purge_version(context_, manifests_, key_, state.seal, bind_step([this](const auto& result) {
                    // A locked object of a removed version is surplus, not missing.
                    if (!result && result.error().cause == ErrorCause::kPermissionDenied) {
                      spdlog::warn("{} is removed, but keeps an object: {}",
                                   storage::describe_upload(key_), result.error().message);
                      return check_entry();
                    }
                    if (record_outcome(get_outcome(result))) check_entry();
                  }));
  }

  void repeat_next_deletion() {
    if (deleted_keys_.empty()) return check_entry();
    if (const Expected<> writable = context_.archive.check_writable(); !writable)
      return finish(make_unexpected(writable.error()));
    const std::string key = std::move(deleted_keys_.back());
    deleted_keys_.pop_back();
    context_.target->delete_object(key, bind_step([this](const Expected<>& result) {
                                     if (record_outcome(result)) repeat_next_deletion();
                                   }));
  }

  void check_entry() {
    if (cataloged_state_) return finish(std::move(result_));
    manifest_checker_.check_manifest({key_, record_.state},
                                     bind_step([this](const Expected<std::uint64_t>& read_size) {
                                       result_.read_size += read_size.value_or(0);
                                       if (record_outcome(get_outcome(read_size)))
                                         finish(std::move(result_));
                                     }));
  }

  // Returns false if it has ended the operation.
  bool record_outcome(const Expected<>& outcome) {
    if (outcome) return true;
    if (outcome.error().is_temporary()) {
      finish(make_unexpected(outcome.error()));
      return false;
    }
    result_.defects.push_back(
        {"", fmt::format("{}: {}", storage::describe_upload(key_), outcome.error().message)});
    return true;
  }

  Context& context_;
  ManifestWriter& manifests_;
  ManifestChecker& manifest_checker_;
  const bool is_last_try_;
  upload::VersionKey key_;
  const std::optional<storage::UploadState> cataloged_state_;
  storage::UploadRecord record_;
  std::vector<ExportRecord> objects_;       // Those that are not checked yet.
  std::vector<ExportRecord> kept_objects_;  // Likewise.
  std::vector<std::string> deleted_keys_;   // Likewise.
  VerificationResult result_;
};

}  // namespace

bool is_in_archive(const storage::UploadState& state) {
  return !state.exports.empty() || state.removed_attempt.is_set() || state.policy.revision > 0;
}

std::vector<ExportRecord> list_needed_objects(const storage::UploadState& state) {
  std::vector<ExportRecord> objects = state.exports;
  std::erase_if(objects, [&](const ExportRecord& object) {
    return state.is_covered(object.attempt) || object.status == storage::ObjectStatus::kDeleted ||
           (object.is_partial && state.is_complete());
  });
  return objects;
}

void verify_record(Context& context, ManifestWriter& manifests, ManifestChecker& manifest_checker,
                   const RetryTimer& timer, upload::VersionKey key,
                   std::optional<storage::UploadState> cataloged_state,
                   Callback<VerificationResult> callback) {
  start_operation<RecordVerification>(
      context, manifests, manifest_checker, timer.consecutive_failure_count >= kMaxReadFailureCount,
      std::move(key), std::move(cataloged_state), std::move(callback));
}

}  // namespace haul::exporter
