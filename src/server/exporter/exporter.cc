#include "server/exporter/exporter.h"

#include "server/exporter/chunks/chunk_recovery.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/identity/archive_monitor.h"
#include "server/exporter/identity/archive_owner.h"
#include "server/exporter/identity/revocation_archive.h"
#include "server/exporter/manifest/index_rebuild.h"
#include "server/exporter/segment/segment_search.h"
#include "server/exporter/work/archive_scrub.h"
#include "server/exporter/work/backlog_scan.h"
#include "server/exporter/work/catalog_reconciler.h"
#include "server/exporter/work/checkpoint_pass.h"
#include "server/exporter/work/chunk_store.h"
#include "server/exporter/work/content_checker.h"
#include "server/exporter/work/object_check.h"
#include "server/exporter/work/object_locks.h"
#include "server/exporter/work/truck_objects.h"
#include "server/exporter/work/version_purge.h"
#include "server/exporter/work/work_planner.h"

namespace haul::exporter {
namespace {

using catalog::ArchivedCluster;
using catalog::ClusterId;
using storage::RecordSet;

// With only a webhook, records stay in the backlog, so a target that is configured later gets them.
class StoreExporter final : public Exporter {
 public:
  StoreExporter(const ExportConfig& config, const Environment& environment, TimePoint now)
      : context_(config, environment, now),
        rebuild_(context_),
        scrub_(catalog_parts_, verification_, now),
        checkpoints_(catalog_parts_, now),
        planner_(context_, manifests_, checker_, environment.export_delay) {
    if (context_.event_sender != nullptr) tasks_ = {&event_scan_, &events_};
    if (context_.target) {
      tasks_.push_back(&revocations_);
      tasks_.insert(tasks_.end(), {&monitor_, &rebuild_, &verification_, &scrub_, &checkpoints_,
                                   &reconciler_, &export_scan_, &exports_, &context_.memory,
                                   &chunks_, &context_.losses, &manifests_, &*context_.target});
    }
    context_.store.add_observer([this](const storage::UploadRecord& record) {
      if (context_.target) reconciler_.handle_change(record);
      if (storage::is_reservation_key(record.key)) return;
      context_.jobs.post([this, record] { handle_change(record); });
    });
  }

  void process(TimePoint now) override {
    context_.jobs.run_callbacks(now);
    exports_.set_paused(context_.is_export_paused());
    const bool is_yielding = context_.coordinator.should_exports_yield();
    if (std::exchange(is_yielding_, is_yielding) && !is_yielding) exports_.request_scan();
    events_.set_paused(
        context_.archive.is_rebuilding() || context_.coordinator.lacks_export_target() ||
        (!context_.archive.is_index_complete() && context_.coordinator.may_lack_history()));
    for (Task* task : tasks_) task->process(now);
  }

  [[nodiscard]] TimePoint get_next_deadline() const override {
    if (context_.jobs.has_callbacks()) return TimePoint{};
    TimePoint deadline = kNever;
    for (const Task* task : tasks_) deadline = std::min(deadline, task->get_next_deadline());
    return deadline;
  }

  [[nodiscard]] ExportStatistics get_statistics() const override {
    ExportStatistics statistics = context_.statistics;
    statistics.is_rebuilding = context_.archive.is_rebuilding();
    statistics.accepts_chunks = chunks_.get_support() == catalog::ChunkSupport::kReady;
    statistics.export_failure_count = exports_.get_failure_count();
    statistics.export_failure = exports_.get_failure();
    for (const RetryTimer* timer :
         {&identity_timer_, &monitor_.get_timer(), &rebuild_.get_timer(), &revocations_.get_timer(),
          &verification_.get_timer(), &checkpoints_.get_timer(), &chunks_.get_scrub_timer()}) {
      statistics.export_failure_count += timer->total_failure_count;
      if (statistics.export_failure.empty()) statistics.export_failure = timer->failure;
    }
    if (statistics.export_failure.empty()) statistics.export_failure = scrub_.get_failure();
    statistics.unwritten_manifest_entry_count = manifests_.get_unwritten_entry_count();
    statistics.webhook_failure_count = events_.get_failure_count();
    statistics.webhook_failure = events_.get_failure();
    statistics.unexported_age_seconds = get_age_seconds(exports_);
    statistics.undelivered_age_seconds = get_age_seconds(events_);
    const catalog::ArchiveRegister& archive_register = context_.coordinator.get_archive_register();
    if (!archive_register.is_confirmed &&
        archive_register.round.state == catalog::RoundState::kFailed) {
      statistics.location_warning =
          "the archive lacks objects; keep any former one, and run `haul archive verify`";
    }
    return statistics;
  }

