// Whether the archive would refuse to delete a version's objects, as under S3 Object Lock.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace haul::catalog {

// The status of several objects is the highest of theirs.
enum class LockStatus : std::uint8_t {
  kUnsupported,  // The archive can lock no object.
  kUnlocked,
  kUnknown,  // The server lacks the permission to read locks.
  kLocked,
};

// As the admin API spells them.
inline constexpr std::array<std::string_view, 4> kLockStatusNames{"unsupported", "unlocked",
                                                                  "unknown", "locked"};

struct LockReport {
  LockStatus status = LockStatus::kUnsupported;
  std::vector<std::string> locked_keys;
};

}  // namespace haul::catalog
