// Orders a truck's reports, and its listings, by its boots and its monotonic clock.
#pragma once

#include <optional>

#include "base/codec.h"

namespace haul::upload {

// It depends on no stored counter, which a restored state would set back.
struct ReportSequence {
  std::uint32_t boot_hash = 0;           // Of the boot id.
  std::uint32_t previous_boot_hash = 0;  // Of the last earlier boot that the agent's state knows.
  std::uint64_t monotonic_ms = 0;
  std::int64_t boot_unix_seconds = 0;  // The system time minus the monotonic time; 0 if unknown.
  // The receiving server sets these two, in milliseconds since 1970.
  std::int64_t session_start_ms = 0;
  std::int64_t arrival_time_ms = 0;

  [[nodiscard]] double get_unix_seconds() const {
    return static_cast<double>(boot_unix_seconds) + static_cast<double>(monotonic_ms) / 1000;
  }

  HAUL_FIELDS(boot_hash, previous_boot_hash, monotonic_ms, boot_unix_seconds, session_start_ms,
              arrival_time_ms)
  bool operator==(const ReportSequence&) const = default;
};

inline bool has_predecessor(const ReportSequence& later, const ReportSequence& earlier) {
  return later.boot_hash == earlier.boot_hash ? later.monotonic_ms > earlier.monotonic_ms
                                              : later.previous_boot_hash == earlier.boot_hash;
}

// True if the boots and the monotonic times put `sequence` before `known`.
inline bool is_sequence_behind(const ReportSequence& sequence, const ReportSequence& known) {
  return has_predecessor(known, sequence) && !has_predecessor(sequence, known);
}

// True if `sequence` is behind `known` although the truck sent it later: its session started after
// `known` had arrived. That shows a return to a snapshot; no delay can cause it.
inline bool is_sequence_rewound(const ReportSequence& sequence, const ReportSequence& known) {
  return is_sequence_behind(sequence, known) && sequence.session_start_ms > known.arrival_time_ms;
}

// Has no value unless the sequences prove an order. A server's clock may be wrong, so a rewind
// cancels the order only if the truck's system clock confirms it.
inline std::optional<bool> is_later_sequence(const std::optional<ReportSequence>& left,
                                             const std::optional<ReportSequence>& right) {
  if (!left || !right) return std::nullopt;
  const bool is_later = is_sequence_behind(*right, *left);
  if (!is_later && !is_sequence_behind(*left, *right)) return std::nullopt;
  const ReportSequence& earlier = is_later ? *right : *left;
  const ReportSequence& later = is_later ? *left : *right;
  if (is_sequence_rewound(earlier, later) && later.boot_unix_seconds != 0 &&
      earlier.get_unix_seconds() >= later.get_unix_seconds())
    return std::nullopt;
  return is_later;
}

}  // namespace haul::upload