  [[nodiscard]] catalog::ArchiveReport make_archive_report() const override {
    return verification_.make_report();
  }

  void list_truck_objects(const catalog::ObjectQuery& query,
                          Callback<catalog::ObjectPage> callback) override {
    exporter::list_truck_objects(context_, query, std::move(callback));
  }

  [[nodiscard]] RevocationStore* get_revocation_store() override {
    return context_.target ? &revocations_ : nullptr;
  }

  [[nodiscard]] catalog::ChunkArchive* get_chunk_archive() override {
    return context_.target ? &chunks_ : nullptr;
  }

  [[nodiscard]] bool is_eviction_enabled() const override {
    return context_.target && context_.may_evict();
  }

  void check_object(upload::VersionKey key, storage::ExportRecord object,
                    catalog::ProgressObserver observer, Callback<> callback) override {
    if (!context_.target || !context_.config.evict) {
      return post_result(callback, make_error(ErrorCause::kFailed, "eviction is off"));
    }
    checker_.check_object(key, object, observer, callback);
  }

  void read_object(upload::VersionKey key, storage::ExportRecord object, std::uint64_t offset,
                   bool is_seal_compared, Callback<SharedBytes> callback) override {
    if (!context_.target) return post_result(callback, make_missing_target_error(object.key));
    read_recorded_object(context_, reader_, std::move(key), std::move(object), offset,
                         is_seal_compared, std::move(callback));
  }

  void check_locks(catalog::Version version, Callback<catalog::LockReport> callback) override {
    check_version_locks(context_, version, std::move(callback));
  }

  void write_state(catalog::Version version,
                   Callback<std::optional<storage::ManifestReference>> callback) override {
    HAUL_CHECK(context_.target);
    if (const Expected<> writable = context_.archive.check_writable(); !writable) {
      return post_result(callback, make_unexpected(writable.error()));
    }
    manifests_.write_removal(
        std::move(version),
        [callback](const Expected<storage::ManifestReference>& reference) { callback(reference); });
  }

  void delete_lockable_objects(catalog::Version version,
                               Callback<catalog::ObjectDeletion> callback) override {
    HAUL_CHECK(context_.target);
    exporter::delete_lockable_objects(context_, std::move(version), std::move(callback));
  }

  void delete_objects(catalog::Version version, bool is_sole_version,
                      Callback<std::vector<std::string>> callback) override {
    if (context_.target && is_sole_version) {
      return purge_committed_version(context_, manifests_, {std::move(version)},
                                     std::move(callback));
    }
    if (context_.target) {
      return purge_version(context_, manifests_, version.key, version.state.seal,
                           std::move(callback));
    }
    context_.coordinator.read_version(version.key,
                                      [callback](const Expected<catalog::SizedVersion>& committed) {
                                        if (!committed)
                                          return callback(make_unexpected(committed.error()));
                                        const storage::UploadState& state = committed->state;
                                        std::vector<std::string> kept_keys;
                                        for (const storage::ExportRecord& object : state.exports) {
                                          if (object.status == storage::ObjectStatus::kDeleted)
                                            continue;
                                          if (object.attempt > state.kept_attempt) {
                                            return callback(make_missing_target_error(object.key));
                                          }
                                          kept_keys.push_back(object.key);
                                        }
                                        callback(kept_keys);
                                      });
  }

  void list_cataloged(catalog::SegmentQuery query,
                      Callback<catalog::SegmentPage> callback) override {
    if (!context_.target) return post_result(callback, make_missing_target_error("of the catalog"));
    list_segment_entries(segments_, std::move(query), report_as_unavailable(std::move(callback)));
  }

  void read_root_id(std::string truck, std::uint64_t number,
                    Callback<std::uint64_t> callback) override {
    if (!context_.target) return post_result(callback, make_missing_target_error("of the catalog"));
    segments_.load_root(
        truck, number,
        [this, callback = report_as_unavailable(std::move(callback))](
            const Expected<SegmentCache::Pointer<RootObject>>& root) {
          if (root) return callback((*root)->summary.id);
          if (is_object_lost(root.error()) && context_.archive.is_location_confirmed())
            return callback(0);
          callback(make_unexpected(root.error()));
        });
  }

