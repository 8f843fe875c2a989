// What replicas and manifests record about one version, in base/tagged_codec.h. It only grows, and
// merge_states() is commutative, associative and idempotent. See docs/versions.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "server/storage/catalog_root.h"
#include "upload/protocol/labels.h"
#include "upload/protocol/version.h"

namespace haul::storage {

inline constexpr std::size_t kMaxTruckLength = 255;
inline constexpr std::size_t kMaxNameLength = 4096;
// A state keeps this many of the highest completions.
inline constexpr std::size_t kMaxCompletionCount = 256;
// With this many export records, no further prefix of the version is exported.
inline constexpr std::size_t kMaxPartialExportCount = 64;

// Orders the attempts of one version: migrated ones by generation, then all others by ordinal.
struct Attempt {
  upload::Ordinal ordinal;                // Zero for a migrated attempt that is incomplete.
  std::uint64_t migrated_generation = 0;  // Zero unless the attempt comes from format 1.

  [[nodiscard]] bool is_set() const { return *this != Attempt{}; }

  static constexpr bool kIsOmittedWhenEmpty = true;
  HAUL_FIELDS(ordinal, migrated_generation)
  bool operator==(const Attempt&) const = default;
  std::strong_ordering operator<=>(const Attempt& other) const {
    const auto get_rank = [](const Attempt& attempt) {
      const bool is_new = attempt.migrated_generation == 0 && attempt.ordinal.is_assigned();
      return std::tuple(is_new, attempt.migrated_generation, attempt.ordinal);
    };
    return get_rank(*this) <=> get_rank(other);
  }
};

// An attempt that has sealed the version. It has one event.
struct Completion {
  Attempt attempt;
  // At the entry server; 0 if migrated. Of two, the archived one remains, and otherwise the lower.
  std::int64_t unix_seconds = 0;
  bool is_notified = false;  // The webhook has acknowledged its event.

  HAUL_FIELDS(attempt, unix_seconds, is_notified)
  bool operator==(const Completion&) const = default;
};

// Some disk has synced `size` bytes that `attempt` owns, so they may have been committed.
struct SyncedPrefix {
  Attempt attempt;
  std::uint64_t size = 0;

  HAUL_FIELDS(attempt, size)
  bool operator==(const SyncedPrefix&) const = default;
};

// The chunk objects of one attempt. It is committed before the first of them is written. See
// models/chunks.m.
struct ChunkSet {
  static constexpr std::uint64_t kAllChunks = UINT64_MAX;

  Attempt attempt;
  // Of the prefix that the archive has acknowledged. A tombstone, or kAllChunks, clears it.
  std::optional<Sha256State> hash_state;
  std::uint64_t deleted_size = 0;  // The chunks that end at or below it are deleted.

  [[nodiscard]] std::uint64_t get_size() const { return hash_state ? hash_state->byte_count : 0; }
  [[nodiscard]] bool matches_seal(const upload::Seal& seal) const {
    return hash_state && get_size() == seal.size && hash_state->compute_digest() == seal.sha256;
  }

  HAUL_FIELDS(attempt, hash_state, deleted_size)
  bool operator==(const ChunkSet&) const = default;
};

// A server that stored `size` bytes when a handoff ended without them, since nobody could read
// them. Queries and repairs count its copy although it is no replica. See models/only_copy.m.
struct FormerHolder {
  std::uint64_t server_id = 0;
  std::uint64_t size = 0;

  HAUL_FIELDS(server_id, size)
  auto operator<=>(const FormerHolder&) const = default;
};

// When a server stored the end of the longest prefix. The highest one remains.
struct LastAppend {
  Attempt attempt;
  std::uint64_t size = 0;
  std::int64_t unix_seconds = 0;

  static constexpr bool kIsOmittedWhenEmpty = true;
  HAUL_FIELDS(attempt, size, unix_seconds)
  auto operator<=>(const LastAppend&) const = default;
};

enum class ObjectStatus : std::uint8_t { kVerified = 0, kLost = 1, kDeleted = 2 };

// An object in the archive with the first `size` bytes. Of two records with one key, the one that
// is higher in the order of the fields remains: a loss keeps `revision`, and a rewrite raises it.
struct ExportRecord {
  std::string key;  // Relative to the export target.
  std::uint32_t revision = 0;
  ObjectStatus status = ObjectStatus::kVerified;
  // It is outside the ingest disks, and eviction is on. Only then may replicas lack its bytes.
  bool is_copy = false;
  // Its owner: the one that it was written for, or a later one that relies on it. It is merged by
  // itself, as a maximum.
  Attempt attempt;
  std::uint64_t size = 0;
  bool is_partial = false;
  std::optional<Sha256Digest> sha256;  // Of the object; empty for a migrated prefix.
  std::string tag;                     // The target's ETag and version when it was verified.

