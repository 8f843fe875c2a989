#include "truck/agent/file_ages.h"

#include "truck/agent/file_version.h"

namespace haul::agent {
namespace {

// A file dated before 2001 was written under a clock that had not been set.
constexpr Duration kMinPlausibleTime = std::chrono::seconds(978'307'200);
constexpr Duration kClockTolerance = 1min;

}  // namespace

Duration compute_system_age(const FileStat& stat, Duration system_time) {
  const Duration time(stat.modification_time_ns);
  if (time < Duration{} || time >= system_time ||
      (time < kMinPlausibleTime) != (system_time < kMinPlausibleTime)) {
    return {};
  }
  // The file system may have rounded the time down.
  return std::max(system_time - time - get_timestamp_granularity(stat) + kFineGranularity,
                  Duration{});
}

Duration compute_persistent_age(StateStore& store, const std::string& path, const FileStat& stat,
                                const ClockReading& clock) {
  const Duration time(stat.modification_time_ns);
  const Duration wall_time = std::chrono::seconds(clock.unix_seconds.value_or(0));
  const Duration system_age = compute_system_age(stat, clock.system_time);
  const auto& observations = store.get_state().first_observations;
  const auto entry = observations.find(path);
  const bool is_recorded =
      entry != observations.end() && entry->second.modification_time_ns == time.count();
  if (!is_recorded && time >= kMinPlausibleTime && time <= wall_time + kClockTolerance &&
      std::chrono::abs(clock.system_time - wall_time) <= kClockTolerance) {
    return system_age;
  }
  FirstObservation observation =
      is_recorded ? entry->second : FirstObservation{path, time.count(), clock.run_time / 1ms};
  Duration age = clock.run_time - std::chrono::milliseconds(observation.run_time_ms);
  if (clock.unix_seconds) {
    if (!observation.unix_seconds) observation.unix_seconds = (wall_time - age) / 1s + 1;
    age = std::max(age, wall_time - std::chrono::seconds(*observation.unix_seconds));
  }
  if (!is_recorded || observation != entry->second) store.put_first_observation(observation);
  return std::max(age, system_age);
}

}  // namespace haul::agent
