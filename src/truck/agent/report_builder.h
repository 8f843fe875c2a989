// Turns the agent's status into its report to the servers.
#pragma once

#include "truck/agent/pipeline.h"
#include "upload/protocol/truck_report.h"

namespace haul::agent {

// Sets every field but `fallbacks`. `sent_bytes` is by link.
upload::TruckReport build_report(const AgentStatus& status, const SpoolContext& context,
                                 const Pipeline& pipeline,
                                 const std::map<std::string, std::uint64_t>& sent_bytes);

std::vector<std::string> list_exhausted_links(const upload::TruckReport& report);

// For AgentStatus::blocked_by, from the other fields.
std::string_view find_blocking_cause(const AgentStatus& status, bool may_save_files);

}  // namespace haul::agent
