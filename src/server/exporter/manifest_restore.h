// Commits the states of some manifests.
#pragma once

#include "server/exporter/context.h"

namespace haul::exporter {

// Returns how many of `keys` were missing or damaged. Precondition: `keys` is not empty.
void restore_manifests(Context& context, std::vector<std::string> keys,
                       Callback<std::size_t> callback);

}  // namespace haul::exporter
