// The [export] table of a server's configuration.
#pragma once

#include "os/config/reader.h"
#include "server/exporter/core/config.h"

namespace haul::server {

// Also reads the files that hold secrets.
void read_export_config(config::Table table, exporter::ExportConfig& config);

}  // namespace haul::server
