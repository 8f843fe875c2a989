// The highest ordinal that this disk has stored or granted under one name.
#pragma once

#include "server/cluster/core/context.h"

namespace haul::cluster {

// Reads every version of key.name. While the segments cannot be read, the result is an upper bound,
// or an error if that would exceed `max_bound`. `callback` runs as an event.
void find_highest_ordinal(Context& context, const VersionKey& key,
                          std::optional<upload::Ordinal> max_bound,
                          Callback<upload::Ordinal> callback);

}  // namespace haul::cluster
