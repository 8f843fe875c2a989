// The shortest time in which a fair share of a workload's links can carry its upload.
#pragma once

#include <optional>

#include "tools/emulator/workload.h"

namespace haul::emulator {

// Measured from the upload's first packet; nullopt if the paths cannot deliver it within 30 days.
// Ignores slow start and what middleboxes drop. docs/emulator.md has the formula.
std::optional<Duration> compute_ideal_time(const Workload& workload);

}  // namespace haul::emulator
