// Identifies the location that an [export] table names.
#pragma once

#include "server/catalog/coordinator.h"
#include "server/exporter/core/config.h"
#include "server/storage/store.h"

namespace haul::exporter {

// Redundant slashes and dot segments do not change it. Never 0.
catalog::LocationHash hash_location(const ExportConfig& config);

// For messages. It contains no credential.
std::string describe_location(const ExportConfig& config);

// The disk has the record of an object, intact or lost.
bool has_exports(const storage::Store& store);

// Merges what a disk of a release before 0.3 knows about the location into the register. Those
// releases checked a moved archive by samples, so the location is unconfirmed.
void import_stored_location(const storage::Store& store, catalog::Coordinator& coordinator);

}  // namespace haul::exporter
