// Determines which entries of a filtered list are the latest versions of their names.
#pragma once

#include <span>

#include "server/catalog/catalog.h"

namespace haul::admin {

// The methods of Client that the search calls.
struct VersionSource {
  std::function<Expected<catalog::ListPage>(const catalog::ListQuery&)> list_versions;
  std::function<Expected<catalog::CatalogEntry>(const catalog::VersionQuery&)> find_version;
};

// Returns an element for each of `candidates`: true if no complete version of its name is later.
// The candidates are complete versions of one truck with different names, in ascending order.
//
// One page serves adjacent names, and the next page skips to the next candidate. So the cost does
// not grow with the number of other names.
Expected<std::vector<bool>> check_latest_versions(
    const VersionSource& source, std::span<const catalog::CatalogEntry* const> candidates);

}  // namespace haul::admin
