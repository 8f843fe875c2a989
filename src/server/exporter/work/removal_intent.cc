#include "server/exporter/work/removal_intent.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/identity/archive_owner.h"

namespace haul::exporter {
namespace {

using catalog::LockStatus;
using storage::ExportRecord;
using storage::UploadState;

// The one that readers need is last, so the version stays readable after a refusal of any.
std::deque<std::string> list_undeleted_keys(const UploadState& state) {
  std::vector<ExportRecord> objects = state.exports;
  std::ranges::stable_sort(objects, {}, [needed = state.find_object()](const ExportRecord& object) {
    return std::tuple(needed != nullptr && needed->key == object.key, object.size);
  });
  std::deque<std::string> keys;
  for (const ExportRecord& object : objects) {
    if (is_undeleted(state, object)) keys.push_back(object.key);
  }
  return keys;
}

class LockCheck final : public Operation<catalog::LockReport> {
 public:
  LockCheck(Context& context, const UploadState& state, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), keys_(list_undeleted_keys(state)) {}

  void start() {
    if (!context_.target || !context_.target->may_have_locks()) {
      return context_.jobs.post(bind_step([this] { finish(report_); }));
    }
    // Another location's answer says nothing about the objects.
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return context_.jobs.post(
          bind_step([this, error = writable.error()] { finish(make_unexpected(error)); }));
    }
    if (keys_.empty()) keys_.emplace_back();
    check_next_key();
  }

 private:
  void check_next_key() {
    if (keys_.empty()) return finish(report_);
    context_.target->check_lock(keys_.front(), bind_success_step([this](LockStatus status) {
                                  if (status == LockStatus::kLocked)
                                    report_.locked_keys.push_back(keys_.front());
                                  report_.status = std::max(report_.status, status);
                                  keys_.pop_front();
                                  check_next_key();
                                }));
  }

  Context& context_;
  std::deque<std::string> keys_;
  catalog::LockReport report_;
};

class IntentExecution final : public Operation<UploadState> {
 public:
  IntentExecution(Context& context, ManifestWriter& manifests, catalog::Version version,
                  ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifests_(manifests),
        intent_(version.state.removal_intent),
        committed_{std::move(version)} {}

  // A later attempt also commits and then reads, so one of the two sees the other.
  void start() {
    context_.coordinator.commit_state(
        get_key(), {.latest_attempt = intent_.attempt, .removal_intent = intent_},
        context_.defer_callback(bind_success_step([this] {
          read_committed_version(
              context_.coordinator, get_key(), get_state().seal,
              context_.defer_callback(bind_success_step([this](CommittedVersion committed) {
                committed_ = std::move(committed);
                inspect_archive();
              })));
        })));
  }

 private:
  [[nodiscard]] const upload::VersionKey& get_key() const { return committed_.version.key; }
  [[nodiscard]] const UploadState& get_state() const { return committed_.version.state; }
  [[nodiscard]] bool has_later_attempt() const {
    return get_state().latest_attempt > intent_.attempt;
  }

  void inspect_archive() {
    if (get_state().is_covered(intent_.attempt)) return finish(make_tombstone());
    if (get_state().removal_intent != intent_)
      return finish(make_unexpected(describe_cancellation("")));
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return finish(make_unexpected(writable.error()));
    }
    const KeyLayout& layout = context_.archive.get_layout();
    if (!layout.is_owner || !has_migrated_attempt(get_state())) return plan_keys(false);
    find_other_cluster(*context_.target, layout.cluster_id,
                       bind_success_step([this](bool is_shared) { plan_keys(is_shared); }));
  }

  // Only the objects with the version's bytes. The purge after the tombstone deletes the others.
  void plan_keys(bool is_shared) {
    const KeyLayout& layout = context_.archive.get_layout();
    keys_ = list_undeleted_keys(get_state());
    if (has_later_attempt()) {
      if (keys_.empty()) return cancel_intent("");
      keys_ = {keys_.back()};
      return cancel_if_present("");
    }
    // An export may have written its object, and not yet the record.
    if (get_state().is_complete() && find_covering_object(get_state(), {}) == nullptr) {
      const std::string key = plan_complete_object(layout, committed_).key;
      if (find_export_record(get_state(), key) == nullptr) keys_.push_back(key);
    }
    CommittedVersion removed = committed_;
    removed.version.state = storage::merge_states(get_state(), make_tombstone());
    const DeletionPlan plan = plan_deletion(layout, removed, {.is_shared = is_shared});
    std::erase_if(keys_, [&](const std::string& key) {
      return !plan.deleted_keys.contains(key) || is_key_reused(committed_, key);
    });
    write_manifest([this] { delete_next_object(); });
  }

