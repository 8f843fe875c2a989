#include "tools/simulation/age_checker.h"

#include <fmt/core.h>

#include <algorithm>

namespace haul::simulation {
namespace {

// The true time of the latest save that a removal with `limit` may delete at `now`.
TimePoint get_cutoff(const std::optional<catalog::AgeLimit>& limit, TimePoint now) {
  if (!limit || limit->trusts_dates) return kNever;
  if (!limit->before_unix_seconds) return now - limit->min_age;
  return TimePoint(1s * (*limit->before_unix_seconds - to_unix_seconds(TimePoint())));
}

}  // namespace

void AgeChecker::record_arrival(const CommitReport& report) {
  Version& version = versions_[report.key];
  if (report.seal) {
    version.seal_times.try_emplace(report.ordinal, world_.get_calendar_time());
  } else if (version.offset_times.lower_bound(report.offset) == version.offset_times.end()) {
    version.offset_times.emplace(report.offset, world_.get_calendar_time());
  }
}

void AgeChecker::record_commit(const CommitReport& report) {
  Version& version = versions_[report.key];
  CommitReport& highest = version.commits[report.ordinal];
  highest.offset = std::max(highest.offset, report.offset);
  if (report.seal) highest.seal = report.seal;
  check_version(report.key, version);
}

void AgeChecker::record_removal(const catalog::RemoveQuery& query) {
  removals_.push_back({query.filter, query.age_limit});
}

void AgeChecker::record_state(const storage::UploadRecord& record) {
  if (!record.state.removed_attempt.is_set()) return;
  const upload::Ordinal ordinal = record.state.removed_attempt.ordinal;
  Version& version = versions_[record.key];
  if (std::ranges::count(version.tombstones, ordinal, &Tombstone::ordinal) > 0) return;
  Tombstone tombstone{ordinal, world_.get_calendar_time(), TimePoint::min()};
  for (const auto& [filter, age_limit] : removals_) {
    if (filter.truck == record.key.truck && filter.name == record.key.name &&
        filter.upload_id.value_or(record.key.upload_id) == record.key.upload_id) {
      tombstone.latest_save_time =
          std::max(tombstone.latest_save_time, get_cutoff(age_limit, tombstone.time));
    }
  }
  version.tombstones.push_back(tombstone);
  check_version(record.key, version);
}

std::optional<TimePoint> AgeChecker::Version::find_save_time(upload::Ordinal ordinal) const {
  std::optional<TimePoint> save_time;
  for (const auto& [attempt, commit] : commits) {
    if (attempt > ordinal) break;
    if (const auto arrival = offset_times.lower_bound(commit.offset);
        commit.offset > 0 && arrival != offset_times.end()) {
      save_time = std::max(save_time, std::optional(arrival->second));
    }
    if (!commit.seal) continue;
    // The age of a higher completion also counts for a lower one that arrives late.
    TimePoint seal_time = kNever;
    for (auto seal = seal_times.lower_bound(attempt); seal != seal_times.end(); ++seal) {
      seal_time = std::min(seal_time, seal->second);
    }
    if (seal_time != kNever) save_time = std::max(save_time, std::optional(seal_time));
  }
  return save_time;
}

void AgeChecker::check_version(const upload::VersionKey& key, const Version& version) {
  for (const Tombstone& tombstone : version.tombstones) {
    const std::optional<TimePoint> save_time = version.find_save_time(tombstone.ordinal);
    if (!save_time || *save_time <= tombstone.latest_save_time) continue;
    world_.report_violation(fmt::format(
        "P8: an erasure by age covered ordinal={} of {} at {:.3f} s; it was saved at {:.3f} s, "
        "after the limit of {:.3f} s",
        tombstone.ordinal.value, describe_key(key), to_seconds(tombstone.time.time_since_epoch()),
        to_seconds(save_time->time_since_epoch()),
        to_seconds(tombstone.latest_save_time.time_since_epoch())));
  }
}

std::size_t AgeChecker::count_checked_erasures() const {
  std::size_t count = 0;
  for (const auto& [key, version] : versions_) {
    for (const Tombstone& tombstone : version.tombstones) {
      if (tombstone.latest_save_time != kNever && version.find_save_time(tombstone.ordinal))
        ++count;
    }
  }
  return count;
}

}  // namespace haul::simulation
