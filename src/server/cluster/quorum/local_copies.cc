#include "server/cluster/quorum/local_copies.h"

#include "server/cluster/quorum/sync_operation.h"

namespace haul::cluster {
namespace {

using storage::UploadRecord;

// Beyond this, reads wait for the repair of bytes that this disk never acknowledged.
constexpr std::size_t kMaxUnacknowledgedCount = 65536;
constexpr std::size_t kMaxRunningCheckCount = 64;
// Of a merge or a writer, with its state in the store.
constexpr std::uint64_t kPendingChangeMemory = 4 * kKibibyte;

std::uint64_t get_copy_or_object_size(const UploadRecord& record) {
  const UploadState& state = record.state;
  if (!state.is_live()) return 0;
  std::uint64_t size = record.copy.is_mismatched() ? 0 : record.copy.get_stored_size();
  if (record.has_staged_bytes()) size = std::min(size, state.get_known_size());
  if (const storage::ChunkSet* chunks = state.find_chunks())
    size = std::max(size, chunks->get_size());
  for (const storage::ExportRecord& object : state.exports) {
    if (!state.is_covered(object.attempt)) size = std::max(size, object.size);
  }
  return size;
}

std::uint64_t get_stored_size(const UploadRecord& record) {
  return record.state.is_live() && has_committed_completion(record.state)
             ? record.state.get_known_size()
             : get_copy_or_object_size(record);
}

}  // namespace

// Format 1 stored a completion, and the exporter sends its event, only after its bytes' commit.
bool has_committed_completion(const UploadState& state) {
  return std::ranges::any_of(state.completions, [&](const storage::Completion& completion) {
    return !state.is_covered(completion.attempt) &&
           (completion.is_notified || completion.attempt.migrated_generation != 0);
  });
}

void limit_page_size(storage::ScanPage& page) {
  std::size_t count = 0;
  for (std::size_t size = 0; count < page.records.size() && size < kMaxPageBytes; ++count) {
    size += estimate_size(page.records[count].key, page.records[count].state);
  }
  if (count == page.records.size()) return;
  page.records.resize(count);
  page.next = page.records.back().key;
}

void LocalCopies::merge_state(const VersionKey& key, UploadState state,
                              Callback<MergeResult> callback, Duration age) {
  auto merge_if_new = [this, age, state = std::move(state),
                       callback = std::move(callback)](Expected<UploadRecord> record) mutable {
    if (!record) return callback(make_unexpected(record.error()));
    const storage::AgeMarker marker = storage::get_age_marker(state);
    const bool has_marker = storage::get_age_marker(record->state) == marker;
    const bool adopts_age = storage::should_adopt_age(
        has_marker ? storage::compute_age(*record, context_.store.get_uptime()) : Duration(), age);
    const bool is_new = !includes_state(record->state, state);
    if (!is_new && !(has_marker && adopts_age)) return callback(MergeResult{std::move(*record)});
    if (const Expected<> room = check_backlog(); !room)
      return callback(make_unexpected(room.error()));
    ++pending_merge_count_;
    auto report_result = context_.defer_callback(
        [this, is_new, callback = std::move(callback)](Expected<UploadRecord> merged) {
          --pending_merge_count_;
          if (!merged) return callback(make_unexpected(merged.error()));
          callback(MergeResult{std::move(*merged), is_new});
        });
    if (!is_new) return context_.store.merge_age(record->key, marker, age, report_result);
    note_merged_size(*record, merge_states(record->state, state).get_known_size());
    const auto merge = is_current(record->key) ? &storage::RecordStore::merge_state
                                               : &storage::RecordStore::merge_missed_state;
    std::invoke(merge, context_.store, record->key, std::move(state), std::move(report_result));
    if (adopts_age) context_.store.merge_age(record->key, marker, age, [](const auto&) {});
  };
  context_.store.find_record(key, context_.defer_callback(std::move(merge_if_new)));
}

Expected<> LocalCopies::check_backlog(std::size_t other_count) const {
  const std::size_t count = pending_merge_count_ + other_count;
  if (count * kPendingChangeMemory < context_.config.max_replica_buffered_bytes) return {};
  return make_error(ErrorCause::kOverloaded, "{} changes wait for the disk of server {}", count,
                    context_.config.name);
}

void LocalCopies::note_merged_size(const UploadRecord& record, std::uint64_t known_size) {
  if (!is_current(record.key)) return;
  const std::uint64_t stored_size = get_stored_size(record);
  if (const auto noted = unacknowledged_sizes_.find(record.key);
      noted != unacknowledged_sizes_.end()) {
    noted->second = std::max(noted->second, known_size);
  } else if (stored_size >= record.state.get_known_size() && known_size > stored_size &&
             unacknowledged_sizes_.size() < kMaxUnacknowledgedCount) {
    unacknowledged_sizes_.emplace(record.key, known_size);
  }
}

void LocalCopies::handle_record(const UploadRecord& record) {
  for (auto* sizes : {&unacknowledged_sizes_, &dropped_sizes_}) {
    const auto noted = sizes->find(record.key);
    if (noted != sizes->end() && (record.copy.is_mismatched() || record.state.is_removed() ||
                                  get_stored_size(record) >= noted->second)) {
      sizes->erase(noted);
    }
  }
}

void LocalCopies::forget_stale_partitions() {
  for (auto* sizes : {&unacknowledged_sizes_, &dropped_sizes_}) {
    std::erase_if(*sizes, [&](const auto& entry) { return !is_current(entry.first); });
  }
}

bool LocalCopies::is_current(const VersionKey& key) const {
  return catch_up_state_.is_current(context_.placement->get_partition(key.truck));
}

void LocalCopies::request_size_check(const VersionKey& key) {
  if (pending_size_checks_.size() < kMaxUnacknowledgedCount) pending_size_checks_.insert(key);
}

void LocalCopies::start_size_checks() {
  std::erase_if(pending_size_checks_, [&](const VersionKey& key) {
    if (running_check_count_ >= kMaxRunningCheckCount) return false;
    const ReplicaSet& replicas = context_.placement->get_replicas(key.truck);
    if (!replicas.contains(context_.self)) return true;
    const auto is_silent = [&](ServerId server) { return context_.is_silent(server); };
    if (!is_current(key) || std::ranges::any_of(replicas.servers, is_silent)) return false;
    check_size(key);
    return true;
  });
}

// The read includes every earlier commit, and this replica stores whatever it acknowledges later.
void LocalCopies::check_size(const VersionKey& key) {
  const auto note_size = [this, map_version = context_.get_map_version()](
                             std::uint64_t committed_size, const Expected<UploadRecord>& record) {
    if (!record) return;
    if (map_version != context_.get_map_version()) return request_size_check(record->key);
    const std::uint64_t stored_size = get_stored_size(*record);
    const std::uint64_t known_size = record->state.get_known_size();
    if (stored_size >= committed_size && stored_size < known_size && is_current(record->key) &&
        dropped_sizes_.size() < kMaxUnacknowledgedCount) {
      dropped_sizes_[record->key] = known_size;
    }
  };
  auto handle_version = [=, this](const Expected<CommittedVersion, SyncFailure>& version) {
    --running_check_count_;
    if (version) {
      context_.store.find_record(
          key, context_.defer_callback(std::bind_front(note_size, version->size)));
    } else if (!version.error().departing_copies) {
      request_size_check(key);
    }
  };
  ++running_check_count_;
  read_version(context_, key, SyncGoal::kBytesWithoutRepair, std::move(handle_version));
}

void LocalCopies::handle_peer_restart(ServerId peer) {
  std::erase_if(dropped_sizes_, [&](const auto& entry) {
    const ReplicaSet& replicas = context_.placement->get_replicas(entry.first.truck);
    if (!replicas.contains(peer) && !replicas.is_departing(peer)) return false;
    request_size_check(entry.first);
    return true;
  });
}

CopyStatus LocalCopies::describe_copy(const UploadRecord& record) const {
  const storage::ExportRecord* object = find_archived_copy(record.state);
  CopyStatus status{
      .state = record.state,
      .stored_size = get_stored_size(record),
      .required_size = get_required_size(record),
      .intact_size = std::max(get_usable_size(record.copy), object != nullptr ? object->size : 0),
      .is_size_dropped = dropped_sizes_.contains(record.key),
      .age_ns = storage::compute_age(record, context_.store.get_uptime()).count()};
  if (const std::uint64_t size = get_copy_or_object_size(record); size > status.intact_size) {
    status.damaged_copy_size = size;
  }
  if (const auto root = context_.store.find_catalog_root(record.key.truck))
    status.root_number = root->root.number;
  // Earlier releases dated only the copy.
  UploadState& state = status.state;
  if (state.last_append.size < status.stored_size &&
      (state.completions.empty() || state.completions.back().attempt < state.latest_attempt)) {
    state.last_append = {state.latest_attempt, status.stored_size, record.update_unix_seconds};
  }
  return status;
}

std::uint64_t LocalCopies::get_required_size(const UploadRecord& record) const {
  const std::uint64_t stored_size = get_stored_size(record);
  if (unacknowledged_sizes_.contains(record.key)) return stored_size;
  return std::max(stored_size, record.state.get_known_size());
}

bool LocalCopies::may_have_lost_bytes(const UploadRecord& record) const {
  return !is_current(record.key) || get_required_size(record) > get_stored_size(record);
}

QuorumEligibility LocalCopies::get_eligibility(PartitionIndex partition) const {
  const ServerList& servers = context_.placement->get_partitions()[partition].servers;
  QuorumEligibility eligibility{.is_current = catch_up_state_.is_current(partition),
                                .may_commit = catch_up_state_.may_commit(partition)};
  for (std::size_t rank = 0; rank < servers.size(); ++rank) {
    eligibility.set_incarnation(rank, context_.get_incarnation(servers[rank]));
  }
  return eligibility;
}

QuorumEligibility LocalCopies::get_eligibility(PartitionIndex partition, const std::string& truck,
                                               upload::Ordinal ordinal) const {
  QuorumEligibility eligibility = get_eligibility(partition);
  if (eligibility.may_commit || !catch_up_state_.may_commit_early(partition)) return eligibility;
  eligibility.may_commit = eligibility.is_early = catch_up_state_.is_new_attempt(truck, ordinal);
  eligibility.needs_new_epoch = !eligibility.is_early;
  return eligibility;
}

const storage::ExportRecord* LocalCopies::find_archived_copy(const UploadState& state) const {
  const storage::ExportRecord* object = state.find_object();
  if (object == nullptr || state.is_retained(*object)) return nullptr;
  if (object->is_copy) return object;
  // Format 1 did not record whether an object was a copy.
  const bool is_migrated = object->attempt.migrated_generation != 0 && object->tag.empty();
  return is_migrated && context_.archive != nullptr && context_.archive->is_eviction_enabled()
             ? object
             : nullptr;
}

Duration LocalCopies::get_remaining_copy_delay(const UploadRecord& record) const {
  const catalog::ChunkArchive* archive = context_.find_chunk_archive();
  if (archive == nullptr) return {};
  const Duration age = storage::compute_age(record, context_.store.get_uptime());
  return std::max(archive->get_limits().copy_delay - age, Duration());
}

bool LocalCopies::needs_repair(const UploadRecord& record) const {
  if (!record.state.is_live() || record.copy.is_verified()) return false;
  if (record.copy.is_damaged() || record.copy.is_mismatched()) return true;
  const std::uint64_t known_size = record.state.get_known_size();
  if (record.copy.get_intact_size() >= known_size) return false;
  // A handoff may end the server that has the only copy.
  if (const storage::ChunkSet* chunks = record.state.find_chunks();
      chunks != nullptr && chunks->get_size() >= known_size && record.state.exports.empty() &&
      get_remaining_copy_delay(record) > Duration() &&
      !context_.placement->get_replicas(record.key.truck).is_gaining(context_.self)) {
    return false;
  }
  const storage::ExportRecord* object = find_archived_copy(record.state);
  // A complete version is exported from a copy, even if the object of a prefix has all its bytes.
  return object == nullptr || (object->is_partial && record.state.is_complete()) ||
         object->size < known_size;
}

}  // namespace haul::cluster