  // A rebuild must restore neither a version without its object, nor a cancelled intent. Only a
  // deletion can make room in a full archive.
  void write_manifest(std::function<void()> next_step) {
    if (!get_state().manifest && get_state().exports.empty()) return next_step();
    manifests_.write_removal(committed_.version,
                             bind_step([this, next_step = std::move(next_step)](
                                           const Expected<storage::ManifestReference>& manifest) {
                               if (manifest) committed_.version.state.manifest = *manifest;
                               if (manifest || manifest.error().cause == ErrorCause::kNoSpace)
                                 return next_step();
                               finish(make_unexpected(manifest.error()));
                             }));
  }

  void delete_next_object() {
    if (keys_.empty()) return finish(make_tombstone());
    context_.target->delete_object(
        keys_.front(), bind_step([this](const Expected<>& result) { handle_deletion(result); }));
  }

  void handle_deletion(const Expected<>& result) {
    if (!result && result.error().cause == ErrorCause::kPermissionDenied) {
      return cancel_if_present(result.error().message);
    }
    if (!result) return finish(make_unexpected(result.error()));
    if (const ExportRecord* object = find_export_record(get_state(), keys_.front())) {
      deleted_objects_.push_back(*object);
      deleted_objects_.back().status = storage::ObjectStatus::kDeleted;
    }
    keys_.pop_front();
    delete_next_object();
  }

  // Another server may have deleted the object, and crashed before the tombstone.
  void cancel_if_present(const std::string& refusal) {
    check_existence(*context_.target, keys_.front(),
                    bind_success_step([this, refusal](bool exists) {
                      if (exists) return cancel_intent(refusal);
                      keys_.pop_front();
                      delete_next_object();
                    }));
  }

  void cancel_intent(const std::string& refusal) {
    committed_.version.state = storage::merge_states(
        get_state(), {.exports = deleted_objects_,
                      .removal_intent = {intent_.attempt, intent_.number, /*is_cancelled=*/true}});
    write_manifest([this, error = describe_cancellation(refusal)] {
      context_.coordinator.commit_state(get_key(), get_state(), bind_success_step([this, error] {
                                          finish(make_unexpected(error));
                                        }));
    });
  }

  // `refusal` is empty unless the archive has refused this server's request.
  [[nodiscard]] Error describe_cancellation(const std::string& refusal) const {
    const std::string version = storage::describe_upload(get_key());
    if (has_later_attempt() || get_state().has_pending_intent()) {
      return {ErrorCause::kUnavailable,
              version + " was opened or removed again during its removal; repeat the removal"};
    }
    const std::deque<std::string> keys = list_undeleted_keys(get_state());
    return {ErrorCause::kPermissionDenied,
            fmt::format("{} stays, since the archive refuses to delete a locked object: {}",
                        version, refusal.empty() && !keys.empty() ? keys.back() : refusal)};
  }

  [[nodiscard]] UploadState make_tombstone() const {
    UploadState covered = get_state();
    covered.latest_attempt = intent_.attempt;
    UploadState tombstone = covered.make_tombstone(/*keeps_objects=*/false);
    tombstone.exports = deleted_objects_;
    return tombstone;
  }

  Context& context_;
  ManifestWriter& manifests_;
  const storage::RemovalIntent intent_;
  CommittedVersion committed_;
  std::deque<std::string> keys_;  // Still to be deleted.
  std::vector<ExportRecord> deleted_objects_;
};

}  // namespace

void check_version_locks(Context& context, const catalog::Version& version,
                         Callback<catalog::LockReport> callback) {
  start_operation<LockCheck>(context, version.state, std::move(callback));
}

void apply_removal_intent(Context& context, ManifestWriter& manifests, catalog::Version version,
                          Callback<UploadState> callback) {
  start_operation<IntentExecution>(context, manifests, std::move(version), std::move(callback));
}

}  // namespace haul::exporter
