#include "server/exporter/work/object_locks.h"

#include <algorithm>
#include <deque>
#include <tuple>

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/identity/archive_owner.h"
#include "server/exporter/object/object_write.h"

namespace haul::exporter {
namespace {

using catalog::LockStatus;
using storage::ExportRecord;
using storage::UploadState;

constexpr const char* kRetentionProbeKey = ".haul/retention-probe";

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

// Some replica may be writing the object, and a request cannot be recalled.
bool is_export_pending(const UploadState& state) {
  return state.is_complete() && find_covering_object(state, {}) == nullptr &&
         std::ranges::none_of(state.exports, [&](const ExportRecord& object) {
           return object.is_copy && !object.is_partial && !state.is_covered(object.attempt) &&
                  object.status == storage::ObjectStatus::kLost;
         });
}

class LockCheck final : public Operation<catalog::LockReport> {
 public:
  LockCheck(Context& context, catalog::Version version, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        version_(std::move(version)),
        keys_(list_undeleted_keys(version_.state)) {}

  void start() {
    if (!context_.target || !context_.target->may_have_locks()) {
      return context_.jobs.post(bind_step([this] { finish(report_); }));
    }
    // Another location's answer says nothing about the objects.
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return context_.jobs.post(
          bind_step([this, error = writable.error()] { finish(make_unexpected(error)); }));
    }
    if (keys_.empty() || is_export_pending(version_.state)) keys_.emplace_back();
    check_next_key();
  }

 private:
  void check_next_key() {
    if (keys_.empty()) return finish(report_);
    context_.target->check_lock(
        keys_.front(), bind_success_step([this](LockStatus status) { handle_status(status); }));
  }

  void handle_status(LockStatus status) {
    const std::string key = std::move(keys_.front());
    keys_.pop_front();
    if (key.empty() && !is_export_pending(version_.state)) {
      status = std::min(status, LockStatus::kUnlocked);
    }
    if (status == LockStatus::kLocked) {
      report_.locked_keys.push_back(
          key.empty() ? plan_complete_object(context_.archive.get_layout(), {version_}).key : key);
    }
    report_.status = std::max(report_.status, status);
    check_next_key();
  }

  Context& context_;
  const catalog::Version version_;
  std::deque<std::string> keys_;  // An empty one stands for a new object.
  catalog::LockReport report_;
};

class LockableDeletion final : public Operation<catalog::ObjectDeletion> {
 public:
  LockableDeletion(Context& context, catalog::Version version, ResultCallback callback)
      : Operation(std::move(callback)),
        context_(context),
        order_(version.state.removal_intent.accepted),
        retry_count_(context.target->get_retry_count()),
        committed_{std::move(version)} {}

  void start() {
    read_committed_version(
        context_.coordinator, committed_.version.key, get_state().seal,
        context_.defer_callback(bind_success_step([this](CommittedVersion committed) {
          committed_ = std::move(committed);
          check_pending_export();
        })));
  }

 private:
  [[nodiscard]] const UploadState& get_state() const { return committed_.version.state; }

  // Under a default retention, an object that arrives after the tombstone could not be deleted.
  void check_pending_export() {
    if (get_state().is_covered(order_.attempt)) return report_result({});
    if (get_state().removal_intent.accepted != order_) {
      return finish(make_error(ErrorCause::kUnavailable, "another server continues the removal"));
    }
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return finish(make_unexpected(writable.error()));
    }
    if (!is_export_pending(get_state()) || get_state().latest_attempt > order_.attempt) {
      return inspect_archive();
    }
    context_.target->check_lock("", bind_success_step([this](LockStatus status) {
                                  if (status == LockStatus::kUnknown) return probe_retention();
                                  status == LockStatus::kLocked ? refuse_pending_export()
                                                                : inspect_archive();
                                }));
  }

  // Without the permission to read it, a default retention shows in the deletion of a new object.
  void probe_retention() {
    const std::string key = context_.archive.get_layout().get_root() + kRetentionProbeKey;
    store_metadata(context_, key, Payload::create({'\n'}),
                   bind_success_step([this, key](const StoredObject& probe) {
                     context_.target->delete_object(
                         key,
                         bind_step([this, is_new = probe.was_written](const Expected<>& result) {
                           handle_probe(result, is_new);
                         }));
                   }));
  }

  void handle_probe(const Expected<>& deletion, bool is_new) {
    if (deletion && (is_new || std::exchange(has_deleted_probe_, true))) return inspect_archive();
    if (deletion) return probe_retention();
    if (deletion.error().cause == ErrorCause::kPermissionDenied) return refuse_pending_export();
    finish(make_unexpected(deletion.error()));
  }

