#include "server/exporter/work/version_purge.h"

#include <algorithm>

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/identity/archive_owner.h"
#include "server/exporter/work/chunk_deletion.h"

namespace haul::exporter {
namespace {

class VersionPurge final : public Operation<std::vector<std::string>> {
 public:
  VersionPurge(Context& context, ManifestWriter& manifests, CommittedVersion committed,
               bool needs_read, ResultCallback callback)
      : Operation([&context, entry = context.purged_keys.insert(committed.version.key),
                   callback = std::move(callback)](Expected<std::vector<std::string>> result) {
          context.purged_keys.erase(entry);
          callback(std::move(result));
        }),
        context_(context),
        manifests_(manifests),
        needs_read_(needs_read),
        committed_(std::move(committed)) {}

  void start() {
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return context_.jobs.post(
          bind_step([this, error = writable.error()] { finish(make_unexpected(error)); }));
    }
    layout_ = context_.archive.get_layout();
    needs_read_ ? read_state(&VersionPurge::inspect_archive) : inspect_archive();
  }

 private:
  [[nodiscard]] const storage::UploadState& get_state() const { return committed_.version.state; }

  void read_state(void (VersionPurge::*next_step)()) {
    read_committed_version(context_.coordinator, committed_.version.key, get_state().seal,
                           bind_success_step([this, next_step](CommittedVersion committed) {
                             committed_ = std::move(committed);
                             (this->*next_step)();
                           }));
  }

  // The read has delivered the register. Deleting a missing key succeeds in a former archive too.
  void inspect_archive() {
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return finish(make_unexpected(writable.error()));
    }
    // A copy of the archive may have brought back chunks whose deletion is recorded.
    if (!get_state().chunk_sets.empty() && !std::exchange(are_chunks_deleted_, true))
      return delete_chunks(context_, committed_.version,
                           bind_success_step([this] { inspect_archive(); }));
    if (!get_state().is_removed()) return write_manifest();
    unlisted_prefixes_ = list_partial_prefixes(layout_, committed_.version);
    if (!layout_.is_owner || !has_migrated_attempt(get_state())) return list_partial_keys("");
    find_other_cluster(*context_.target, layout_.cluster_id,
                       bind_success_step([this](bool is_shared) {
                         findings_.is_shared = is_shared;
                         list_partial_keys("");
                       }));
  }

  // The key of a prefix that was never recorded cannot be derived. A listed key may belong to an
  // attempt that began after the read, so the state is then read again.
  void list_partial_keys(const std::string& after) {
    if (unlisted_prefixes_.empty()) {
      return list_intents("");
    }
    list_keys(*unlisted_prefixes_.begin(), after,
              bind_success_step([this](const KeyPage& page) { handle_partial_keys(page); }));
  }

  void list_keys(const std::string& prefix, const std::string& after, Callback<KeyPage> callback) {
    if (after.empty()) return context_.target->list_rare_objects(prefix, std::move(callback));
    context_.target->list_objects(prefix, after, std::move(callback));
  }

  void handle_partial_keys(const KeyPage& page) {
    for (const std::string& key : page.keys) {
      if (const auto generation = find_partial_generation(key, *unlisted_prefixes_.begin())) {
        findings_.partial_keys[key] = *generation;
      }
    }
    if (page.is_truncated) return list_partial_keys(page.keys.back());
    unlisted_prefixes_.erase(unlisted_prefixes_.begin());
    list_partial_keys("");
  }

  void list_intents(const std::string& after) {
    list_keys(layout_.make_intent_directory(committed_.version), after,
              bind_success_step([this](const KeyPage& page) { handle_intents(page); }));
  }

  // Deleting the key of an intent also deletes the parts that a killed server has left.
  void handle_intents(const KeyPage& page) {
    const std::string prefix = layout_.make_partial_prefix(committed_.version);
    for (const std::string& intent_key : page.keys) {
      const std::string key = prefix + intent_key.substr(intent_key.rfind('/') + 1);
      if (const auto generation = find_partial_generation(key, prefix)) {
        findings_.partial_keys[key] = *generation;
        findings_.intent_keys.push_back(intent_key);
      }
    }
    if (page.is_truncated) return list_intents(page.keys.back());
    if (findings_.partial_keys.empty()) return write_manifest();
    read_state(&VersionPurge::write_manifest);
  }

  // It precedes the deletion, so that a rebuild never restores a version without its object.
  void write_manifest() {
    const auto is_undeleted_copy = [](const storage::ExportRecord& object) {
      return object.is_copy && object.status != storage::ObjectStatus::kDeleted;
    };
    const auto copy = std::ranges::find_if(get_state().exports, is_undeleted_copy);
    if (!context_.archive.get_external_check() && !context_.archive.has_mount_token() &&
        copy != get_state().exports.end() && !std::exchange(is_copy_sought_, true)) {
      return find_moved_copy(copy->key, context_.archive.get_external_check().error());
    }
    plan_ = plan_deletion(layout_, committed_, findings_);
    if (get_state().purged_attempt >= get_state().removed_attempt) return delete_next_object();
    manifests_.write_removal(
        committed_.version, bind_step([this](const Expected<storage::ManifestReference>& manifest) {
          handle_manifest(manifest);
        }));
  }

