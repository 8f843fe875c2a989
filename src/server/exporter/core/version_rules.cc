#include "server/exporter/core/version_rules.h"

#include <algorithm>

namespace haul::exporter {
namespace {

using storage::ExportRecord;
using storage::ObjectStatus;
using storage::UploadState;

bool has_sealed_content(const UploadState& state, const ExportRecord& object) {
  return !object.is_partial && state.seal && object.sha256 == state.seal->sha256;
}

// Replicas of an unsealed version can differ, and a prefix from release 0.1.0 cannot be checked.
bool has_prefix(const ExportRecord& object, const storage::Copy& copy) {
  if (object.size < copy.get_stored_size() || !find_checksum_list_key(object.key)) return false;
  const std::optional<Sha256State> hash = copy.get_hash_state();
  return !object.sha256 || !hash || hash->byte_count != object.size ||
         hash->compute_digest() == object.sha256;
}

bool is_migrated(const storage::Attempt& attempt) { return attempt.migrated_generation != 0; }

bool needs_manifest_entry(const UploadState& state) {
  return !state.completions.empty() && state.archived_attempt < state.completions.back().attempt;
}

// Release 0.1 also ended a generation when its truck returned after the prefix was evicted. That
// migrates to a tombstone that keeps objects, although nobody has removed anything.
bool was_only_resumed(const UploadState& state, const ArchiveFindings& findings) {
  const std::uint64_t ended_generation = state.kept_attempt.migrated_generation;
  if (ended_generation == 0 || state.completions.empty() ||
      state.completions.front().attempt.migrated_generation <= ended_generation) {
    return false;
  }
  std::set<std::uint64_t> generations;
  for (const auto& [key, generation] : findings.partial_keys) {
    if (generation <= ended_generation) generations.insert(generation);
  }
  return generations.size() == ended_generation;
}

// An attempt that began before a tombstone without an intent may rely on the covered objects.
bool may_delete_objects(const UploadState& state, const storage::Attempt& owner) {
  const storage::RemovalOrder& order = state.removal_intent.accepted;
  return state.is_removed() ||
         (order.verdict == storage::RemovalVerdict::kDelete && owner <= order.attempt &&
          state.is_covered(order.attempt) && !has_migrated_attempt(state));
}

// An unrecorded object under the content key may belong to any version, and a tombstone from
// format 1 has no export record.
void plan_content_key(const std::string& key, const CommittedVersion& committed, bool is_kept,
                      DeletionPlan& plan) {
  const UploadState& state = committed.version.state;
  if (committed.group && find_export_record(state, key) == nullptr) {
    const catalog::ContentGroup& group = *committed.group;
    const upload::VersionId& id = committed.version.key.upload_id;
    if (group.has_live_sibling(id) || group.has_recording_sibling(id, key)) return;
    is_kept |= group.has_keeping_sibling(id);
  }
  (is_kept ? plan.kept_keys : plan.deleted_keys).insert(key);
}

}  // namespace

void read_committed_version(catalog::Coordinator& coordinator, const upload::VersionKey& key,
                            const std::optional<upload::Seal>& expected_seal,
                            const storage::Callback<CommittedVersion>& callback) {
  const auto check_seal = [=, &coordinator](Expected<catalog::VersionWithSiblings> read) {
    if (!read) return callback(make_unexpected(read.error()));
    const std::optional<upload::Seal>& seal = read->version.state.seal;
    if (seal && seal != expected_seal)
      return read_committed_version(coordinator, key, seal, callback);
    callback(CommittedVersion{{key, std::move(read->version.state)},
                              std::move(read->related),
                              read->version.committed_size});
  };
  if (expected_seal) return coordinator.read_with_siblings(key, expected_seal->sha256, check_seal);
  coordinator.read_version(key, [check_seal](Expected<catalog::SizedVersion> version) {
    if (!version) return check_seal(make_unexpected(version.error()));
    check_seal(catalog::VersionWithSiblings{std::move(*version)});
  });
}

const ExportRecord* find_export_record(const UploadState& state, const std::string& object_key) {
  const auto object = std::ranges::find(state.exports, object_key, &ExportRecord::key);
  return object == state.exports.end() ? nullptr : &*object;
}

const ExportRecord* find_covering_object(const UploadState& state, const storage::Copy& copy) {
  const auto object = std::ranges::find_if(state.exports, [&](const ExportRecord& candidate) {
    return candidate.status == ObjectStatus::kVerified && !state.is_covered(candidate.attempt) &&
           (state.is_complete()
                ? has_sealed_content(state, candidate) &&
                      !state.is_endangered(candidate, state.completions.back().attempt)
                : has_prefix(candidate, copy));
  });
  return object == state.exports.end() ? nullptr : &*object;
}

bool needs_object(const UploadState& state, const storage::Copy& copy) {
  if (!state.is_live() || find_covering_object(state, copy) != nullptr) return false;
  if (state.is_complete()) return copy.is_verified() || state.seal->size == 0;
  return copy.get_stored_size() > 0 && !copy.is_damaged() && !copy.is_mismatched() &&
         state.exports.size() < storage::kMaxPartialExportCount;
}

bool needs_manifest(const UploadState& state) {
  return state.is_complete() && needs_manifest_entry(state);
}

bool is_undeleted(const UploadState& state, const ExportRecord& object) {
  return object.status != ObjectStatus::kDeleted && object.attempt > state.kept_attempt;
}

bool needs_purge(const UploadState& state) {
  // An exporter that was overtaken by the removal records its object after the first purge.
  const auto is_left = [&](const ExportRecord& object) {
    return is_undeleted(state, object) && may_delete_objects(state, object.attempt);
  };
  return state.purged_attempt < state.removed_attempt ||
         std::ranges::any_of(state.exports, is_left);
}

bool may_get_late_object(const UploadState& state) {
  return state.is_removed() && state.kept_attempt < state.removed_attempt &&
         needs_manifest_entry(state);
}

const ExportRecord* find_retained_object(const UploadState& state) {
  if (!state.is_live() || state.is_complete()) return nullptr;
  const auto object = std::ranges::find_if(state.exports, [&](const ExportRecord& candidate) {
    return state.is_covered(candidate.attempt) && is_undeleted(state, candidate);
  });
  return object == state.exports.end() ? nullptr : &*object;
}

bool is_key_reused(const CommittedVersion& committed, const std::string& object_key) {
  return committed.group &&
         committed.group->has_owning_sibling(committed.version.key.upload_id, object_key);
}

ExportRecord plan_complete_object(const KeyLayout& layout, const CommittedVersion& committed) {
  const auto& [key, state] = committed.version;
  const storage::Attempt& attempt = state.completions.back().attempt;
  // Consumers know the key of a lost object, so it is written there again.
  for (ExportRecord object : state.exports) {
    if (state.is_covered(object.attempt) || !has_sealed_content(state, object) ||
        state.is_endangered(object, attempt))
      continue;
    ++object.revision;
    object.status = ObjectStatus::kVerified;
    return object;
  }
  // Only a tombstone from format 1 precedes a migrated attempt, and that deletes nothing.
  const bool is_only_version =
      !(committed.group && committed.group->has_sibling(key.upload_id)) &&
      !state.is_endangered({}, attempt) &&
      (!state.removed_attempt.is_set() ||
       (is_migrated(attempt) && state.kept_attempt == state.removed_attempt));
  return {.key = is_only_version
                     ? layout.make_content_key(key, state.seal->sha256)
                     : layout.make_attempt_key(key, state.seal->sha256, attempt.ordinal),
          .attempt = attempt,
          .size = state.seal->size,
          .sha256 = state.seal->sha256};
}

bool has_migrated_attempt(const UploadState& state) {
  return is_migrated(state.latest_attempt) || is_migrated(state.kept_attempt) ||
         std::ranges::any_of(state.completions, is_migrated, &storage::Completion::attempt) ||
         std::ranges::any_of(state.exports, is_migrated, &ExportRecord::attempt);
}

std::set<std::string> list_partial_prefixes(const KeyLayout& layout,
                                            const catalog::Version& version) {
  std::set prefixes{layout.make_partial_prefix(version)};
  const std::optional<Sha256Digest>& sha256 = version.state.expected_sha256;
  if (sha256 && has_migrated_attempt(version.state)) {
    const std::vector<std::string> old_prefixes =
        make_format1_partial_prefixes(version.key, *sha256);
    prefixes.insert(old_prefixes.begin(), old_prefixes.end());
  }
  return prefixes;
}

DeletionPlan plan_deletion(const KeyLayout& layout, const CommittedVersion& committed,
                           const ArchiveFindings& findings) {
  const auto& [key, state] = committed.version;
  DeletionPlan plan;
  if (!may_delete_objects(state, {})) return plan;
  // In format 1, clusters shared their keys.
  const bool shares_keys = findings.is_shared && layout.is_owner && has_migrated_attempt(state);
  const auto add_key = [&](const std::string& object_key, bool is_kept) {
    is_kept |= !object_key.starts_with(layout.get_root());
    (is_kept ? plan.kept_keys : plan.deleted_keys).insert(object_key);
  };
  const storage::Attempt kept_attempt =
      was_only_resumed(state, findings) ? storage::Attempt{} : state.kept_attempt;
  const bool keeps_unrecorded = shares_keys || kept_attempt.is_set();
  for (const ExportRecord& object : state.exports) {
    if (!may_delete_objects(state, object.attempt)) continue;
    const bool is_kept = object.attempt <= kept_attempt || shares_keys;
    add_key(object.key, is_kept);
    // In format 1, prefixes with equal bytes shared their checksum list.
    const std::optional<std::string> list_key = find_checksum_list_key(object.key);
    if (list_key && !is_kept && object.sha256) add_key(*list_key, false);
  }
  for (const auto& [partial_key, generation] : findings.partial_keys) {
    if (find_export_record(state, partial_key) != nullptr) continue;
    add_key(partial_key, keeps_unrecorded);
    const std::optional<std::string> list_key = find_checksum_list_key(partial_key);
    if (list_key && !keeps_unrecorded && !has_migrated_attempt(state)) add_key(*list_key, false);
  }
  plan.deleted_keys.insert(findings.intent_keys.begin(), findings.intent_keys.end());
  for (const KeyLayout& spelling : {layout, layout.make_former_layout()}) {
    if (!state.seal) break;
    for (const storage::Completion& completion : state.completions) {
      if (!may_delete_objects(state, completion.attempt)) continue;
      add_key(spelling.make_attempt_key(key, state.seal->sha256, completion.attempt.ordinal),
              completion.attempt <= state.kept_attempt);
    }
    plan_content_key(spelling.make_content_key(key, state.seal->sha256), committed,
                     keeps_unrecorded, plan);
  }
  // An attempt that an earlier intent did not precede may have become the owner of any such key.
  for (const ExportRecord& object : state.exports) {
    if (may_delete_objects(state, object.attempt)) continue;
    plan.deleted_keys.erase(object.key);
    plan.kept_keys.erase(object.key);
  }
  if (state.expected_sha256 && has_migrated_attempt(state) && layout.is_owner) {
    const std::string old_key = make_format1_content_key(key, *state.expected_sha256);
    if (state.seal) plan_content_key(old_key, committed, keeps_unrecorded, plan);
    if (!state.seal && is_migrated(state.kept_attempt)) add_key(old_key, true);
  }
  for (const std::string& kept_key : plan.kept_keys) plan.deleted_keys.erase(kept_key);
  for (const std::string& object_key : std::set(plan.deleted_keys)) {
    const auto list_key = find_hash_list_key(object_key, state.seal ? state.seal->size : 0);
    if (list_key) plan.deleted_keys.insert(*list_key);
  }
  return plan;
}

}  // namespace haul::exporter
