// Orders an agent's reports, and its listings, without any date. See journal/report-order.md.
#pragma once

#include <algorithm>
#include <optional>
#include <string_view>

#include "base/codec.h"

namespace haul::upload {

// A session number is an ordinal of this name, which no file can have.
inline constexpr std::string_view kSessionName{"\0session", 8};

struct ReportStamp {
  static constexpr std::int64_t kMaxTimeMs = INT64_MAX / 2;

  std::uint64_t session_number = 0;  // 0 until the agent knows one.
  std::int64_t time_ms = 0;          // Advances with the agent's monotonic clock.
  // The agent continues the stamps of an earlier session until its own is granted.
  bool is_provisional = false;

  // Leaves every agent room to continue the stamp.
  void clamp_time() { time_ms = std::clamp<std::int64_t>(time_ms, 0, kMaxTimeMs); }

  HAUL_FIELDS(session_number, time_ms, is_provisional)
  auto operator<=>(const ReportStamp&) const = default;
};

// True if no message that the truck sent before the grant can replace the one with `stamp`.
inline bool has_granted_session(const std::optional<ReportStamp>& stamp) {
  return stamp && stamp->session_number != 0 && !stamp->is_provisional;
}

}  // namespace haul::upload
