// Sends the events of one version.
#pragma once

#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {

// With a target, an event waits for its object, unless its attempt was removed first.
bool is_event_ready(const Context& context, const storage::UploadState& state,
                    const storage::Completion& completion);

// Sends the ready event of each committed completion, and commits those that were accepted.
void deliver_events(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                    Callback<> callback);

}  // namespace haul::exporter
