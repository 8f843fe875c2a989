// A self-contained HTML page about one simulated upload.
#pragma once

#include <string>

#include "tools/simulation/timeline.h"

namespace haul::simulation {

std::string render_report(const Scenario& scenario, const UploadResult& result,
                          const Timeline& timeline);

}  // namespace haul::simulation
