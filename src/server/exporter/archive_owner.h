// Which cluster an archive belongs to.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

// Makes `cluster_id` the owner of an archive that has none.
void claim_archive(Target& target, const catalog::ClusterId& cluster_id,
                   Callback<KeyLayout> callback);

// The owner first, and then the other clusters that have manifests.
void list_cluster_ids(Target& target, Callback<std::vector<catalog::ClusterId>> callback);

}  // namespace haul::exporter
