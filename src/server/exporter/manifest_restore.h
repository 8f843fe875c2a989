// Commits the states of some manifests.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

// Returns those of `keys` that are damaged. Precondition: `keys` is not empty.
void restore_manifests(Context& context, std::vector<std::string> keys,
                       Callback<std::vector<std::string>> callback);

}  // namespace haul::exporter
