// Commits the states of some manifests.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

// The migrated generations that some manifest has with an undelivered event. A manifest of format 1
// counts every other event as delivered, so it must be restored last.
using PendingEvents = std::set<std::pair<upload::VersionKey, std::uint64_t>>;

// Returns those of `keys` that are damaged. Precondition: `keys` is not empty. With
// `only_compares`, it commits nothing, and fails if this disk lacks an attempt or a tombstone.
// Manifests up to `last_optional_key` are skipped if they are in cold storage.
void restore_manifests(Context& context, std::vector<std::string> keys, bool only_compares,
                       std::string last_optional_key, PendingEvents& pending_events,
                       Callback<std::vector<std::string>> callback);

}  // namespace haul::exporter
