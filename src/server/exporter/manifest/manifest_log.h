// The manifests as the log of the catalog: what a checkpoint reads and deletes.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Commits the stream manifests beyond `cursors`, such as the last ones of a process that has ended,
// and returns the advanced cursors.
void commit_unread_manifests(Context& context, catalog::ManifestCursors cursors,
                             Callback<catalog::ManifestCursors> callback);

// Deletes those up to `horizon`. A stream's first locked manifest keeps the later ones.
void delete_manifests(Context& context, catalog::ManifestCursors horizon, Callback<> callback);

}  // namespace haul::exporter
