// The `haul agent` process.
#pragma once

#include "truck/agent/io/settings.h"

namespace haul::agent {

// Runs until SIGINT or SIGTERM. With `exits_when_drained`, it also returns once the spool is empty,
// or with the error of a file that could not be saved.
Expected<> run_service(const SettingsSource& source, bool exits_when_drained);

}  // namespace haul::agent
