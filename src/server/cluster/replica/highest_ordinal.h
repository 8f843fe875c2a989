// The highest ordinal that this disk has stored or granted under one name.
#pragma once

#include "server/cluster/core/context.h"

namespace haul::cluster {

// Reads every version of key.name. `callback` runs as an event.
void find_highest_ordinal(Context& context, const VersionKey& key,
                          Callback<upload::Ordinal> callback);

}  // namespace haul::cluster
