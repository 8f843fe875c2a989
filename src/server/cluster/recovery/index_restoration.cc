#include "server/cluster/recovery/index_restoration.h"

#include "server/catalog/catalog.h"
#include "server/cluster/quorum/sync_operation.h"
#include "server/cluster/recovery/cluster_identity.h"

namespace haul::cluster {
namespace {

using catalog::RestoreOutcome;

constexpr Duration kRestorationRetryInterval = 1s;
// Without progress. An outage of the archive must not stop servers that have their disks.
constexpr Duration kArchiveCheckTimeout = 5s;
// Set in the store's metadata from serving without the archive check until the end of a pass.
constexpr const char* kUncheckedKey = "archive_unchecked";

// True if `local` completed, after every completion in `archived`, with an ordinal that other hosts
// had used. A merge would apply their tombstone, or their export record, to the later upload.
bool has_reused_ordinal(const UploadState& local, const UploadState& archived) {
  if (!local.is_complete()) return false;
  const storage::Completion& latest = local.completions.back();
  return latest.attempt.migrated_generation == 0 && latest.attempt <= archived.latest_attempt &&
         std::ranges::all_of(archived.completions, [&](const storage::Completion& completion) {
           return completion.unix_seconds < latest.unix_seconds;
         });
}

// A manifest of format 1 records no delivery, so its event only counts as delivered.
bool presumes_delivery(const UploadState& archived) {
  return !archived.manifest && !archived.completions.empty() &&
         archived.completions.back().attempt.migrated_generation != 0 &&
         archived.completions.back().is_notified;
}

UploadState keep_pending_event(const UploadState& local, UploadState archived) {
  if (!presumes_delivery(archived)) return archived;
  storage::Completion& presumed = archived.completions.back();
  for (const storage::Completion& completion : local.completions) {
    if (completion.attempt.migrated_generation == presumed.attempt.migrated_generation) {
      presumed.is_notified &= completion.is_notified;
    }
  }
  return archived;
}

bool is_superseded(const UploadState& local, const UploadState& archived) {
  return has_reused_ordinal(local, archived) && !archived.is_complete() &&
         archived.is_covered(local.completions.back().attempt);
}

}  // namespace

void IndexRestoration::commit_unknown_version(const catalog::Version& version,
                                              const Callback<RestoreOutcome>& callback) {
  auto commit_version = [this, version,
                         callback](const Expected<CommittedVersion, SyncFailure>& committed) {
    if (!committed) return callback(make_unexpected(committed.error().error));
    if (is_superseded(committed->state, version.state))
      return callback(RestoreOutcome::kSuperseded);
    if (has_reused_ordinal(committed->state, version.state)) {
      return callback(RestoreOutcome::kRestored);
    }
    commit_state(context_, version.key, keep_pending_event(committed->state, version.state),
                 [callback](const Expected<>& result) {
                   callback(result.map([] { return RestoreOutcome::kRestored; }));
                 });
  };
  read_version(context_, version.key, SyncGoal::kState, std::move(commit_version));
}

// The replicas of other trucks read the same manifests.
void IndexRestoration::check_archived_version(const catalog::Version& version,
                                              const Callback<RestoreOutcome>& callback) {
  if (context_.placement &&
      !context_.placement->get_replicas(version.key.truck).is_source(context_.self)) {
    return callback(RestoreOutcome::kRestored);
  }
  auto compare_record = [this, version, callback](const Expected<storage::UploadRecord>& record) {
    if (record && includes_state(record->state, version.state)) {
      return callback(RestoreOutcome::kRestored);
    }
    if (!record || !catalog::includes_history(record->state, version.state) ||
        has_reused_ordinal(record->state, version.state) || presumes_delivery(version.state)) {
      return commit_unknown_version(version, callback);
    }
    commit_state(context_, version.key, version.state,
                 [callback](const Expected<>&) { callback(RestoreOutcome::kRestored); });
  };
  context_.store.find_record(version.key, context_.defer_callback(std::move(compare_record)));
}

// Agents repeat no ordinal, and GrantService skips those of epoch 0. That leaves a `send` of a name
// that an agent has used.
bool IndexRestoration::may_have_reused_ordinal(const UploadState& archived) const {
  const upload::Ordinal ordinal = archived.latest_attempt.ordinal;
  const bool has_step = ordinal.value % (1U << upload::Ordinal::kStepBits) != 0;
  return ordinal.get_epoch() > 0 && has_step && !context_.store.get_metadata(kUncheckedKey).empty();
}

bool IndexRestoration::needs_comparison(const UploadState& archived) const {
  return may_have_reused_ordinal(archived) ||
         (presumes_delivery(archived) && !metadata_.is_blank());
}

void IndexRestoration::store_unchecked_flag(bool is_set) {
  if (is_set != context_.store.get_metadata(kUncheckedKey).empty()) return;
  context_.store.put_metadata(kUncheckedKey, is_set ? Buffer{1} : Buffer(),
                              [](const Expected<>&) {});
}

std::optional<catalog::RestoreScope> IndexRestoration::find_scope() const {
  if (context_.archive == nullptr) return std::nullopt;
  if ((metadata_.is_blank() && catch_up_state_.has_partition_without_history()) ||
      !catch_up_state_.get_sourceless_partitions().empty()) {
    return catalog::RestoreScope::kAll;
  }
  if (context_.may_lack_history && catch_up_state_.has_partition_with_unverified_history()) {
    return catalog::RestoreScope::kRecent;
  }
  return std::nullopt;
}

// An equal id proves no refill: the map, or a peer that has lost its disk too, may have supplied
// it.
bool IndexRestoration::has_lost_data() const {
  const std::optional<ClusterId>& previous_id = context_.config.previous_cluster_id;
  if (!previous_id || !metadata_.get_cluster_id()) return false;
  if (previous_id == metadata_.get_cluster_id()) return lacks_refill();
  // Another id comes from the host's earlier use, or from this cluster before it lost every disk.
  if (context_.config.is_single || has_same_origin(*previous_id, *metadata_.get_cluster_id())) {
    return true;
  }
  return metadata_.is_blank() ? catch_up_state_.has_partition_without_history()
                              : !metadata_.is_foreign(*previous_id);
}

bool IndexRestoration::lacks_refill() const {
  return metadata_.is_blank() && context_.archive == nullptr &&
         catch_up_state_.has_partition_without_history() &&
         context_.config.previous_cluster_id == metadata_.get_cluster_id();
}

bool IndexRestoration::is_check_pending() const {
  return context_.archive != nullptr && context_.needs_archive_check &&
         catch_up_state_.has_partition_without_archive_check();
}

void IndexRestoration::update_check_timeout() {
  const std::uint64_t count = context_.archive->get_restored_state_count();
  if (std::exchange(restored_state_count_, count) != count) progress_time_ = context_.now;
  has_check_timed_out_ |= context_.now - progress_time_ >= kArchiveCheckTimeout;
  // The wait suspends every member, so one that restarts during the outage must not repeat it.
  has_check_timed_out_ =
      has_check_timed_out_ ||
      std::ranges::any_of(context_.links.list_peers(), [this](ServerId peer) {
        return context_.links.find_link(peer)->get_condition().is_serving_unchecked;
      });
  if (has_check_timed_out_ && !context_.find_suspension() &&
      !std::exchange(has_served_unchecked_, true)) {
    store_unchecked_flag(true);
  }
}

void IndexRestoration::advance_restoration() {
  const std::optional<catalog::RestoreScope> scope = find_scope();
  if (!scope && !metadata_.is_blank() && !context_.may_lack_history &&
      !context_.needs_archive_check)
    return;
  if (!scope && catch_up_state_.is_caught_up() && !catch_up_state_.get_own_partitions().empty()) {
    accept_history();
    context_.needs_archive_check = is_check_pending();
  }
  if (is_check_pending()) update_check_timeout();
  if ((!scope && !is_check_pending()) || context_.now < next_attempt_time_) return;
  next_attempt_time_ = kNever;
  const auto handle_result =
      [this, scope,
       partitions = catch_up_state_.get_sourceless_partitions()](const Expected<>& result) {
        next_attempt_time_ = context_.now + kRestorationRetryInterval;
        failure_ = result ? "" : result.error().message;
        if (!result) return;
        context_.needs_archive_check = false;
        store_unchecked_flag(false);
        catch_up_state_.note_full_restore(partitions);
        if (scope) accept_history();
      };
  context_.archive->restore_index(scope.value_or(catalog::RestoreScope::kRecent),
                                  context_.defer_callback(handle_result));
}

// For a blank disk, every manifest is recent.
void IndexRestoration::accept_history() {
  context_.may_lack_history = false;
  // While it is blank, no peer and no later start takes this disk for a source of history.
  if (!metadata_.is_blank() || lacks_refill()) return;
  const bool is_refilled =
      !catch_up_state_.has_partition_without_history() && !context_.find_data_loss(std::nullopt);
  metadata_.clear_blank(is_refilled ? context_.config.previous_cluster_id : std::nullopt);
}

}  // namespace haul::cluster
