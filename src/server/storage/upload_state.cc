#include "server/storage/upload_state.h"

#include <algorithm>
#include <tuple>

#include "base/text.h"

namespace haul::storage {
namespace {

template <typename Element>
std::vector<Element> concatenate_lists(const std::vector<Element>& left,
                                       const std::vector<Element>& right) {
  std::vector<Element> elements;
  elements.reserve(left.size() + right.size());
  elements.insert(elements.end(), left.begin(), left.end());
  elements.insert(elements.end(), right.begin(), right.end());
  return elements;
}

// Replaces each run of elements that have the same `key` with the result of `combine`.
template <typename Element, typename Key, typename Combine>
void combine_runs(std::vector<Element>& elements, Key Element::*key, Combine combine) {
  std::size_t count = 0;
  for (Element& element : elements) {
    if (count > 0 && elements[count - 1].*key == element.*key) {
      combine(elements[count - 1], element);
    } else if (&elements[count++] != &element) {
      elements[count - 1] = std::move(element);
    }
  }
  elements.resize(count);
}

void normalize_completions(std::vector<Completion>& completions) {
  std::ranges::sort(completions, {}, &Completion::attempt);
  combine_runs(completions, &Completion::attempt, [](Completion& first, const Completion& next) {
    first.unix_seconds = std::min(first.unix_seconds, next.unix_seconds);
    first.is_notified |= next.is_notified;
  });
  if (completions.size() > kMaxCompletionCount) {
    completions.erase(completions.begin(), completions.end() - kMaxCompletionCount);
  }
}

// Two entry servers can seal one attempt, each with its own time. Once a manifest has one of the
// times, a Seal that arrives later must not change it.
void keep_archived_times(UploadState& merged, const UploadState& left, const UploadState& right) {
  const auto [earlier, later] =
      std::ranges::minmax({&left, &right}, {}, &UploadState::archived_attempt);
  for (Completion& completion : merged.completions) {
    if (completion.attempt <= earlier->archived_attempt ||
        completion.attempt > later->archived_attempt) {
      continue;
    }
    if (const Completion* archived = later->find_completion(completion.attempt)) {
      completion.unix_seconds = archived->unix_seconds;
    }
  }
}

// No manifest records an unfinished attempt, so it must not change the time of a saved file.
void keep_saved_modification_time(UploadState& merged, const UploadState& left,
                                  const UploadState& right) {
  if (merged.completions.empty()) return;
  const Attempt& attempt = merged.completions.back().attempt;
  if (attempt >= merged.latest_attempt) return;
  for (const UploadState* state : {&left, &right}) {
    if (state->find_completion(attempt) == nullptr) continue;
    const std::optional<std::int64_t> time_ns = state->latest_attempt == attempt
                                                    ? state->modification_time_ns
                                                    : state->saved_modification_time_ns;
    merged.saved_modification_time_ns = std::max(merged.saved_modification_time_ns, time_ns);
  }
}

void normalize_exports(std::vector<ExportRecord>& exports) {
  std::ranges::sort(exports, {}, &ExportRecord::key);
  combine_runs(exports, &ExportRecord::key, [](ExportRecord& first, ExportRecord& next) {
    first.attempt = next.attempt = std::max(first.attempt, next.attempt);
    if (first < next) first = next;
  });
}

void normalize_holders(std::vector<FormerHolder>& holders) {
  std::ranges::sort(holders);
  combine_runs(holders, &FormerHolder::server_id,
               [](FormerHolder& first, const FormerHolder& next) { first = next; });
}

void normalize_chunk_sets(std::vector<ChunkSet>& sets, const Attempt& removed_attempt) {
  std::ranges::sort(sets, {}, &ChunkSet::attempt);
  combine_runs(sets, &ChunkSet::attempt, [](ChunkSet& first, const ChunkSet& next) {
    const auto get_rank = [](const ChunkSet& set) {
      const Sha256State state = set.hash_state.value_or(Sha256State());
      return std::tuple(state.byte_count, state.words, state.partial_block);
    };
    if (get_rank(first) < get_rank(next)) first.hash_state = next.hash_state;
    first.deleted_size = std::max(first.deleted_size, next.deleted_size);
  });
  for (ChunkSet& set : sets) {
    if (set.attempt <= removed_attempt || set.deleted_size == ChunkSet::kAllChunks ||
        set.get_size() == 0) {
      set.hash_state.reset();
    }
  }
}

// Keeps a prefix only if a tombstone could cover every longer one and leave it uncovered.
void normalize_prefixes(std::vector<SyncedPrefix>& prefixes, const Attempt& removed_attempt) {
  std::ranges::sort(prefixes, [](const SyncedPrefix& left, const SyncedPrefix& right) {
    return std::tie(left.size, left.attempt) > std::tie(right.size, right.attempt);
  });
  std::size_t count = 0;
  for (const SyncedPrefix& prefix : prefixes) {
    const Attempt& highest = count > 0 ? prefixes[count - 1].attempt : removed_attempt;
    if (prefix.size > 0 && prefix.attempt > highest) prefixes[count++] = prefix;
  }
  prefixes.resize(count);
}

// Two Seals need restored agent state. The later attempt sent its Seal only after current replicas
// had shown none, so no truck was told of the earlier one. See models/stored_id.m.
const std::optional<upload::Seal>& select_seal(const UploadState& left, const UploadState& right) {
  const auto get_rank = [](const UploadState& state) {
    Attempt highest;
    for (const Completion& completion : state.completions) {
      highest = std::max(highest, completion.attempt);
    }
    return std::tuple(state.seal.has_value(), highest, state.seal);
  };
  return left.seal == right.seal || get_rank(left) > get_rank(right) ? left.seal : right.seal;
}

RemovalIntent merge_intents(const RemovalIntent& left, const RemovalIntent& right) {
  return {std::max(left.endangered_attempt, right.endangered_attempt),
          std::max(left.prepared, right.prepared), std::max(left.accepted, right.accepted),
          std::max(left.cancelled_ballot, right.cancelled_ballot),
          std::max(left.retained_attempt, right.retained_attempt)};
}

// At equal revisions, a hold supersedes its release.
PolicyState merge_policies(const PolicyState& left, const PolicyState& right) {
  PolicyState merged =
      std::tie(left.revision, left.content) < std::tie(right.revision, right.content) ? right
                                                                                      : left;
  merged.reserved_revision = std::max(left.reserved_revision, right.reserved_revision);
  return merged;
}

// The range that holds match only grows. An unknown start or end stays unknown.
void keep_recording_range(UploadState& merged, const UploadState& left, const UploadState& right) {
  const std::int64_t implied_end_ns = merged.get_highest_end_ns();
  for (const UploadState* state : {&left, &right}) {
    const std::int64_t end_ns = state->get_highest_end_ns();
    if (end_ns > std::max(implied_end_ns, merged.superseded_end_ns))
      merged.superseded_end_ns = end_ns;
    if (end_ns > 0 && state->recording_start_ns == 0 && merged.recording_start_ns != 0)
      merged.is_start_estimated = true;
  }
}

}  // namespace

const Completion* UploadState::find_completion(const Attempt& attempt) const {
  const auto completion = std::ranges::find(completions, attempt, &Completion::attempt);
  return completion == completions.end() ? nullptr : &*completion;
}

bool UploadState::has_former_holder(std::uint64_t server_id) const {
  return std::ranges::count(former_holders, server_id, &FormerHolder::server_id) > 0;
}

std::uint64_t UploadState::get_known_size() const {
  if (seal && is_complete()) return seal->size;
  std::uint64_t size = synced_prefixes.empty() ? 0 : synced_prefixes.front().size;
  for (const ExportRecord& object : exports) {
    if (!is_covered(object.attempt)) size = std::max(size, object.size);
  }
  for (const ChunkSet& set : chunk_sets) size = std::max(size, set.get_size());
  return seal ? std::min(size, seal->size) : size;
}

Attempt UploadState::find_owner(std::uint64_t size) const {
  Attempt owner = is_complete() ? completions.back().attempt : Attempt{};
  for (const SyncedPrefix& prefix : synced_prefixes) {
    if (prefix.size >= size) owner = std::max(owner, prefix.attempt);
  }
  for (const ExportRecord& object : exports) {
    if (object.size >= size) owner = std::max(owner, object.attempt);
  }
  for (const ChunkSet& set : chunk_sets) {
    if (set.get_size() >= size) owner = std::max(owner, set.attempt);
  }
  return owner;
}

upload::Ordinal UploadState::get_highest_ordinal() const {
  upload::Ordinal highest = std::max(reserved_ordinal, latest_attempt.ordinal);
  if (catalog_root) highest = std::max(highest, catalog_root->highest_ordinal);
  for (const Completion& completion : completions) {
    highest = std::max(highest, completion.attempt.ordinal);
  }
  return highest;
}

std::int64_t UploadState::get_highest_end_ns() const {
  if (expected_sha256 && modification_time_ns <= 0) return INT64_MAX;
  return std::max({superseded_end_ns, modification_time_ns, get_saved_modification_time_ns()});
}

upload::Ordinal UploadState::get_lowest_ordinal() const {
  upload::Ordinal lowest = std::max(reserved_ordinal, latest_attempt.ordinal);
  if (removed_attempt.is_set()) lowest = std::min(lowest, removed_attempt.ordinal);
  if (!completions.empty()) lowest = std::min(lowest, completions.front().attempt.ordinal);
  if (!chunk_sets.empty()) lowest = std::min(lowest, chunk_sets.front().attempt.ordinal);
  if (!synced_prefixes.empty()) lowest = std::min(lowest, synced_prefixes.front().attempt.ordinal);
  return lowest;
}

const ExportRecord* UploadState::find_object() const {
  const auto get_rank = [this](const ExportRecord& object) {
    return std::tuple(!object.is_partial, object.size, object.is_copy,
                      !is_endangered(object, latest_attempt));
  };
  const ExportRecord* best = nullptr;
  for (const ExportRecord& object : exports) {
    if (object.status != ObjectStatus::kVerified || is_covered(object.attempt)) continue;
    if (best == nullptr || get_rank(object) > get_rank(*best)) best = &object;
  }
  return best;
}

const ChunkSet* UploadState::find_chunks() const {
  const ChunkSet* best = nullptr;
  for (const ChunkSet& set : chunk_sets) {
    if (seal && set.get_size() >= seal->size && !set.matches_seal(*seal)) continue;
    if (set.get_size() > (best != nullptr ? best->get_size() : 0)) best = &set;
  }
  return best;
}

void UploadState::add_synced_size(std::uint64_t size, const Attempt& owner) {
  latest_attempt = std::max(latest_attempt, owner);
  synced_prefixes.push_back({owner, size});
  normalize_prefixes(synced_prefixes, removed_attempt);
}

void UploadState::record_append(std::uint64_t size, std::int64_t unix_seconds) {
  if (size <= get_known_size()) return;
  last_append = std::max(last_append, {latest_attempt, size, unix_seconds});
}

const ExportRecord* UploadState::find_object_with_pending_delete() const {
  const RemovalOrder& order = removal_intent.accepted;
  if (order.verdict != RemovalVerdict::kRefusedAfterLostReply ||
      (!completions.empty() && completions.back().attempt > order.attempt)) {
    return nullptr;
  }
  const auto object = std::ranges::find_if(exports, [&](const ExportRecord& candidate) {
    return candidate.is_copy && !is_retained(candidate) &&
           candidate.status != ObjectStatus::kDeleted && !is_covered(candidate.attempt) &&
           candidate.attempt <= order.attempt &&
           (find_object() == nullptr || find_object() == &candidate);
  });
  return object == exports.end() ? nullptr : &*object;
}

bool UploadState::is_endangered(const ExportRecord& object, const Attempt& attempt) const {
  Attempt highest = removal_intent.endangered_attempt;
  if (removal_intent.accepted.verdict == RemovalVerdict::kDelete)
    highest = std::max(highest, removal_intent.accepted.attempt);
  return highest.is_set() && object.attempt <= highest && attempt > highest;
}

bool UploadState::is_being_removed() const {
  const RemovalOrder& order = removal_intent.accepted;
  if (order.verdict == RemovalVerdict::kDelete) return !is_covered(order.attempt);
  const ExportRecord* object = find_object_with_pending_delete();
  return object != nullptr && object->status == ObjectStatus::kLost;
}

UploadState UploadState::make_tombstone(bool keeps_objects) const {
  Attempt covered = latest_attempt;
  // Replicas may have migrated one generation with different completion sequence numbers.
  if (covered.migrated_generation != 0) covered.ordinal.value = UINT64_MAX;
  return {.latest_attempt = latest_attempt,
          .removed_attempt = covered,
          .kept_attempt = keeps_objects ? covered : Attempt{},
          .removal_count = removal_count + (is_live() ? 1 : 0)};
}

UploadState UploadState::make_tombstone(const RemovalOrder& order) const {
  return UploadState{.latest_attempt = order.attempt,
                     .removed_attempt = removed_attempt,
                     .removal_count = removal_count}
      .make_tombstone(order.keeps_objects);
}

UploadState merge_states(const UploadState& left, const UploadState& right) {
  UploadState merged{
      .latest_attempt = std::max(left.latest_attempt, right.latest_attempt),
      .removed_attempt = std::max(left.removed_attempt, right.removed_attempt),
      .kept_attempt = std::max(left.kept_attempt, right.kept_attempt),
      .removal_count = std::max(left.removal_count, right.removal_count),
      .seal = select_seal(left, right),
      .completions = concatenate_lists(left.completions, right.completions),
      .synced_prefixes = concatenate_lists(left.synced_prefixes, right.synced_prefixes),
      .exports = concatenate_lists(left.exports, right.exports),
      .reserved_ordinal = std::max(left.reserved_ordinal, right.reserved_ordinal),
      .archived_attempt = std::max(left.archived_attempt, right.archived_attempt),
      .purged_attempt = std::max(left.purged_attempt, right.purged_attempt),
      .manifest = std::max(left.manifest, right.manifest),
      .fenced_attempt = std::max(left.fenced_attempt, right.fenced_attempt),
      .last_append = std::max(left.last_append, right.last_append),
      .former_holders = concatenate_lists(left.former_holders, right.former_holders),
      .removal_intent = merge_intents(left.removal_intent, right.removal_intent),
      .declared_labels = std::max(left.declared_labels, right.declared_labels),
      .notified_removal = std::max(left.notified_removal, right.notified_removal),
      .policy = merge_policies(left.policy, right.policy),
      .is_start_estimated = left.is_start_estimated || right.is_start_estimated};
  if (merged.declared_labels && merged.is_covered(merged.declared_labels->attempt))
    merged.declared_labels.reset();
  for (const UploadState* state : {&left, &right}) {
    if (const std::int64_t start_ns = state->recording_start_ns;
        start_ns != 0 && (merged.recording_start_ns == 0 || start_ns < merged.recording_start_ns))
      merged.recording_start_ns = start_ns;
    if (state->latest_attempt != merged.latest_attempt) continue;
    merged.expected_size = std::max(merged.expected_size, state->expected_size);
    merged.expected_sha256 = std::max(merged.expected_sha256, state->expected_sha256);
    merged.modification_time_ns =
        std::max(merged.modification_time_ns, state->modification_time_ns);
  }
  merged.catalog_root = std::max(left.catalog_root, right.catalog_root);
  if (!merged.seal)
    merged.unsealed_root_number = std::max(left.unsealed_root_number, right.unsealed_root_number);
  normalize_completions(merged.completions);
  keep_archived_times(merged, left, right);
  keep_saved_modification_time(merged, left, right);
  keep_recording_range(merged, left, right);
  // The replicas' clocks differ, and their states of a completed version should not.
  if (!merged.completions.empty() &&
      merged.last_append.attempt <= merged.completions.back().attempt) {
    merged.last_append = {};
  }
  normalize_prefixes(merged.synced_prefixes, merged.removed_attempt);
  normalize_exports(merged.exports);
  normalize_holders(merged.former_holders);
  merged.chunk_sets = concatenate_lists(left.chunk_sets, right.chunk_sets);
  normalize_chunk_sets(merged.chunk_sets, merged.removed_attempt);
  return merged;
}

bool includes_state(const UploadState& state, const UploadState& part) {
  return state == part || merge_states(state, part) == state;
}

std::string describe_upload(const std::string& truck, const std::string& name) {
  return fmt::format("upload '{}' of truck '{}'", escape_unprintable(name),
                     escape_unprintable(truck));
}

}  // namespace haul::storage
