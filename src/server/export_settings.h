// The [export] table of a server's configuration.
#pragma once

#include "config/reader.h"
#include "exporter/config.h"

namespace haul::server {

// Also reads the files that hold secrets.
void read_export_config(config::Table table, exporter::ExportConfig& config);

}  // namespace haul::server
