// An operator's `remove`: commits tombstones, and then has the archive delete the objects. If the
// archive may refuse that for a lock, an intent and the deletion precede the tombstone.
#pragma once

#include "server/catalog/catalog.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

void run_removal(Context& context, catalog::RemoveQuery query,
                 Callback<catalog::RemoveResult> callback);

}  // namespace haul::cluster
