// Commits the states of some manifests.
#pragma once

#include <set>

#include "server/exporter/core/context.h"
#include "server/exporter/manifest/superseded_versions.h"

namespace haul::exporter {

enum class RestoreMode : std::uint8_t {
  kCommit,
  kCompare,  // Commits nothing, and fails if this disk lacks an attempt or a tombstone.
};

// What the calls of one pass share.
struct RestoreProgress {
  // An upgraded disk skips the time-keyed manifests up to this one that are cold or damaged.
  std::uint64_t last_optional_number = 0;
  std::optional<SupersededVersions> superseded_versions;  // Listed for the first one that needs it.
  // The migrated generations that some manifest has with an undelivered event. A manifest of
  // format 1 counts every other event as delivered, so it must be restored last.
  std::set<std::pair<upload::VersionKey, std::uint64_t>> pending_events;
  std::set<std::string> damaged_keys;
  std::set<std::uint64_t> uncommitted_streams;  // See catalog::RestoreOutcome::kUncommitted.
};

// Precondition: `keys` is not empty. `progress` must outlive the call of `callback`.
void restore_manifests(Context& context, std::vector<std::string> keys, RestoreMode mode,
                       RestoreProgress& progress, Callback<> callback);

}  // namespace haul::exporter
