// The names that `haul log` gives to its rotated files, as in "engine.20270108T140200.123456Z.log".
#pragma once

#include <optional>
#include <string>

namespace haul {

// For absl::FormatTime(). The time precedes the extension.
inline constexpr const char* kRotationTimeFormat = ".%Y%m%dT%H%M%E6SZ";

// Returns the path of the log, or nothing if `path` is not that of a rotated file.
std::optional<std::string> remove_rotation_time(const std::string& path);

}  // namespace haul
