// Creates the configured export target and event sender.
#pragma once

#include "server/exporter/exporter.h"

namespace haul::exporter {

// Fails with ErrorCause::kInvalidArgument. Makes no request, so a server starts while its target is
// down.
Expected<Destinations> open_destinations(const ExportConfig& config,
                                         const std::filesystem::path& data_directory);

}  // namespace haul::exporter
