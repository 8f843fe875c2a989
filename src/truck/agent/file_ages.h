// How long ago a file was modified, on a truck whose clock may be wrong and that restarts daily.
#pragma once

#include "truck/agent/state_store.h"

namespace haul::agent {

struct ClockReading {
  Duration system_time{};                    // Since 1970, on the clock that dates the files.
  std::optional<std::int64_t> unix_seconds;  // Empty unless a trusted clock tells it.
  Duration run_time{};                       // See TruckState::run_time_ms.
};

// By the system clock; zero if the file's date does not come from that clock's present setting.
Duration compute_system_age(const FileStat& stat, Duration system_time);

// A lower bound that survives restarts. Records the first observation of a file whose date is not
// plausible.
Duration compute_persistent_age(StateStore& store, const std::string& path, const FileStat& stat,
                                const ClockReading& clock);

}  // namespace haul::agent