  void find_cataloged(storage::AgedRoot root, std::vector<upload::VersionKey> keys,
                      Callback<catalog::CatalogedVersions> callback) override {
    if (!context_.target) return post_result(callback, make_missing_target_error("of the catalog"));
    find_segment_entries(segments_, std::move(root), std::move(keys),
                         report_as_unavailable(std::move(callback)));
  }

  void list_clusters(Callback<std::vector<ArchivedCluster>> callback) override {
    if (const std::optional<ClusterId>& id = context_.config.cluster_id) {
      return post_result(callback,
                         std::vector<ArchivedCluster>{{.id = *id, .is_configured = true}});
    }
    if (!context_.target) return post_result(callback, std::vector<ArchivedCluster>());
    const auto handle_list = [this, callback](const Expected<std::vector<ArchivedCluster>>& list) {
      if (list) {
        identity_timer_.record_success();
      } else {
        identity_timer_.record_failure("the export target", list.error(), context_.jobs.get_time());
      }
      callback(list);
    };
    list_archived_clusters(*context_.target, context_.defer_callback(handle_list));
  }

  void restore_index(catalog::RestoreScope scope, Callback<> callback) override {
    if (!context_.target) return post_result(callback, Expected<>());
    rebuild_.restore_index(scope, [this, scope, callback = std::move(callback)](Expected<> result) {
      if (!result || scope == catalog::RestoreScope::kRecent || !context_.archive.is_readable() ||
          chunks_.get_support() == catalog::ChunkSupport::kDisabled) {
        return callback(std::move(result));
      }
      restore_chunk_attempts(context_, callback);
    });
  }

  [[nodiscard]] bool is_identity_verified() const override {
    return !context_.target || context_.archive.is_identity_verified();
  }

 private:
  static tl::unexpected<Error> make_missing_target_error(const std::string& object_key) {
    return make_error(ErrorCause::kUnavailable,
                      "object {} was exported, but this server has no export target", object_key);
  }

  // A missing segment must not read as a missing version.
  template <typename Value>
  static Callback<Value> report_as_unavailable(Callback<Value> callback) {
    return [callback = std::move(callback)](Expected<Value> result) {
      if (!result) result.error().cause = ErrorCause::kUnavailable;
      callback(std::move(result));
    };
  }

  template <typename Value, typename Result>
  void post_result(const Callback<Value>& callback, Result result) {
    context_.jobs.post_result(callback, Expected<Value>(std::move(result)));
  }

  void handle_change(const storage::UploadRecord& record) {
    if (context_.target) chunks_.handle_change(record);
    if (context_.target) exports_.handle_change(record, context_.jobs.get_time());
    if (context_.event_sender != nullptr) events_.handle_change(record, context_.jobs.get_time());
  }

  [[nodiscard]] std::uint64_t get_age_seconds(const WorkQueue& queue) const {
    const std::int64_t oldest = queue.get_oldest_unix_seconds();
    return oldest == 0 ? 0 : std::max<std::int64_t>(context_.store.get_unix_seconds() - oldest, 0);
  }

  Context context_;
  RetryTimer identity_timer_;  // Only reports: the coordinator repeats list_clusters().
  ArchiveMonitor monitor_{context_};
  RevocationArchive revocations_{context_};
  VerifiedReader reader_{context_};
  ContentChecker checker_{context_};
  ChunkStore chunks_{context_};
  IndexRebuild rebuild_;
  ManifestWriter manifests_{context_};
  SegmentCache segments_{context_};
  const CatalogParts catalog_parts_{context_, manifests_, segments_};
  ArchiveVerification verification_{catalog_parts_};
  ArchiveScrub scrub_;
  CheckpointPass checkpoints_;
  CatalogReconciler reconciler_{catalog_parts_};
  WorkPlanner planner_;
  WorkQueue exports_ = planner_.make_export_queue();
  WorkQueue events_ = planner_.make_event_queue();
  BacklogScan export_scan_{
      context_.store, exports_, {RecordSet::kUnprocessed, RecordSet::kPartial}};
  BacklogScan event_scan_{context_.store, events_, {RecordSet::kUnprocessed}};
  std::vector<Task*> tasks_;
  bool is_yielding_ = false;
};

}  // namespace

std::unique_ptr<Exporter> Exporter::create(const ExportConfig& config,
                                           const Environment& environment, TimePoint now) {
  return std::make_unique<StoreExporter>(config, environment, now);
}

}  // namespace haul::exporter
