// Reads bytes of a version without a Seal. After an agent's state was restored, one replica can
// hold uncommitted bytes where the others hold the committed ones.
#pragma once

#include "server/cluster/quorum/read_operation.h"

namespace haul::cluster {

// Returns bytes on which two replicas agree. If at most one has them, it returns those of the
// exported object, and otherwise that replica's once every other has answered.
void read_compared_range(Context& context, ReadRequest request, Callback<ReadResult> callback);

}  // namespace haul::cluster
