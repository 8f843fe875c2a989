// The part of a removal that the archive may refuse for a lock. See models/intent.m.
#pragma once

#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {

// As catalog::Archive::check_locks().
void check_version_locks(Context& context, const catalog::Version& version,
                         Callback<catalog::LockReport> callback);

// As catalog::Archive::apply_intent(). It may be repeated at any time, on any server.
void apply_removal_intent(Context& context, ManifestWriter& manifests, catalog::Version version,
                          Callback<storage::UploadState> callback);

}  // namespace haul::exporter
