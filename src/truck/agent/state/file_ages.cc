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

// Null unless it concerns a file with this modification time.
const FirstObservation* find_observation(const StateStore& store, const std::string& path,
                                         const FileStat& stat) {
  const auto& observations = store.get_state().first_observations;
  const auto entry = observations.find(path);
  const bool is_recorded = entry != observations.end() &&
                           entry->second.modification_time_ns == stat.modification_time_ns;
  return is_recorded ? &entry->second : nullptr;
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
  const FirstObservation* stored = find_observation(store, path, stat);
  const bool is_recorded = stored != nullptr;
  if (!is_recorded && time >= kMinPlausibleTime && time <= wall_time + kClockTolerance &&
      std::chrono::abs(clock.system_time - wall_time) <= kClockTolerance) {
    return system_age;
  }
  FirstObservation observation =
      is_recorded ? *stored : FirstObservation{path, time.count(), clock.run_time / 1ms};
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
  if (!is_recorded || observation != *stored) store.put_first_observation(observation);
  return observation.has_slow_date ? age : std::max(age, system_age);
}

Duration compute_observed_age(StateStore& store, const std::string& path, const FileStat& stat,
                              Duration run_time) {
  const FirstObservation* stored = find_observation(store, path, stat);
  const bool is_recorded = stored != nullptr;
  if (is_recorded && stored->expiry_start_ms && stored->size == stat.size &&
      stored->birth_time_ns == stat.birth_time_ns)
    return run_time - 1ms * *stored->expiry_start_ms;
  FirstObservation observation =
      is_recorded ? *stored : FirstObservation{path, stat.modification_time_ns, run_time / 1ms};
  observation.expiry_start_ms = run_time / 1ms + 1;
  observation.expiry_start_unix_seconds.reset();
  observation.size = stat.size;
  observation.birth_time_ns = stat.birth_time_ns;
  store.put_first_observation(observation);
  return {};
}

Duration compute_idle_time(StateStore& store, const std::string& path, const FileStat& stat,
                           const ClockReading& clock) {
  const Duration age = compute_observed_age(store, path, stat, clock.run_time);
  if (!clock.is_confirmed) return age;
  const Duration now = std::chrono::seconds(clock.unix_seconds.value());
  FirstObservation observation = store.get_state().first_observations.at(path);
  if (!observation.expiry_start_unix_seconds) {
    observation.expiry_start_unix_seconds = (now - age) / 1s + 1;
    store.put_first_observation(observation);
  }
  return std::max(age, now - std::chrono::seconds(*observation.expiry_start_unix_seconds));
}

Duration compute_scan_time(StateStore& store, const ClockReading& clock) {
  const Duration now =
      clock.unix_seconds ? std::chrono::seconds(*clock.unix_seconds) : clock.earliest_time;
  const std::int64_t& latest_time_ns = store.get_state().truck.latest_file_time_ns;
  if (clock.is_confirmed && Duration(latest_time_ns) > now + kClockTolerance)
    store.edit_truck_state().latest_file_time_ns = now.count();
  return std::max(now, Duration(latest_time_ns) + 1ns);
}

std::int64_t find_discovery_time_ns(StateStore& store, const std::string& path,
                                    const FileStat& stat, const ClockReading& clock,
                                    Duration scan_time) {
  const Duration date(stat.modification_time_ns);
  const FirstObservation* stored = find_observation(store, path, stat);
  if (stored != nullptr && stored->discovery_time_ns != 0) return stored->discovery_time_ns;
  const Duration now = std::chrono::seconds(clock.unix_seconds.value_or(0));
  const bool is_from_wrong_clock =
      (!clock.unix_seconds || std::chrono::abs(clock.system_time - now) > kClockTolerance) &&
      date <= clock.system_time + kClockTolerance &&
      date >= clock.system_time - clock.uptime - kClockTolerance;
  const bool is_plausible = date >= kMinPlausibleTime && !is_from_wrong_clock &&
                            (!clock.unix_seconds || date <= now + kClockTolerance);
  const Duration time = is_plausible ? date : scan_time;
  if ((clock.unix_seconds || !is_plausible) &&
      time.count() > store.get_state().truck.latest_file_time_ns)
    store.edit_truck_state().latest_file_time_ns = time.count();
  if (is_plausible) return 0;
  FirstObservation observation =
      stored != nullptr ? *stored : FirstObservation{path, date.count(), clock.run_time / 1ms};
  observation.discovery_time_ns = scan_time.count();
  store.put_first_observation(observation);
  return observation.discovery_time_ns;
}

}  // namespace haul::agent
