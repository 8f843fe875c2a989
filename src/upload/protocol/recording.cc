#include "upload/protocol/recording.h"

#include <algorithm>

namespace haul::upload {
namespace {

// A file that was written faster may be a copy, whose birth time is not the start. The usual
// segments of one minute stay above it.
constexpr Duration kMinWriteDuration = 45s;

std::int64_t subtract_saturating(std::int64_t time_ns, Duration duration) {
  return std::max(time_ns, INT64_MIN + duration.count()) - duration.count();
}

bool has_plausible_birth_time(const RecordingHints& hints) {
  const bool may_be_short = hints.is_growing || hints.segment_duration;
  return hints.birth_time_ns != 0 &&
         (hints.birth_time_ns < kMinSetClockTimeNs) ==
             (hints.modification_time_ns < kMinSetClockTimeNs) &&
         hints.birth_time_ns <=
             subtract_saturating(hints.modification_time_ns, may_be_short ? 0s : kMinWriteDuration);
}

}  // namespace

std::int64_t find_recording_start(const RecordingHints& hints) {
  const bool has_birth_time = has_plausible_birth_time(hints);
  if (!hints.segment_duration) return has_birth_time ? hints.birth_time_ns : 0;
  const Duration duration = *hints.segment_duration;
  const std::int64_t start_ns = subtract_saturating(hints.modification_time_ns, duration);
  // A segment ends at a key frame, so it may be longer. A reused file has a far earlier birth time.
  const bool is_longer = has_birth_time && hints.birth_time_ns < start_ns &&
                         hints.birth_time_ns >= subtract_saturating(start_ns, duration);
  if (!is_longer) return start_ns;
  if (!may_be_copy(hints.birth_time_ns, hints.modification_time_ns)) return hints.birth_time_ns;
  return subtract_saturating(hints.modification_time_ns,
                             std::chrono::ceil<std::chrono::seconds>(
                                 Duration(hints.modification_time_ns - hints.birth_time_ns)));
}

bool may_be_copy(std::int64_t start_ns, std::int64_t end_ns) {
  if (start_ns > end_ns || start_ns <= subtract_saturating(end_ns, kMinWriteDuration)) return false;
  return start_ns == end_ns || Duration(end_ns - start_ns) % 1s != 0s;
}

bool follows_save(std::int64_t time_ns, std::int64_t save_unix_seconds) {
  constexpr Duration kMaxClockLead = 1min;
  return save_unix_seconds != 0 && Duration(time_ns) / 1s - kMaxClockLead / 1s > save_unix_seconds;
}

std::int64_t estimate_recording_start(std::int64_t start_ns, std::int64_t end_ns) {
  if (end_ns == 0 || (start_ns != 0 && start_ns <= end_ns)) return start_ns;
  return subtract_saturating(end_ns, kAssumedRecordingDuration);
}

}  // namespace haul::upload
