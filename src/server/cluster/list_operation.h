// Lists uploads from two current replicas of each partition.
#pragma once

#include "server/cluster/context.h"

namespace haul::cluster {

// Returns one page of the uploads that are complete or have committed bytes. Where the replicas
// differ, it first writes back.
void list_from_replicas(Context& context, ListRequest request,
                        storage::Callback<storage::ListPage> callback);

// Returns every version of one name.
void list_versions(Context& context, std::string truck, std::string name,
                   storage::Callback<std::vector<storage::CatalogEntry>> callback);

}  // namespace haul::cluster
