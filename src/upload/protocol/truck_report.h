// What a truck tells the server about itself, for `haul status` and the metrics.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/codec.h"

namespace haul::upload {

// The server closes a session whose report exceeds one of these.
inline constexpr std::size_t kMaxReportEntryCount = 16;
inline constexpr std::size_t kMaxReportLabelSize = 64;

struct LinkReport {
  std::string name;
  std::string state;  // mptcp::to_string(PathState).
  std::uint64_t sent_bytes = 0;
  std::string kind;  // to_string(LinkKind); may be empty.
  std::uint64_t bytes_per_second = 0;

  HAUL_FIELDS(name, state, sent_bytes, kind, bytes_per_second)
  bool operator==(const LinkReport&) const = default;
};

struct FallbackReport {
  std::string cause;  // One of mptcp::kCounterNames, or "record_failure".
  std::uint64_t count = 0;

  HAUL_FIELDS(cause, count)
  bool operator==(const FallbackReport&) const = default;
};

// Totals count from the start of the truck's process. All strings are untrusted text.
struct TruckReport {
  std::uint64_t backlog_file_count = 0;
  std::uint64_t backlog_bytes = 0;
  std::uint64_t spool_used_bytes = 0;
  std::uint64_t spool_capacity_bytes = 0;  // 0 if the truck has no spool.
  std::vector<LinkReport> links;
  std::vector<FallbackReport> fallbacks;
  // Unsaved files that the agent has deleted for free space, since its state was created.
  std::uint64_t dropped_file_count = 0;
  std::uint64_t dropped_bytes = 0;

  HAUL_FIELDS(backlog_file_count, backlog_bytes, spool_used_bytes, spool_capacity_bytes, links,
              fallbacks, dropped_file_count, dropped_bytes)
  bool operator==(const TruckReport&) const = default;
};

}  // namespace haul::upload
