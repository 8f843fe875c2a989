// Takes one live version through every step: object, manifest, export record, eviction.
#pragma once

#include "server/exporter/manifest/manifest_writer.h"
#include "server/exporter/work/content_checker.h"

namespace haul::exporter {

// For a few seconds, the verified write is evidence for an eviction on the other replicas too.
bool is_recently_exported(const Context& context, const storage::UploadState& state);

// Each step is skipped if it is already done, and may be repeated without harm. Acts only on what
// two current replicas report, so a success may leave `record` unchanged. Requires a layout.
void export_version(Context& context, ManifestWriter& manifests, ContentChecker& checker,
                    storage::UploadRecord record, Callback<> callback);

}  // namespace haul::exporter
