// The `haul serve` process.
#pragma once

#include "server/service/settings.h"

namespace haul::server {

// Validates the TOML text of a configuration for agents, whose keys a server does not know.
using AgentConfigCheck =
    std::function<Expected<>(std::string_view text, const std::string& source_name)>;

// Serves until SIGTERM or SIGINT, and reloads the configuration file and the credentials on SIGHUP.
// The calling thread becomes the ingest thread, and must be the only one.
Expected<> run_service(const SettingsSource& source, AgentConfigCheck check_agent_config);

}  // namespace haul::server
