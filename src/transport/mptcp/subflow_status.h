// What an application can read about a subflow.
#pragma once

#include "transport/mptcp/stream.h"
#include "transport/mptcp/subflow.h"

namespace haul::mptcp {

// Fills in the fields of `status` that describe a live subflow, and adds its totals.
void add_subflow_status(const Subflow& subflow, PathStatus& status);

}  // namespace haul::mptcp
