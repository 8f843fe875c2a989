// Repeats the removals of one truck whose names the catalog has forgotten, as in an outdated copy
// of the archive. It lists the truck's objects, and deletes those that have a marker and no record.
#pragma once

#include "server/exporter/work/truck_pass.h"

namespace haul::exporter {

void delete_forgotten_objects(const CatalogParts& parts, storage::AgedRoot root,
                              Callback<> callback);

}  // namespace haul::exporter