  // The target is not external. It is still the archive if it was moved with its objects.
  void find_moved_copy(const std::string& key, const Error& mount_error) {
    context_.target->head_object(key,
                                 bind_step([this, mount_error](const Expected<ObjectInfo>& info) {
                                   info ? write_manifest() : finish(make_unexpected(mount_error));
                                 }));
  }

  // Only a deletion can make room in a full archive. The purge then still needs the manifest.
  void handle_manifest(const Expected<storage::ManifestReference>& manifest) {
    if (manifest) {
      changes_.manifest = *manifest;
    } else if (manifest.error().cause == ErrorCause::kNoSpace) {
      is_manifest_deferred_ = true;
    } else {
      return finish(make_unexpected(manifest.error()));
    }
    delete_next_object();
  }

  void write_deferred_manifest() {
    manifests_.write_removal(
        committed_.version, bind_step([this](const Expected<storage::ManifestReference>& manifest) {
          if (manifest) changes_.manifest = *manifest;
          if (!manifest) failure_ = manifest.error();
          commit_changes();
        }));
  }

  // One locked object does not keep the others. The prefixes come last, since a repeated purge
  // plans by them.
  void delete_next_object() {
    if (plan_.deleted_keys.empty()) return find_next_kept_object();
    const std::string key = plan_.deleted_keys.extract(std::prev(plan_.deleted_keys.end())).value();
    if (is_key_reused(committed_, key)) return handle_deletion(key, {});
    auto handle_result = classify_refusal(
        *context_.target, key,
        bind_step([this, key](const Expected<>& result) { handle_deletion(key, result); }));
    const std::optional<upload::Seal>& seal = get_state().seal;
    if (seal && seal->size <= std::min(kMinPartSize, context_.config.part_bytes)) {
      return context_.target->delete_small_object(key, std::move(handle_result));
    }
    context_.target->delete_object(key, std::move(handle_result));
  }

  void handle_deletion(const std::string& key, const Expected<>& result) {
    if (!result) {
      // A lock does not hide another failure.
      const bool is_lock = result.error().cause == ErrorCause::kPermissionDenied;
      failure_ = {failure_ && is_lock ? failure_->cause : result.error().cause,
                  (failure_ ? failure_->message + "; " : "") + result.error().message};
      if (failure_->is_temporary()) return commit_changes();
    } else if (const storage::ExportRecord* object = find_export_record(get_state(), key)) {
      changes_.exports.push_back(*object);
      changes_.exports.back().status = storage::ObjectStatus::kDeleted;
    }
    delete_next_object();
  }

  void find_next_kept_object() {
    if (plan_.kept_keys.empty()) return commit_changes();
    const std::string key = plan_.kept_keys.extract(plan_.kept_keys.begin()).value();
    if (const storage::ExportRecord* object = find_export_record(get_state(), key)) {
      changes_.kept_attempt = std::max(changes_.kept_attempt, object->attempt);
    }
    context_.target->head_object(key, bind_step([this, key](const Expected<ObjectInfo>& info) {
                                   if (info) {
                                     kept_keys_.push_back(key);
                                   } else if (info.error().cause != ErrorCause::kNotFound) {
                                     failure_ = info.error();
                                   }
                                   find_next_kept_object();
                                 }));
  }

  void commit_changes() {
    if (std::exchange(is_manifest_deferred_, false)) return write_deferred_manifest();
    if (failure_) changes_.kept_attempt = {};
    if (!failure_) changes_.purged_attempt = get_state().removed_attempt;
    if (storage::includes_state(get_state(), changes_)) return report_result();
    context_.coordinator.commit_state(committed_.version.key,
                                      storage::merge_states(get_state(), changes_),
                                      bind_success_step([this] { report_result(); }));
  }

  void report_result() {
    if (failure_) return finish(make_unexpected(*failure_));
    const storage::UploadState state = storage::merge_states(get_state(), changes_);
    if (const storage::ExportRecord* object = find_retained_object(state)) {
      return finish(make_error(ErrorCause::kUnavailable,
                               "object {} remains, since the file is being sent again; repeat the "
                               "removal",
                               object->key));
    }
    finish(std::move(kept_keys_));
  }

  Context& context_;
  ManifestWriter& manifests_;
  const bool needs_read_;
  KeyLayout layout_;
  CommittedVersion committed_;
  std::set<std::string> unlisted_prefixes_;
  ArchiveFindings findings_;
  DeletionPlan plan_;
  storage::UploadState changes_;
  std::vector<std::string> kept_keys_;
  bool are_chunks_deleted_ = false;
  bool is_copy_sought_ = false;
  bool is_manifest_deferred_ = false;
  std::optional<Error> failure_;
};

}  // namespace

void purge_version(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                   const std::optional<upload::Seal>& expected_seal,
                   Callback<std::vector<std::string>> callback) {
  start_operation<VersionPurge>(context, manifests,
                                CommittedVersion{{std::move(key), {.seal = expected_seal}}},
                                /*needs_read=*/true, std::move(callback));
}

void purge_committed_version(Context& context, ManifestWriter& manifests,
                             CommittedVersion committed,
                             Callback<std::vector<std::string>> callback) {
  start_operation<VersionPurge>(context, manifests, std::move(committed), /*needs_read=*/false,
                                std::move(callback));
}

}  // namespace haul::exporter