  void refuse_pending_export() {
    report_result(Error{ErrorCause::kPermissionDenied,
                        "it is being exported, and the archive's default retention will lock its "
                        "object; --keep-exported removes the servers' copies"});
  }

  void inspect_archive() {
    const KeyLayout& layout = context_.archive.get_layout();
    if (!layout.is_owner || !has_migrated_attempt(get_state())) return list_prefix_exports(false);
    find_other_cluster(
        *context_.target, layout.cluster_id,
        bind_success_step([this](bool is_shared) { list_prefix_exports(is_shared); }));
  }

  // Each has a marker, which a default retention locks as it will lock the object.
  void list_prefix_exports(bool is_shared) {
    const KeyLayout& layout = context_.archive.get_layout();
    context_.target->list_objects(
        layout.make_intent_directory(committed_.version), "",
        bind_success_step(
            [this, is_shared,
             prefix = layout.make_partial_prefix(committed_.version)](const KeyPage& page) {
              plan_keys(is_shared);
              for (const std::string& marker_key : page.keys) {
                const std::string key = prefix + marker_key.substr(marker_key.rfind('/') + 1);
                const std::optional<std::string> list_key = find_checksum_list_key(key);
                if (list_key && find_export_record(get_state(), key) == nullptr &&
                    !get_state().kept_attempt.is_set() && !has_migrated_attempt(get_state())) {
                  keys_.insert(keys_.begin(), {key, *list_key, marker_key});
                }
              }
              delete_next_object();
            }));
  }

  // Only the objects with the version's bytes. The purge after the tombstone deletes the others.
  void plan_keys(bool is_shared) {
    const KeyLayout& layout = context_.archive.get_layout();
    keys_ = list_undeleted_keys(get_state());
    // An export may have written its object, and not yet the record.
    if (get_state().is_complete() && find_covering_object(get_state(), {}) == nullptr) {
      const std::string key = plan_complete_object(layout, committed_).key;
      if (find_export_record(get_state(), key) == nullptr) keys_.push_back(key);
    }
    CommittedVersion removed = committed_;
    removed.version.state = storage::merge_states(get_state(), get_state().make_tombstone(order_));
    const DeletionPlan plan = plan_deletion(layout, removed, {.is_shared = is_shared});
    std::erase_if(keys_, [&](const std::string& key) {
      return !plan.deleted_keys.contains(key) || is_key_reused(committed_, key);
    });
  }

  void delete_next_object() {
    if (keys_.empty()) return report_result({});
    context_.target->delete_object(
        keys_.front(), bind_step([this](const Expected<>& result) { handle_deletion(result); }));
  }

  void handle_deletion(const Expected<>& result) {
    if (!result && result.error().cause == ErrorCause::kPermissionDenied) {
      return refuse_if_present(result.error());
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
  void refuse_if_present(const Error& refusal) {
    check_existence(*context_.target, keys_.front(),
                    bind_success_step([this, refusal](bool exists) {
                      if (exists) return report_refusal(refusal);
                      keys_.pop_front();
                      delete_next_object();
                    }));
  }

  // A lock is no failure of retention, but a missing permission is.
  void report_refusal(const Error& refusal) {
    const auto report_cause = [this, message = refusal.message](const Expected<>& result) {
      const bool is_unlocked = result.error().cause == ErrorCause::kFailed;
      report_result(Error{is_unlocked ? ErrorCause::kFailed : ErrorCause::kPermissionDenied,
                          fmt::format("the archive refuses to delete {} object: {}",
                                      is_unlocked ? "an unlocked" : "a locked", message)});
    };
    classify_refusal(*context_.target, keys_.front(),
                     bind_step(report_cause))(make_unexpected(refusal));
  }

  void report_result(std::optional<Error> refusal) {
    finish(catalog::ObjectDeletion{std::move(deleted_objects_), std::move(refusal),
                                   context_.target->get_retry_count() != retry_count_});
  }

  Context& context_;
  const storage::RemovalOrder order_;
  const std::uint64_t retry_count_;
  CommittedVersion committed_;
  std::deque<std::string> keys_;  // Still to be deleted.
  std::vector<ExportRecord> deleted_objects_;
  bool has_deleted_probe_ = false;
};

}  // namespace

void check_version_locks(Context& context, const catalog::Version& version,
                         Callback<catalog::LockReport> callback) {
  start_operation<LockCheck>(context, version, std::move(callback));
}

void delete_lockable_objects(Context& context, catalog::Version version,
                             Callback<catalog::ObjectDeletion> callback) {
  start_operation<LockableDeletion>(context, std::move(version), std::move(callback));
}

}  // namespace haul::exporter
