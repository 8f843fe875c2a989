// A lower bound of the time since a version was last saved, from monotonic durations alone. See
// docs/versions.md and models/age.m.
#pragma once

#include "base/time.h"
#include "server/storage/record.h"

namespace haul::storage {

// A higher age from another server counts as this.
inline constexpr Duration kMaxProvenAge = 100 * 365 * 24h;

// Identifies the last save that a state records. An age applies only to states with an equal
// marker.
struct AgeMarker {
  enum class Kind : std::uint8_t { kAbsent, kPrefix, kCompletion, kRemoval, kRoot };

  Kind kind = Kind::kAbsent;
  Attempt attempt;         // The highest completion, or else the tombstone.
  std::uint64_t size = 0;  // Of a prefix, or the number of a root.

  bool operator==(const AgeMarker&) const = default;
};

AgeMarker get_age_marker(const UploadState& state);

// True if the change restarts the age. A removal does not, so that an erasure can repeat it.
bool is_new_save(const UploadState& old_state, const UploadState& new_state);

// `uptime` is RecordStore::get_uptime() of the store that holds `record`.
inline Duration compute_age(const UploadRecord& record, Duration uptime) {
  return std::max(uptime - Duration(record.age_anchor_ns), Duration());
}

// True if `received_age` is worth an index write. Replicas measure slightly different ages, and
// each write is sent to the others.
bool should_adopt_age(Duration own_age, Duration received_age);

}  // namespace haul::storage
