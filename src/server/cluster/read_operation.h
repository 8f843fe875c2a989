// Reads stored bytes from whichever replica has them.
#pragma once

#include "server/cluster/context.h"

namespace haul::cluster {

enum class ReadSources : std::uint8_t { kAllReplicas, kOtherReplicas };

// Fails with ErrorCause::kNotFound only if every source answered that it lacks the bytes, and with
// kPermanent if, until the timeout, each answered either that or that its read has failed.
void read_from_replicas(Context& context, ReadRequest request, ReadSources sources,
                        storage::Callback<SharedBytes> callback);

}  // namespace haul::cluster
