#include "server/cluster/recovery/index_restoration.h"

#include <algorithm>

#include "server/cluster/quorum/sync_operation.h"
#include "server/cluster/recovery/cluster_identity.h"
#include "server/storage/upgrade_ordinals.h"

namespace haul::cluster {
namespace {

using catalog::RestoreOutcome;

constexpr Duration kRestorationRetryInterval = 1s;

// A manifest of format 1 records no delivery, so its event only counts as delivered.
bool presumes_delivery(const UploadState& archived) {
  return !archived.manifest && !archived.completions.empty() &&
         archived.completions.back().attempt.migrated_generation != 0 &&
         archived.completions.back().is_notified;
}

// Only the ordinal of a `send` in an agent's epoch can cover one that was granted later.
bool may_be_superseded(const UploadState& archived) {
  const upload::Ordinal ordinal = archived.latest_attempt.ordinal;
  return archived.manifest && archived.manifest->stream == catalog::kTimeKeyedStream &&
         archived.latest_attempt.migrated_generation == 0 && ordinal.get_epoch() > 0 &&
         ordinal.value % (1U << upload::Ordinal::kStepBits) != 0;
}

// The servers may have saved the version again before they had read `archived`. Release 0.2.1 left
// only dates, in whole seconds, as evidence of that. For a completion that it has not archived,
// only a later attempt with a later date shows that `archived` is the newer state.
bool may_have_reused_ordinal(const UploadState& committed, const UploadState& archived) {
  if (!committed.is_complete()) return false;
  const storage::Completion& latest = committed.completions.back();
  const bool is_in_old_manifest = committed.archived_attempt >= latest.attempt &&
                                  committed.manifest &&
                                  committed.manifest->stream == catalog::kTimeKeyedStream;
  const auto may_be_earlier = [&](const storage::Completion& completion) {
    if (is_in_old_manifest) return completion.unix_seconds < latest.unix_seconds;
    return completion.attempt <= latest.attempt || completion.unix_seconds <= latest.unix_seconds;
  };
  return latest.attempt.migrated_generation == 0 && latest.attempt <= archived.latest_attempt &&
         (storage::is_upgrade_name_ordinal(latest.attempt.ordinal) ||
          std::ranges::all_of(archived.completions, may_be_earlier));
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

}  // namespace

void IndexRestoration::commit_version(const catalog::Version& version, const Callback<>& callback) {
  if (!presumes_delivery(version.state) || metadata_.is_uninitialized()) {
    return commit_state(context_, version.key, version.state, callback);
  }
  read_version(context_, version.key, SyncGoal::kState,
               [this, version, callback](const Expected<CommittedVersion, SyncFailure>& committed) {
                 if (!committed) return callback(make_unexpected(committed.error().error));
                 commit_state(context_, version.key,
                              keep_pending_event(committed->state, version.state), callback);
               });
}

// The commit may have missed this replica, whose next backup will skip the manifest. A manifest of
// format 1 is older than any backup that has a cursor.
void IndexRestoration::store_version(const catalog::Version& version,
                                     const Callback<RestoreOutcome>& callback) {
  if (presumes_delivery(version.state) ||
      !context_.placement->get_replicas(version.key.truck).contains(context_.self)) {
    return callback(RestoreOutcome::kRestored);
  }
  context_.store.merge_missed_state(
      version.key, version.state,
      context_.defer_callback([callback](const Expected<storage::UploadRecord>& record) {
        callback(
            record.map([](const storage::UploadRecord&) { return RestoreOutcome::kRestored; }));
      }));
}

void IndexRestoration::restore_version(const catalog::Version& version,
                                       const Callback<RestoreOutcome>& callback) {
  if (!may_be_superseded(version.state) || metadata_.is_uninitialized())
    return merge_version(version, callback);
  read_version(context_, version.key, SyncGoal::kState,
               [this, version, callback](const Expected<CommittedVersion, SyncFailure>& committed) {
                 if (!committed) return callback(make_unexpected(committed.error().error));
                 if (!may_have_reused_ordinal(committed->state, version.state))
                   return merge_version(version, callback);
                 // Even without a tombstone, a merge would lower the date of the completion.
                 callback(version.state.is_covered(committed->state.completions.back().attempt) &&
                                  !version.state.is_complete()
                              ? RestoreOutcome::kSuperseded
                              : RestoreOutcome::kRestored);
               });
}

// The replicas of other trucks read the same manifests. A cursor needs a commit of each entry,
// since its writer may not have made one yet, except in the time-keyed stream, whose writers have
// stopped. One truck without a quorum must not keep the check from ending, so its replicas then
// only store the entry: none of its others becomes current before it has merged from them.
void IndexRestoration::merge_version(const catalog::Version& version,
                                     const Callback<RestoreOutcome>& callback) {
  const bool is_full_restore = context_.recovery.is_rebuild_requested() ||
                               context_.recovery.may_lack_history() || metadata_.is_uninitialized();
  const bool is_own = !context_.placement ||
                      context_.placement->get_replicas(version.key.truck).is_source(context_.self);
  const auto& manifest = version.state.manifest;
  const bool is_numbered = manifest && manifest->stream != catalog::kTimeKeyedStream;
  // Every check lists all chunks, so no cursor passes them.
  const bool is_chunk_chain = !manifest && !version.state.chunk_sets.empty();
  const bool may_stay_uncommitted =
      context_.placement && (is_numbered || is_chunk_chain || version.state.catalog_root) &&
      !context_.recovery.is_rebuild_requested() && !metadata_.is_uninitialized();
  const auto commit_entry = [=, this] {
    commit_version(version, [=, this](const Expected<>& result) {
      if (result) return store_version(version, callback);
      if (!may_stay_uncommitted) return callback(make_unexpected(result.error()));
      if (!is_own) return callback(RestoreOutcome::kUncommitted);
      context_.store.merge_missed_state(
          version.key, version.state,
          context_.defer_callback([callback](const Expected<storage::UploadRecord>& record) {
            callback(record.map(
                [](const storage::UploadRecord&) { return RestoreOutcome::kUncommitted; }));
          }));
    });
  };
  if (is_full_restore || is_numbered || is_chunk_chain) return commit_entry();
  if (!is_own) return callback(RestoreOutcome::kRestored);
  context_.store.find_record(
      version.key, context_.defer_callback([=](const Expected<storage::UploadRecord>& record) {
        record&& includes_state(record->state, version.state) ? callback(RestoreOutcome::kRestored)
                                                              : commit_entry();
      }));
}

std::optional<catalog::RestoreScope> IndexRestoration::find_scope() const {
  if (context_.archive == nullptr) return std::nullopt;
  if ((metadata_.is_uninitialized() && catch_up_state_.has_partition_without_history()) ||
      !catch_up_state_.get_sourceless_partitions().empty()) {
    return catalog::RestoreScope::kAll;
  }
  if (context_.recovery.may_lack_history() &&
      catch_up_state_.has_partition_with_unverified_history()) {
    return catalog::RestoreScope::kRecent;
  }
  return std::nullopt;
}

// Voters that have kept running know the epochs that backups lack, and all else that needs history
// waits for the archive check.
bool IndexRestoration::is_needed() const {
  const std::optional<catalog::RestoreScope> scope = find_scope();
  if (scope != catalog::RestoreScope::kRecent) return scope.has_value();
  const std::vector<ServerId>& voters = context_.placement->get_voters();
  return count_common_servers(voters, context_.recovery.get_running_voters()) <
         get_witness_count(voters.size());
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
  return metadata_.is_uninitialized() ? catch_up_state_.has_partition_without_history()
                                      : !metadata_.is_foreign(*previous_id);
}

bool IndexRestoration::lacks_refill() const {
  return metadata_.is_uninitialized() && context_.archive == nullptr &&
         catch_up_state_.has_partition_without_history() &&
         context_.config.previous_cluster_id == metadata_.get_cluster_id();
}

void IndexRestoration::update_pending_check() {
  context_.recovery.update_pending_check(catch_up_state_, context_.has_cluster_archive(),
                                         context_.now);
}

std::vector<std::string> IndexRestoration::list_awaited_servers() const {
  std::vector<std::string> names;
  for (const ServerEntry& server : context_.placement->get_map().servers) {
    const ServerId id = compute_server_id(server.name);
    const auto has_handed_over = [&] {
      return (id == context_.self ? context_.condition
                                  : context_.links.find_link(id)->get_condition())
          .has_handed_over_records;
    };
    // A rebuild from the archive does not require drained servers, which may be switched off.
    if (context_.has_cluster_archive() && !server.is_in_service() && context_.is_silent(id)) {
      continue;
    }
    if (server.state != ServerState::kLost && !(context_.shares_map(id) && has_handed_over()))
      names.push_back(server.name);
  }
  return names;
}

void IndexRestoration::advance_restoration() {
  if (catch_up_state_.has_partition_awaiting_records() && list_awaited_servers().empty())
    catch_up_state_.note_records_handed_over();
  RecoveryState& recovery = context_.recovery;
  const std::optional<catalog::RestoreScope> scope = find_scope();
  if (!scope && !metadata_.is_uninitialized() && recovery.is_checked()) return;
  // Only the other replicas can read the archive for this disk.
  if (context_.lacks_export_target && recovery.may_lack_history() &&
      catch_up_state_.has_partition_with_unverified_history()) {
    return;
  }
  const bool needs_pass = context_.has_cluster_archive() && recovery.needs_archive_check() &&
                          catch_up_state_.has_partition_without_archive_check();
  if (!scope && catch_up_state_.is_caught_up() && !catch_up_state_.get_own_partitions().empty()) {
    accept_history();
    if (!needs_pass) recovery.mark_checked();
  }
  if ((!scope && !needs_pass) || context_.archive == nullptr || context_.now < next_attempt_time_)
    return;
  next_attempt_time_ = kNever;
  const auto handle_result =
      [this, scope,
       partitions = catch_up_state_.get_sourceless_partitions()](const Expected<>& result) {
        next_attempt_time_ = context_.now + (result && scope == catalog::RestoreScope::kRecent
                                                 ? Duration()
                                                 : kRestorationRetryInterval);
        failure_ = result ? "" : result.error().message;
        if (!result) return;
        if (scope != catalog::RestoreScope::kRecent) context_.recovery.mark_checked();
        catch_up_state_.note_full_restore(partitions);
        if (scope) accept_history();
      };
  context_.archive->restore_index(scope.value_or(catalog::RestoreScope::kUnread),
                                  context_.defer_callback(handle_result));
}

void IndexRestoration::accept_history() {
  context_.recovery.mark_verified();
  // While it is uninitialized, no peer and no later start takes this disk for a source of history.
  if (!metadata_.is_uninitialized() || lacks_refill()) return;
  const bool is_refilled =
      !catch_up_state_.has_partition_without_history() && !context_.find_data_loss(std::nullopt);
  metadata_.set_unfilled_partitions(catch_up_state_.get_unfilled_partitions());
  metadata_.mark_initialized(is_refilled ? context_.config.previous_cluster_id : std::nullopt);
}

}  // namespace haul::cluster
