// Lists the objects with one truck's bytes, whether or not a record names them.
#pragma once

#include "server/catalog/archive_report.h"
#include "server/exporter/core/context.h"

namespace haul::exporter {

// Precondition: `context` has a target.
void list_truck_objects(Context& context, const catalog::ObjectQuery& query,
                        Callback<catalog::ObjectPage> callback);

}  // namespace haul::exporter
