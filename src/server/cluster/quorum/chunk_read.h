// Reads a version's bytes from its chunks.
#pragma once

#include "server/cluster/quorum/read_operation.h"

namespace haul::cluster {

// Returns false, without a call of `callback`, if `state` has no chunk that can serve `request`.
// The result may exceed storage::kMaxReadSize.
bool try_read_chunks(Context& context, const ReadRequest& request, const UploadState& state,
                     Callback<ReadResult> callback);

}  // namespace haul::cluster
