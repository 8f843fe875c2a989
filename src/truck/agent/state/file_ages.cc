#include "truck/agent/state/file_ages.h"

#include "truck/agent/core/file_version.h"

namespace haul::agent {
namespace {

// A file dated before 2001 was written under a clock that had not been set.
constexpr Duration kMinPlausibleTime = std::chrono::seconds(978'307'200);
constexpr Duration kClockTolerance = 1min;

// Converts a date to the system clock's present setting. Boots without a battery-backed clock
// repeat their dates, so any step may be the first that concerns it; the latest result is the safe
// one.
Duration correct_date(Duration date, const ClockReading& clock) {
  Duration latest_date = date;
  for (std::size_t index = 0; index < clock.steps.size(); ++index) {
    std::int64_t date_ns = date.count();
    for (const ClockStep& step : clock.steps.subspan(index)) {
      if (date_ns >= step.start_ns && date_ns <= step.end_ns) date_ns += step.size_ns;
    }
    latest_date = std::max(latest_date, Duration(date_ns));
  }
  return latest_date;
}

}  // namespace

Duration compute_system_age(const FileStat& stat, const ClockReading& clock) {
  const Duration time = correct_date(Duration(stat.modification_time_ns), clock);
  const Duration system_time = clock.system_time;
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
  const Duration system_age = compute_system_age(stat, clock);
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
  if (!is_recorded && clock.is_confirmed && clock.system_time < wall_time - kClockTolerance &&
      time <= clock.system_time + kClockTolerance && time >= clock.system_time - clock.uptime) {
    observation.has_slow_date = true;
    observation.run_time_ms -= system_age / 1ms;
  }
  Duration age = clock.run_time - std::chrono::milliseconds(observation.run_time_ms);
  if (clock.unix_seconds) {
    if (!observation.unix_seconds) observation.unix_seconds = (wall_time - age) / 1s + 1;
    const Duration date = std::chrono::seconds(*observation.unix_seconds);
    age = std::max(age, wall_time - (observation.has_slow_date ? date : correct_date(date, clock)));
  }
  if (!is_recorded || observation != entry->second) store.put_first_observation(observation);
  return observation.has_slow_date ? age : std::max(age, system_age);
}

Duration compute_observed_age(StateStore& store, const std::string& path, const FileStat& stat,
                              Duration run_time) {
  const auto& observations = store.get_state().first_observations;
  const auto entry = observations.find(path);
  const bool is_recorded = entry != observations.end() &&
                           entry->second.modification_time_ns == stat.modification_time_ns;
  if (is_recorded && entry->second.expiry_start_ms && entry->second.size == stat.size &&
      entry->second.birth_time_ns == stat.birth_time_ns)
    return run_time - 1ms * *entry->second.expiry_start_ms;
  FirstObservation observation =
      is_recorded ? entry->second
                  : FirstObservation{path, stat.modification_time_ns, run_time / 1ms};
  observation.expiry_start_ms = run_time / 1ms + 1;
  observation.size = stat.size;
  observation.birth_time_ns = stat.birth_time_ns;
  store.put_first_observation(observation);
  return {};
}

}  // namespace haul::agent
