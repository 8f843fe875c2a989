// The result of a simulated upload as text or JSON.
#pragma once

#include <string>

#include "tools/simulation/upload_simulation.h"

namespace haul::simulation {

// Several lines, each with its newline.
std::string format_summary(const Scenario& scenario, const UploadResult& result);
// One line. docs/simulation.md describes the fields.
std::string format_summary_json(const Scenario& scenario, const UploadResult& result);

}  // namespace haul::simulation
