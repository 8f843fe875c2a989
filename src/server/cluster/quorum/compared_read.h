// Reads bytes of a version without a Seal. After an agent's state was restored, one replica can
// hold uncommitted bytes where the others hold the committed ones.
#pragma once

#include "server/cluster/quorum/read_operation.h"

namespace haul::cluster {

// Returns bytes on which two confirmed copies agree, or else those of the exported object, or else
// those that no replica contradicts once all have answered. See models/provenance.m.
void read_compared_range(Context& context, ReadRequest request, Callback<ReadResult> callback);

}  // namespace haul::cluster
