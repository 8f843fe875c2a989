#include "server/catalog/list_filter.h"

#include <algorithm>
#include <functional>
#include <iterator>

#include "base/time.h"
#include "server/catalog/catalog.h"
#include "upload/protocol/recording.h"

namespace haul::catalog {
namespace {

using storage::TimeRange;

std::int64_t floor_seconds(std::int64_t time_ns) {
  return std::chrono::floor<std::chrono::seconds>(Duration(time_ns)).count();
}

// For a recording of the assumed duration that ends within `range`.
bool may_overlap(const ListFilter& filter, const TimeRange& range) {
  return (!filter.since_ns || range.last_seconds >= floor_seconds(*filter.since_ns)) &&
         (!filter.until_ns || range.first_seconds <= floor_seconds(*filter.until_ns) +
                                                         upload::kAssumedRecordingDuration / 1s);
}

void limit_ranges(std::vector<TimeRange>& ranges, std::size_t max_count) {
  std::ranges::sort(ranges);
  std::vector<std::pair<std::int64_t, std::size_t>> gaps;  // The length, and the range after it.
  for (std::size_t index = 1; index < ranges.size(); ++index) {
    const std::int64_t end_seconds = ranges[index - 1].last_seconds;
    ranges[index].last_seconds = std::max(ranges[index].last_seconds, end_seconds);
    if (ranges[index].first_seconds > end_seconds)
      gaps.emplace_back(ranges[index].first_seconds - end_seconds, index);
  }
  std::ranges::sort(gaps, std::greater());
  gaps.resize(std::min(gaps.size(), max_count - 1));
  if (!ranges.empty()) gaps.emplace_back(0, ranges.size());
  std::ranges::sort(gaps, {}, [](const auto& gap) { return gap.second; });
  std::vector<TimeRange> limited;
  std::size_t first_index = 0;
  for (const auto& [length, end_index] : gaps) {
    limited.push_back({ranges[first_index].first_seconds, ranges[end_index - 1].last_seconds});
    first_index = end_index;
  }
  ranges = std::move(limited);
}

}  // namespace

bool ListFilter::matches_times(const CatalogEntry& entry) const {
  if (completed_since_seconds &&
      (!entry.is_complete() || entry.completion_unix_seconds < *completed_since_seconds))
    return false;
  if (!since_ns && !until_ns) return true;
  // Like a stream, a file with a wrong date is assumed to end at its completion.
  if (entry.is_complete() && entry.has_implausible_date() &&
      may_overlap(*this, {entry.completion_unix_seconds, entry.completion_unix_seconds}))
    return true;
  const std::int64_t end_ns = entry.get_recording_end_ns();
  return end_ns != 0 && (!since_ns || end_ns >= *since_ns) &&
         (!until_ns || entry.estimate_recording_start_ns() < *until_ns);
}

// The segments of release 0.3.0 have only the declared range of a copy or of an unset clock.
bool ListFilter::may_match(const storage::TimeIndex& times) const {
  const auto may_have_match = std::bind_front(may_overlap, std::cref(*this));
  const bool has_unset_clock =
      !times.recordings.empty() &&
      std::ranges::min(times.recordings).first_seconds < floor_seconds(upload::kMinSetClockTimeNs);
  return ((!since_ns && !until_ns) || std::ranges::any_of(times.recordings, may_have_match) ||
          (has_unset_clock && std::ranges::any_of(times.completions, may_have_match))) &&
         (!completed_since_seconds ||
          (!times.completions.empty() &&
           times.completions.back().last_seconds >= *completed_since_seconds));
}

void add_times(storage::TimeIndex& times, const CatalogEntry& entry) {
  if (const std::int64_t end_ns = entry.get_recording_end_ns(); end_ns != 0) {
    times.recordings.push_back(
        {floor_seconds(entry.estimate_recording_start_ns()), floor_seconds(end_ns)});
  }
  if (!entry.is_complete()) return;
  times.completions.push_back({entry.completion_unix_seconds, entry.completion_unix_seconds});
  if (entry.has_implausible_date()) times.recordings.push_back(times.completions.back());
}

void add_times(storage::TimeIndex& times, const storage::TimeIndex& other) {
  std::ranges::copy(other.recordings, std::back_inserter(times.recordings));
  std::ranges::copy(other.completions, std::back_inserter(times.completions));
}

void limit_range_count(storage::TimeIndex& times, std::size_t max_count) {
  limit_ranges(times.recordings, max_count);
  limit_ranges(times.completions, max_count);
}

}  // namespace haul::catalog
