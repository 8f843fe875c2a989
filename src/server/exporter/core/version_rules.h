// What a version needs from the archive, as pure functions of its state. The rules for keys and
// deletions are those of models/archive.m.
#pragma once

#include <map>
#include <set>

#include "server/exporter/core/keys.h"
#include "server/storage/record.h"

namespace haul::exporter {

// What two current replicas know about a version.
struct CommittedVersion {
  catalog::Version version;
  // The versions with its name and hash. May be null if there is no other.
  std::shared_ptr<const catalog::ContentGroup> group;
  std::uint64_t size = 0;
};

// Reads again if the committed Seal is not `expected_seal`, since the group depends on it. A caller
// that applies no rule for keys uses Coordinator::read_version(), which lists no other version.
void read_committed_version(catalog::Coordinator& coordinator, const upload::VersionKey& key,
                            const std::optional<upload::Seal>& expected_seal,
                            const storage::Callback<CommittedVersion>& callback);

// Null if `state` has no record of that key.
const storage::ExportRecord* find_export_record(const storage::UploadState& state,
                                                const std::string& object_key);

// A verified object of an uncovered attempt that has every byte of `copy`, and that is complete if
// the version is. Null if there is none.
const storage::ExportRecord* find_covering_object(const storage::UploadState& state,
                                                  const storage::Copy& copy);

// No object covers `copy`, and one can be written from it.
bool needs_object(const storage::UploadState& state, const storage::Copy& copy);
// The latest completion is in no manifest yet.
bool needs_manifest(const storage::UploadState& state);
// `object` is neither deleted nor kept by a tombstone.
bool is_undeleted(const storage::UploadState& state, const storage::ExportRecord& object);
// The tombstone is in no manifest yet, or an object of a removed version remains.
bool needs_purge(const storage::UploadState& state);
// The version was removed before its export had finished, so a write may still arrive.
bool may_get_late_object(const storage::UploadState& state);
// A removed object that remains beside a later, incomplete attempt, which may have begun before a
// tombstone of release 0.2 and rely on it. Null if there is none.
const storage::ExportRecord* find_retained_object(const storage::UploadState& state);
// A live sibling has exported to that key before it knew the version, which other hosts had saved.
bool is_key_reused(const CommittedVersion& committed, const std::string& object_key);

// The key, attempt and revision of the next object of a complete version.
storage::ExportRecord plan_complete_object(const KeyLayout& layout,
                                           const CommittedVersion& committed);

// Release 0.1 has stored some attempt of the version.
bool has_migrated_attempt(const storage::UploadState& state);
// Where the unrecorded prefixes of a version may be.
std::set<std::string> list_partial_prefixes(const KeyLayout& layout,
                                            const catalog::Version& version);

// What the archive showed before the committed state was read.
struct ArchiveFindings {
  // With the generation of each.
  std::map<std::string, std::uint64_t> partial_keys;
  std::vector<std::string> intent_keys;  // See KeyLayout::make_intent_directory().
  // Another cluster uses the archive, and may rely on the same keys of release 0.1.
  bool is_shared = false;
};

struct DeletionPlan {
  std::set<std::string> deleted_keys;
  std::set<std::string> kept_keys;  // Some may never have been written.
};

// Of the objects that the tombstone covers, and that no later attempt may rely on.
DeletionPlan plan_deletion(const KeyLayout& layout, const CommittedVersion& committed,
                           const ArchiveFindings& findings);

}  // namespace haul::exporter
