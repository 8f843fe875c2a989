// Orders a truck's reports, and its listings, without a wall clock.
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

  [[nodiscard]] double get_unix_seconds() const {
    return static_cast<double>(boot_unix_seconds) + static_cast<double>(monotonic_ms) / 1000;
  }

  HAUL_FIELDS(boot_hash, previous_boot_hash, monotonic_ms, boot_unix_seconds)
  bool operator==(const ReportSequence&) const = default;
};

// Has no value unless the sequences prove an order. A return to a snapshot rewinds the boots and
// the monotonic time, so they prove nothing if the truck's system clock contradicts them.
inline std::optional<bool> is_later_sequence(const std::optional<ReportSequence>& left,
                                             const std::optional<ReportSequence>& right) {
  const auto is_successor = [](const ReportSequence& later, const ReportSequence& earlier) {
    return later.boot_hash == earlier.boot_hash ? later.monotonic_ms > earlier.monotonic_ms
                                                : later.previous_boot_hash == earlier.boot_hash;
  };
  if (!left || !right || is_successor(*left, *right) == is_successor(*right, *left))
    return std::nullopt;
  const bool is_later = is_successor(*left, *right);
  if (left->boot_unix_seconds != 0 && right->boot_unix_seconds != 0 &&
      (left->get_unix_seconds() > right->get_unix_seconds()) != is_later)
    return std::nullopt;
  return is_later;
}

}  // namespace haul::upload
