// The states that an attempt merges into its version's record.
#pragma once

#include "server/cluster/core/messages.h"

namespace haul::cluster {

UploadState make_attempt_state(const WriteOpening& opening);
// `state` is from make_attempt_state().
UploadState add_completion(UploadState state, const WriteSeal& seal);

}  // namespace haul::cluster
