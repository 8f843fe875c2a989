// Finds the catalog's roots by a listing, for a rebuild whose checkpoints may not name them.
#pragma once

#include <vector>

#include "server/exporter/segment/checkpoint.h"

namespace haul::exporter {

struct LatestRoots {
  std::vector<TruckRoot> roots;
  std::vector<std::string> damaged_keys;
};

// The latest root object of each truck. Like update_root(), a caller may commit it.
// It omits those of `known_roots`.
void find_latest_roots(Context& context,
                       const std::map<std::string, storage::CatalogRoot>& known_roots,
                       Callback<LatestRoots> callback);

}  // namespace haul::exporter
