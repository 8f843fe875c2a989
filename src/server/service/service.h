// The `haul serve` process.
#pragma once

#include "server/service/settings.h"

namespace haul::server {

// Serves until SIGTERM or SIGINT, and reloads the configuration file and the credentials on SIGHUP.
// The calling thread becomes the ingest thread, and must be the only one.
Expected<> run_service(const SettingsSource& source);

}  // namespace haul::server
