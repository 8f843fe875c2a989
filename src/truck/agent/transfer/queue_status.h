// Summarizes the backlog and the transfers.
#pragma once

#include "truck/agent/core/status.h"
#include "truck/agent/links/policy_client_set.h"
#include "truck/agent/transfer/transfer.h"

namespace haul::agent {

// Everything but the truck's name, the links, the saved files and the last error.
AgentStatus describe_queues(const SpoolContext& context, const Backlog& backlog,
                            const std::vector<Transfer*>& transfers,
                            const PolicyClientSet& policy_clients);

}  // namespace haul::agent
