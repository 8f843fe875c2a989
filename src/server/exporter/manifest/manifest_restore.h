// Commits the states of some manifests.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// The migrated generations that some manifest has with an undelivered event. A manifest of format 1
// counts every other event as delivered, so it must be restored last.
using PendingEvents = std::set<std::pair<upload::VersionKey, std::uint64_t>>;

enum class RestoreMode : std::uint8_t {
  kCommit,
  kCommitMissing,  // Only the states whose history this disk lacks.
  kCompare,        // Commits nothing, and fails if this disk lacks an attempt or a tombstone.
};

struct RestoreOptions {
  RestoreMode mode = RestoreMode::kCommit;
  std::string last_optional_key;  // Manifests up to it are skipped if they are in cold storage.
  std::string last_known_key;     // Manifests up to it are skipped after any error.
};

// Returns those of `keys` that are damaged. Precondition: `keys` is not empty.
void restore_manifests(Context& context, std::vector<std::string> keys, RestoreOptions options,
                       PendingEvents& pending_events, Callback<std::vector<std::string>> callback);

// Omits the empty objects that some S3 tools create for directories.
std::vector<std::string> select_manifest_keys(const KeyPage& page);

}  // namespace haul::exporter
