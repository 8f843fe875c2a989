// Sends the events of one version.
#pragma once

#include "server/exporter/manifest/manifest_writer.h"

namespace haul::exporter {

// With a target, an event waits for its object, unless its attempt was removed first.
bool is_event_ready(const Context& context, const storage::UploadState& state,
                    const storage::Completion& completion);

// A tombstone covers a completion, and the webhook expects but has not acknowledged its event.
bool needs_removal_event(const Context& context, const storage::UploadState& state);
// With a target, that event waits for the deletion of the objects.
bool is_removal_event_ready(const Context& context, const storage::UploadState& state);

// Sends the ready event of each committed completion, and commits those that were accepted.
void deliver_events(Context& context, ManifestWriter& manifests, upload::VersionKey key,
                    Callback<> callback);

}  // namespace haul::exporter
