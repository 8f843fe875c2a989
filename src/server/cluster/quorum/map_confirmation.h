// Two current replicas know every commit only while no later map has committed early. The third
// replica rules that out if it is current too; otherwise the voters do. See models/early_commit.m.
#pragma once

#include "server/cluster/core/context.h"

namespace haul::cluster {

// A read waits this long for the third replica before it asks the voters.
inline constexpr Duration kThirdReplicaTimeout = 50ms;

[[nodiscard]] inline bool needs_map_confirmation(const Context& context) {
  return !context.placement->get_confirming_sets().empty();
}

// Succeeds if no later map than the present one had committed early at the time of this call.
// Concurrent calls share their messages. `callback` may run inside this call.
void confirm_map(Context& context, Callback<> callback);

}  // namespace haul::cluster
