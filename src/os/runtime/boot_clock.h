// The host's current boot, which no setting of the system clock affects.
#pragma once

#include <string>

#include "base/time.h"

namespace haul::runtime {

// Empty if unknown.
std::string read_boot_id();
// CLOCK_BOOTTIME.
Duration read_uptime();
// CLOCK_MONOTONIC_RAW, which is not slewed either. It stops while the host is suspended.
Duration read_raw_clock();

}  // namespace haul::runtime