  HAUL_FIELDS(key, revision, status, is_copy, attempt, size, is_partial, sha256, tag)
  auto operator<=>(const ExportRecord&) const = default;
};

// Names a manifest in the archive. Of two references, the higher one remains.
struct ManifestReference {
  std::uint32_t revision = 0;  // Rises with each manifest of the version.
  std::uint64_t number = 0;    // In its stream. Zero inside the manifest that it names.
  Sha256Digest sha256{};
  std::uint64_t stream = 0;       // See catalog/manifest_cursor.h.
  std::int64_t unix_seconds = 0;  // Of the write; 0 if unknown. It only spares reads of the object.

  HAUL_FIELDS(revision, number, sha256, stream, unix_seconds)
  auto operator<=>(const ManifestReference&) const = default;
};

enum class RemovalVerdict : std::uint8_t {
  kUndecided = 0,
  kDelete = 1,
  kCancel = 2,
  kRefused = 3,                // After kDelete, the archive has refused to delete a locked object.
  kRefusedAfterLostReply = 4,  // The same, but an earlier DELETE may still take effect.
};

// An order to remove the attempts up to `attempt`. Of two, the higher one remains.
struct RemovalOrder {
  std::uint64_t ballot = 0;
  RemovalVerdict verdict = RemovalVerdict::kUndecided;
  Attempt attempt;
  bool keeps_objects = false;
  std::uint64_t rules_revision = 0;  // Of the retention rules that gave it; 0 for an operator's.
  bool is_confirmed = false;  // The lockable objects are deleted, so no ballot can be refused.
  bool has_skipped_archive = false;  // One of its steps was committed without a manifest.

  HAUL_FIELDS(ballot, verdict, attempt, keeps_objects, rules_revision, is_confirmed,
              has_skipped_archive)
  auto operator<=>(const RemovalOrder&) const = default;
};

// The Paxos acceptor by which servers agree on a deletion. See models/decision.m.
struct RemovalIntent {
  // A removal up to this attempt was refused while one of its DELETEs may have been in flight.
  Attempt endangered_attempt;
  RemovalOrder prepared;
  RemovalOrder accepted;
  std::uint64_t cancelled_ballot = 0;  // It has chosen a verdict other than kDelete.
  Attempt retained_attempt;            // The value of `endangered_attempt` that a hold has found.

  static constexpr bool kIsOmittedWhenEmpty = true;
  HAUL_FIELDS(endangered_attempt, prepared, accepted, cancelled_ballot, retained_attempt)
  auto operator<=>(const RemovalIntent&) const = default;
};

// The labels of the highest attempt that had any.
struct DeclaredLabels {
  Attempt attempt;
  upload::Labels labels;

  static constexpr bool kIsOmittedWhenEmpty = true;
  HAUL_FIELDS(attempt, labels)
  auto operator<=>(const DeclaredLabels&) const = default;
};

// A hold or the retention rules, as catalog/policy.h encodes them.
struct PolicyState {
  // A writer first reserves its revision, so that no failed write outranks a later one.
  std::uint64_t reserved_revision = 0;
  std::uint64_t revision = 0;
  std::string content;  // Of the highest revision. Empty after a release.

  HAUL_FIELDS(reserved_revision, revision, content)
  bool operator==(const PolicyState&) const = default;
};

struct UploadState {
  Attempt latest_attempt;   // The highest one that was opened.
  Attempt removed_attempt;  // The tombstone. It covers the attempts up to this one.
  Attempt kept_attempt;     // The objects of the attempts up to this one are never deleted.
  std::uint64_t removal_count = 0;

  // As the latest attempt declared them. They are for people, and order nothing.
  std::uint64_t expected_size = 0;
  std::optional<Sha256Digest> expected_sha256;
  std::int64_t modification_time_ns = 0;

