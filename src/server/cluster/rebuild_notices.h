// Tracks which servers are rebuilding the index from the export target. Until they have finished,
// two current replicas can both lack a saved upload, so no query or new upload may be answered.
#pragma once

#include "server/cluster/context.h"

namespace haul::cluster {

// Every message says whether its sender is rebuilding. A server that falls silent is still assumed
// to be, until it sends again or leaves the map, since its rebuild is then incomplete.
void note_rebuild_state(Context& context, ServerId sender, const PeerMessage& message);

// Called periodically. Probes carry the state to servers that exchange no other messages.
void send_rebuild_probes(Context& context);

// Empty if no server is known to be rebuilding.
std::optional<Error> find_rebuild_error(const Context& context);

}  // namespace haul::cluster
