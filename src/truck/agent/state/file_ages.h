// How long ago a file was modified, on a truck whose clock may be wrong and that restarts daily.
#pragma once

#include <span>

#include "truck/agent/state/state_store.h"

namespace haul::agent {

struct ClockReading {
  Duration system_time{};                    // Since 1970, on the clock that dates the files.
  std::optional<std::int64_t> unix_seconds;  // Empty unless a trusted clock tells it.
  Duration run_time{};                       // See TruckState::run_time_ms.
  bool is_confirmed = false;                 // `unix_seconds` comes from a server.
  Duration uptime{};
  std::span<const ClockStep> steps;  // Valid until the next reading.
  Duration earliest_time{};          // Since 1970. The true time is no earlier.
};

// By the system clock, without the steps that it is known to have made. Zero if the file's date
// evidently comes from another setting of that clock.
Duration compute_system_age(const FileStat& stat, const ClockReading& clock);

// A lower bound that survives restarts. Records the first observation of a file whose date is not
// plausible.
Duration compute_persistent_age(StateStore& store, const std::string& path, const FileStat& stat,
                                const ClockReading& clock);

// The run time since the first call for this version of the file. No date or clock affects it.
Duration compute_observed_age(StateStore& store, const std::string& path, const FileStat& stat,
                              Duration run_time);

// The same, with the time between runs if servers have told it.
Duration compute_idle_time(StateStore& store, const std::string& path, const FileStat& stat,
                           const ClockReading& clock);

// A time that follows those of all files that find_discovery_time_ns() has seen.
Duration compute_scan_time(StateStore& store, const ClockReading& clock);

// For a file whose date comes from an unset, slow or fast clock, the stored `scan_time` of the
// first call. Otherwise 0. Times are since 1970.
std::int64_t find_discovery_time_ns(StateStore& store, const std::string& path,
                                    const FileStat& stat, const ClockReading& clock,
                                    Duration scan_time);

}  // namespace haul::agent