  // A Seal and a completion first enter a state on a disk whose copy, or ChunkSet, matches the
  // Seal. They and the export records outlive a tombstone.
  std::optional<upload::Seal> seal;
  std::vector<Completion> completions;        // By ascending attempt.
  std::vector<SyncedPrefix> synced_prefixes;  // Uncovered; attempts ascend and sizes descend.
  std::vector<ExportRecord> exports;          // By ascending key.

  // The highest value granted. Only under a key from make_reservation_key(), and alone there.
  upload::Ordinal reserved_ordinal;

  Attempt archived_attempt;  // The highest completion that a manifest in the archive has.
  Attempt purged_attempt;    // The tombstone whose manifest is written and objects are deleted.
  std::optional<ManifestReference> manifest;  // The latest that restores the version.

  // A conditional removal has stopped the attempts up to this one. Their bytes stay.
  Attempt fenced_attempt;
  LastAppend last_append;  // Empty once its attempt, or a later one, has completed.
  // Of the highest completion, while a later attempt is unfinished. Release 0.2.0 drops it.
  std::optional<std::int64_t> saved_modification_time_ns;
  std::vector<FormerHolder> former_holders;  // By ascending id. Release 0.2.0 drops them.
  // The earliest of any attempt, since 1970; 0 if unknown. See upload/protocol/recording.h.
  std::int64_t recording_start_ns = 0;
  RemovalIntent removal_intent;
  std::optional<DeclaredLabels> declared_labels;  // A tombstone deletes them.
  Attempt notified_removal;         // The tombstone whose event the webhook has acknowledged.
  PolicyState policy;               // Only under a key for which is_policy_key().
  bool is_start_estimated = false;  // Some attempt did not know recording_start_ns.
  std::optional<CatalogRoot> catalog_root;  // Only under a key from make_root_key().
  // The value of get_highest_end_ns() if the other fields do not imply it, and otherwise 0.
  std::int64_t superseded_end_ns = 0;
  // The segments of the truck's root with this number have no Seal of the version. 0 once `seal` is
  // set. See models/reused_id.m.
  std::uint64_t unsealed_root_number = 0;
  std::vector<ChunkSet> chunk_sets;  // By ascending attempt. Only racing attempts make two.

  [[nodiscard]] bool is_covered(const Attempt& attempt) const { return attempt <= removed_attempt; }
  // A replica acknowledges nothing further for `attempt`, whose truck must start another.
  [[nodiscard]] bool is_stopped(const Attempt& attempt) const {
    return is_covered(attempt) || attempt <= fenced_attempt;
  }
  // Some attempt is uncovered.
  [[nodiscard]] bool is_live() const { return !is_covered(latest_attempt); }
  // It has a tombstone that covers every attempt, so its bytes are freed.
  [[nodiscard]] bool is_removed() const { return removed_attempt.is_set() && !is_live(); }
  // Its objects may already be deleted. A tombstone or a cancellation will follow.
  [[nodiscard]] bool is_being_removed() const;
  // The same, or servers have yet to agree on a removal.
  [[nodiscard]] bool has_pending_intent() const {
    const RemovalOrder& order = removal_intent.prepared;
    return (order.ballot > removal_intent.cancelled_ballot && !is_covered(order.attempt)) ||
           is_being_removed();
  }
  // The object whose deletion the archive has refused, if a delayed DELETE may still reach it.
  [[nodiscard]] const ExportRecord* find_object_with_pending_delete() const;
  // A DELETE of `object` may be in flight, even after a refusal, so `attempt` must not rely on it.
  // See models/refusal.m.
  [[nodiscard]] bool is_endangered(const ExportRecord& object, const Attempt& attempt) const;
  // Only a lookup can tell whether the segments of `root` have a Seal that this state lacks.
  [[nodiscard]] bool may_lack_cataloged_seal(const CatalogRoot& root) const {
    return !seal && unsealed_root_number < root.number;
  }
  // A hold has found `object` endangered, so it is no copy, and the replicas keep its bytes.
  [[nodiscard]] bool is_retained(const ExportRecord& object) const {
    return removal_intent.retained_attempt.is_set() &&
           object.attempt <= removal_intent.retained_attempt;
  }
  // Some completion is uncovered; completions.back() is then the latest.
  [[nodiscard]] bool is_complete() const {
    return seal && !completions.empty() && !is_covered(completions.back().attempt);
  }
  [[nodiscard]] const Completion* find_completion(const Attempt& attempt) const;
  [[nodiscard]] bool has_former_holder(std::uint64_t server_id) const;
  [[nodiscard]] std::int64_t get_saved_modification_time_ns() const {
    return saved_modification_time_ns.value_or(modification_time_ns);
  }
  // The highest modification time of any attempt. INT64_MAX if one declared a hash without a time.
  [[nodiscard]] std::int64_t get_highest_end_ns() const;
  [[nodiscard]] upload::Labels get_labels() const {
    return declared_labels ? declared_labels->labels : upload::Labels();
  }
  [[nodiscard]] std::uint64_t get_generation() const { return removal_count + 1; }
  // The longest prefix that may have been committed for an uncovered attempt. Survives damage.
  [[nodiscard]] std::uint64_t get_known_size() const;
  // The highest attempt that has written or adopted the first `size` bytes, which is not 0. A
  // tombstone that covers it frees a copy of that size. See models/resume.m.
  [[nodiscard]] Attempt find_owner(std::uint64_t size) const;
  // Of everything that was stored or granted, covered or not.
  [[nodiscard]] upload::Ordinal get_highest_ordinal() const;
  // Of its attempts and its reservation. No root with a lower highest_ordinal has one of them.
  [[nodiscard]] upload::Ordinal get_lowest_ordinal() const;
  // The verified object of an uncovered attempt with the most bytes, preferably a complete one and
  // a copy. Null if there is none.
  [[nodiscard]] const ExportRecord* find_object() const;
  // The set with the most bytes that may be those of the Seal. Null if none has any.
  [[nodiscard]] const ChunkSet* find_chunks() const;

