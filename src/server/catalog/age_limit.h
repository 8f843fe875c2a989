// The rule by which a removal selects versions by age. See docs/versions.md and models/age.m.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>

namespace haul::catalog {

// What is known about the time of a version's last save.
struct SaveTime {
  std::chrono::milliseconds proven_age{};  // A lower bound. See storage/proven_age.h.
  std::int64_t unix_seconds = 0;           // By a server's clock, truncated. 0 if unknown.
};

enum class AgeVerdict : std::uint8_t {
  kKept,
  kKeptDespiteDate,  // AgeLimit::trusts_dates would select it.
  kSelected,
};

struct AgeLimit {
  std::chrono::milliseconds min_age{};
  // Raises min_age to the time since then, at each check.
  std::optional<std::int64_t> before_unix_seconds;
  bool trusts_dates = false;  // An old date suffices. Only for an operator's explicit order.

  // `now_unix_seconds` is the cluster's time, read after `save.proven_age`.
  [[nodiscard]] AgeVerdict check_version(const SaveTime& save, std::int64_t now_unix_seconds) const;

  bool operator==(const AgeLimit&) const = default;
};

}  // namespace haul::catalog
