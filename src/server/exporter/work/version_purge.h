// Applies a tombstone to the archive.
#pragma once

#include "server/exporter/core/version_rules.h"
#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {

// As catalog::Archive::delete_objects(). It may be repeated at any time, on any server: it acts
// only on what two current replicas report. `expected_seal` may be empty or wrong.
void purge_version(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                   const std::optional<upload::Seal>& expected_seal,
                   Callback<std::vector<std::string>> callback);
// The same, if `committed` was read after the commit of its tombstone.
void purge_committed_version(Context& context, ManifestWriter& manifests,
                             CommittedVersion committed,
                             Callback<std::vector<std::string>> callback);

}  // namespace haul::exporter