  // Records that a disk has synced `size` bytes that `owner` owns.
  void add_synced_size(std::uint64_t size, const Attempt& owner);
  void add_synced_size(std::uint64_t size) { add_synced_size(size, latest_attempt); }
  // Precedes add_synced_size() for new bytes. Repair, which stays within the known size, is no
  // append.
  void record_append(std::uint64_t size, std::int64_t unix_seconds);
  // A state that covers exactly the attempts up to latest_attempt.
  [[nodiscard]] UploadState make_tombstone(bool keeps_objects) const;
  // The same for the attempts up to order.attempt.
  [[nodiscard]] UploadState make_tombstone(const RemovalOrder& order) const;

  HAUL_FIELDS(latest_attempt, removed_attempt, kept_attempt, removal_count, expected_size,
              expected_sha256, modification_time_ns, seal, completions, synced_prefixes, exports,
              reserved_ordinal, archived_attempt, purged_attempt, manifest, fenced_attempt,
              last_append, saved_modification_time_ns, former_holders, recording_start_ns,
              removal_intent, declared_labels, notified_removal, policy, is_start_estimated,
              catalog_root, superseded_end_ns, unsealed_root_number, chunk_sets)
  bool operator==(const UploadState&) const = default;
};

// Also puts the lists in order, so merging with {} normalizes a state that was decoded or built.
UploadState merge_states(const UploadState& left, const UploadState& right);
// True if merging `part` would not change `state`.
bool includes_state(const UploadState& state, const UploadState& part);

// Reservations are records, so catch-up and handoffs copy them. An empty `name` is for epochs.
inline upload::VersionKey make_reservation_key(std::string truck, std::string name) {
  return {std::move(truck), std::move(name), {}};
}
// The record of the truck's epochs also has its CatalogRoot. It precedes the truck's other records.
inline upload::VersionKey make_root_key(std::string truck) {
  return make_reservation_key(std::move(truck), "");
}
inline bool is_reservation_key(const upload::VersionKey& key) {
  return key.upload_id == upload::VersionId{};
}

// The records of holds and retention rules have reservation keys of this truck. No certificate can
// name it.
inline constexpr const char* kPolicyTruck = "\tpolicy";
inline bool is_policy_key(const upload::VersionKey& key) { return key.truck == kPolicyTruck; }

// For messages: the name and the truck, quoted and escaped.
std::string describe_upload(const std::string& truck, const std::string& name);
inline std::string describe_upload(const upload::VersionKey& key) {
  return describe_upload(key.truck, key.name);
}

}  // namespace haul::storage
