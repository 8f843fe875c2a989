// When a file was recorded: from its start to its modification time. Times are since 1970.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace haul::upload {

// Of a recording whose start is unknown. See journal/time-ranges.md.
inline constexpr Duration kAssumedRecordingDuration = 15min;

// A date before 2001 comes from a clock that had not been set.
inline constexpr std::int64_t kMinSetClockTimeNs = 978'307'200'000'000'000;

struct RecordingHints {
  std::int64_t birth_time_ns = 0;  // 0 if unknown.
  std::int64_t modification_time_ns = 0;
  std::optional<Duration> segment_duration;
  bool is_growing = false;  // The file is read while its writer appends to it.
};

// Returns 0 if the hints do not show the start.
std::int64_t find_recording_start(const RecordingHints& hints);

// True if the file was written too quickly to show that its content is that recent. The start that
// `is_growing` has allowed may be such, and one from a `segment_duration` of whole seconds is not.
bool may_be_copy(std::int64_t start_ns, std::int64_t end_ns);

// True if `time_ns` is so far ahead of a server's date that the truck's clock is wrong by an
// unknown offset. False if `save_unix_seconds` is 0.
bool follows_save(std::int64_t time_ns, std::int64_t save_unix_seconds);

// Returns `start_ns` unless it is 0 or after `end_ns`, and otherwise the start of a recording of
// kAssumedRecordingDuration. Returns 0 if both are 0.
std::int64_t estimate_recording_start(std::int64_t start_ns, std::int64_t end_ns);

}  // namespace haul::upload
