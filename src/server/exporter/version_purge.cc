#include "server/exporter/version_purge.h"

#include <algorithm>

#include "server/exporter/operation.h"
#include "server/exporter/version_rules.h"

namespace haul::exporter {
namespace {

class VersionPurge final : public Operation<std::vector<std::string>> {
 public:
  VersionPurge(Context& context, ManifestWriter& manifests, catalog::Version version,
               ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        manifests_(manifests),
        committed_{std::move(version)} {}

  void start() {
    if (!context_.layout) {
      return context_.jobs.post(
          bind_step([this, error = context_.layout.error()] { finish(make_unexpected(error)); }));
    }
    layout_ = *context_.layout;
    read_state(&VersionPurge::list_partial_keys);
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

  // The key of a prefix that was never recorded cannot be derived. A listed key may belong to an
  // attempt that began after the read, so the state is then read again.
  void list_partial_keys() {
    if (!get_state().is_removed()) return write_manifest();
    context_.target->list_objects(layout_.make_partial_prefix(committed_.version),
                                  partial_keys_.empty() ? "" : partial_keys_.back(),
                                  bind_success_step([this](const KeyPage& page) {
                                    partial_keys_.insert(partial_keys_.end(), page.keys.begin(),
                                                         page.keys.end());
                                    if (page.is_truncated) return list_partial_keys();
                                    if (partial_keys_.empty()) return write_manifest();
                                    read_state(&VersionPurge::write_manifest);
                                  }));
  }

  // It precedes the deletion, so that a rebuild never restores a version without its object.
  void write_manifest() {
    if (!context_.external_check &&
        std::ranges::any_of(get_state().exports, &storage::ExportRecord::is_copy)) {
      return finish(make_unexpected(context_.external_check.error()));
    }
    plan_ = plan_deletion(layout_, committed_, partial_keys_);
    if (get_state().purged_attempt >= get_state().removed_attempt) return delete_next_object();
    manifests_.write_entry(committed_.version,
                           bind_success_step([this](storage::ManifestReference manifest) {
                             changes_.manifest = manifest;
                             delete_next_object();
                           }));
  }

  // One locked object does not keep the others.
  void delete_next_object() {
    if (plan_.deleted_keys.empty()) return find_next_kept_object();
    const std::string key = plan_.deleted_keys.extract(plan_.deleted_keys.begin()).value();
    context_.target->delete_object(
        key, bind_step([this, key](const Expected<>& result) {
          if (!result) {
            failure_ = {result.error().cause,
                        (failure_ ? failure_->message + "; " : "") + result.error().message};
            if (failure_->is_temporary()) return commit_changes();
          } else if (const storage::ExportRecord* object = find_export_record(get_state(), key)) {
            changes_.exports.push_back(*object);
            changes_.exports.back().status = storage::ObjectStatus::kDeleted;
          }
          delete_next_object();
        }));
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
    if (failure_) changes_.kept_attempt = {};
    if (!failure_) changes_.purged_attempt = get_state().removed_attempt;
    if (storage::includes_state(get_state(), changes_)) return report_result();
    context_.coordinator.commit_state(committed_.version.key,
                                      storage::merge_states(get_state(), changes_),
                                      bind_success_step([this] { report_result(); }));
  }

  void report_result() {
    if (failure_) return finish(make_unexpected(*failure_));
    finish(std::move(kept_keys_));
  }

  Context& context_;
  ManifestWriter& manifests_;
  KeyLayout layout_;
  CommittedVersion committed_;
  std::vector<std::string> partial_keys_;
  DeletionPlan plan_;
  storage::UploadState changes_;
  std::vector<std::string> kept_keys_;
  std::optional<Error> failure_;
};

}  // namespace

void purge_version(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                   const std::optional<upload::Seal>& expected_seal,
                   Callback<std::vector<std::string>> callback) {
  start_operation<VersionPurge>(context, manifests,
                                catalog::Version{std::move(key), {.seal = expected_seal}},
                                std::move(callback));
}

}  // namespace haul::exporter
