// Selects the versions of one name for delete_versions(), after a fence if there are conditions.
#pragma once

#include "server/catalog/catalog.h"
#include "server/cluster/core/context.h"

namespace haul::cluster {

// `rules_revision` is as in storage::RemovalOrder.
void run_removal(Context& context, catalog::RemoveQuery query,
                 Callback<catalog::RemoveResult> callback, std::uint64_t rules_revision = 0);

// See catalog::Catalog::remove_batch(). The versions that need no fence share one deletion.
void run_removal_batch(Context& context, std::vector<catalog::RemoveQuery> queries,
                       Callback<std::vector<Expected<catalog::RemoveResult>>> callback);

}  // namespace haul::cluster
