// Tells an object that is missing from the archive from one that a peer has written to another
// target, as during a rolling move.
#pragma once

#include "server/exporter/core/context.h"

namespace haul::exporter {

// Fails with kUnavailable if the target lacks both `object_key` and the manifest of `state`, and a
// peer may have written them elsewhere: that manifest is newer than this server's start, or
// Context::has_recent_move is set; the target has not been emptied; and no marker accepts the loss.
// The scrub's new manifest ends that failure.
void check_export_location(Context& context, const storage::UploadState& state,
                           const std::string& object_key, Callback<> callback);

// False if check_export_location() would succeed for every version.
bool may_have_split_archive(const Context& context);

}  // namespace haul::exporter
