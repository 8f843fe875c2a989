// Asks the other replicas whether one of them has a whole version on its disk.
#pragma once

#include "server/cluster/core/context.h"

namespace haul::cluster {

// As catalog::Coordinator::find_peer_copy().
void find_peer_copy(Context& context, VersionKey key, const upload::Seal& seal,
                    Callback<bool> callback);

}  // namespace haul::cluster
