#include "server/exporter/work/chunk_deletion.h"

#include <algorithm>
#include <utility>

#include "server/exporter/chunks/chunk_listing.h"
#include "server/exporter/core/concurrent_steps.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/work/object_check.h"

namespace haul::exporter {
namespace {

using storage::ChunkSet;

// The target joins them into few requests.
constexpr std::size_t kMaxConcurrentDeletionCount = 256;

// A tombstone for an earlier owner could take the object and leave `attempt`.
const storage::ExportRecord* find_replacement(const storage::UploadState& state,
                                              const storage::Attempt& attempt) {
  const storage::ExportRecord* object = state.find_object();
  return object != nullptr && object->attempt >= attempt && !state.is_covered(attempt) &&
                 !state.has_pending_intent()
             ? object
             : nullptr;
}

// The highest attempt that has chunks although another has completed and exported the version. It
// becomes the object's owner, as one that repeats the upload does. See models/archive.m.
std::optional<storage::ExportRecord> find_adopted_object(const storage::UploadState& state) {
  const storage::ExportRecord* object = state.find_object();
  if (object == nullptr || object->is_partial || state.chunk_sets.empty() ||
      state.has_pending_intent()) {
    return std::nullopt;
  }
  const storage::Attempt& attempt = state.chunk_sets.back().attempt;
  if (attempt <= object->attempt || state.is_endangered(*object, attempt)) return std::nullopt;
  storage::ExportRecord adopted = *object;
  adopted.attempt = attempt;
  return adopted;
}

void read_state(Context& context, const upload::VersionKey& key,
                Callback<storage::UploadState> callback) {
  context.coordinator.read_version(
      key, [callback = std::move(callback)](const Expected<catalog::SizedVersion>& version) {
        callback(version.map([](const catalog::Version& found) { return found.state; }));
      });
}

class ChunkDeletion final : public Operation<> {
 public:
  ChunkDeletion(Context& context, catalog::Version version, ResultCallback callback)
      : Operation(std::move(callback)), context_(context), version_(std::move(version)) {}

  // The read follows the commit of the attempt, so it shows every removal that omits the attempt.
  void start() {
    if (!find_adopted_object(version_.state)) return list_keys();
    read_state(context_, version_.key, bind_success_step([this](storage::UploadState state) {
                 adopt_object(std::move(state));
               }));
  }

 private:
  void adopt_object(storage::UploadState state) {
    const std::optional<storage::ExportRecord> object = find_adopted_object(state);
    const bool is_unchanged = object == find_adopted_object(version_.state);
    version_.state = std::move(state);
    if (!object || !is_unchanged) return list_keys();
    version_.state = storage::merge_states(version_.state, {.exports = {*object}});
    context_.coordinator.commit_state(version_.key, version_.state,
                                      bind_success_step([this] { list_keys(); }));
  }

  void list_keys() {
    // Deleting a missing key succeeds in a former archive too.
    if (const Expected<> writable = context_.archive.check_writable(); !writable)
      return context_.jobs.post(bind_step([this, writable] { finish(writable); }));
    list_chunks(
        context_, version_.key,
        bind_success_step([this](const std::vector<ChunkName>& names) { plan_deletions(names); }));
  }

  void plan_deletions(const std::vector<ChunkName>& names) {
    const storage::UploadState& state = version_.state;
    for (const ChunkSet& set : state.chunk_sets) record_attempt(set.attempt);
    const storage::ExportRecord* object = nullptr;
    for (const ChunkName& name : names) {
      record_attempt(name.attempt);
      if (name.end.size > get_deletable_size(state, name.attempt)) continue;
      keys_.push_back(name.key);
      if (object == nullptr) object = find_replacement(state, name.attempt);
    }
    if (object == nullptr) return delete_keys();
    // The chunks may be the last other copy.
    check_recorded_object(context_, version_.key, *object, CheckDepth::kTag,
                          bind_success_step([this] { delete_keys(); }));
  }

  void record_attempt(const storage::Attempt& attempt) {
    if (std::ranges::count(changes_.chunk_sets, attempt, &ChunkSet::attempt) > 0) return;
    changes_.latest_attempt = std::max(changes_.latest_attempt, attempt);
    changes_.chunk_sets.push_back(
        {.attempt = attempt, .deleted_size = get_deletable_size(version_.state, attempt)});
  }

  void delete_keys() {
    run_steps(keys_.size(), kMaxConcurrentDeletionCount,
              bind_step([this](std::size_t index, Callback<> callback) {
                context_.target->delete_small_object(keys_[index], std::move(callback));
              }),
              bind_success_step([this] { commit_changes(); }));
  }

  // The whole state, since a replica must not learn of the deletion before its cause.
  void commit_changes() {
    context_.statistics.deleted_chunk_count += keys_.size();
    state_ = storage::merge_states(version_.state, changes_);
    if (state_ == version_.state) return merge_local_state();
    context_.coordinator.commit_state(version_.key, state_,
                                      bind_success_step([this] { merge_local_state(); }));
  }

  // This disk need not be one of the two that were read or that committed.
  void merge_local_state() {
    if (state_.chunk_sets.empty() || !context_.coordinator.get_replica_rank(version_.key.truck))
      return finish({});
    context_.store.merge_state(version_.key, state_, bind_success_step([this] { finish({}); }));
  }

  Context& context_;
  catalog::Version version_;
  std::vector<std::string> keys_;
  storage::UploadState changes_;
  storage::UploadState state_;  // With the changes.
};

}  // namespace

std::uint64_t get_deletable_size(const storage::UploadState& state,
                                 const storage::Attempt& attempt) {
  if (state.is_covered(attempt)) return ChunkSet::kAllChunks;
  const storage::ExportRecord* object = find_replacement(state, attempt);
  if (object == nullptr) return 0;
  // The attempt may continue after the export of its prefix.
  return object->is_partial ? object->size : ChunkSet::kAllChunks;
}

bool has_deletable_chunks(const storage::UploadState& state) {
  return find_adopted_object(state) ||
         std::ranges::any_of(state.chunk_sets, [&](const ChunkSet& set) {
           return set.deleted_size < get_deletable_size(state, set.attempt);
         });
}

void delete_chunks(Context& context, catalog::Version version, Callback<> callback) {
  start_operation<ChunkDeletion>(context, std::move(version), std::move(callback));
}

void sweep_chunks(Context& context, const upload::VersionKey& key, Callback<> callback) {
  read_state(context, key,
             [&context, key, callback = std::move(callback)](Expected<storage::UploadState> state) {
               if (!state) return callback(make_unexpected(state.error()));
               delete_chunks(context, {key, std::move(*state)}, callback);
             });
}

}  // namespace haul::exporter
