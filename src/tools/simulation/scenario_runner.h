// Runs one scenario and writes its optional output files.
#pragma once

#include <optional>
#include <string>

#include "tools/simulation/upload_simulation.h"

namespace haul::simulation {

struct OutputPaths {
  std::optional<std::string> report;  // HTML.
  std::optional<std::string> pcap;    // The packets of every interface of the truck.
};

// Fails if the congestion control is unknown or a file cannot be written.
Expected<UploadResult> run_scenario(const Scenario& scenario, const OutputPaths& paths = {});

}  // namespace haul::simulation
