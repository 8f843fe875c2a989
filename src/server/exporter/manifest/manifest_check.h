// Makes sure that a rebuild would restore one version.
#pragma once

#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {

// Reads the manifest that the state of `version` names. If it is missing, damaged or outdated, or
// if none is named, writes the committed state to a new one. Returns the number of bytes read.
// Requires a layout and an external target.
void repair_manifest(Context& context, ManifestWriter& manifests, catalog::Version version,
                     Callback<std::uint64_t> callback);

// The same, but a damaged manifest fails with kDamaged: it would stop a rebuild, and the former
// archive may still have the original.
void check_manifest(Context& context, ManifestWriter& manifests, catalog::Version version,
                    Callback<std::uint64_t> callback);

}  // namespace haul::exporter
