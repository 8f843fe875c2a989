// Runs numbered asynchronous steps, a limited number at once.
#pragma once

#include <cstddef>
#include <functional>

#include "server/storage/callback.h"

namespace haul::exporter {

using StepStarter = std::function<void(std::size_t index, storage::Callback<> callback)>;

// After a failure no further step starts. `callback` runs once no step does, perhaps inside this
// call.
void run_steps(std::size_t step_count, std::size_t max_running_count, StepStarter start_step,
               storage::Callback<> callback);

}  // namespace haul::exporter
