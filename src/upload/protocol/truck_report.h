// What a truck tells the server about itself, for `haul status` and the metrics.
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "upload/protocol/documents.h"

namespace haul::upload {

// The server closes a session whose report exceeds one of these.
inline constexpr std::size_t kMaxReportEntryCount = 16;
inline constexpr std::size_t kMaxReportLabelSize = 64;
inline constexpr std::size_t kMaxReportTextSize = 256;  // Of a file name or an error.

struct LinkReport {
  std::string name;
  std::string state;  // mptcp::to_string(PathState).
  std::uint64_t sent_bytes = 0;
  std::string kind;  // to_string(LinkKind); may be empty.
  std::uint64_t bytes_per_second = 0;
  std::uint64_t month_bytes = 0;  // Billed in the current billing month, across restarts.
  std::optional<std::uint64_t> monthly_quota_bytes;
  std::string quota_state;  // "unmetered", "available", "reserve" or "exhausted"; may be empty.
  std::optional<std::uint64_t> previous_month_bytes;

  HAUL_FIELDS(name, state, sent_bytes, kind, bytes_per_second, month_bytes, monthly_quota_bytes,
              quota_state, previous_month_bytes)
  bool operator==(const LinkReport&) const = default;
};

struct FallbackReport {
  std::string cause;  // One of mptcp::kCounterNames, or "record_failure".
  std::uint64_t count = 0;

  HAUL_FIELDS(cause, count)
  bool operator==(const FallbackReport&) const = default;
};

// What became of the last document of one kind that the truck received.
struct DocumentReport {
  DocumentVersion document;
  std::string state;                  // "applied", "trial", "rejected" or "rolled_back".
  std::uint64_t applied_version = 0;  // The one in effect; 0 if none is.
  std::string error;

  HAUL_FIELDS(document, state, applied_version, error)
  bool operator==(const DocumentReport&) const = default;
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
  // Only an agent sets the following.
  std::string agent_version;
  std::string oldest_file_name;  // Of the backlog; empty if there is none.
  std::int64_t oldest_file_unix_seconds = 0;
  std::string last_error;
  std::int64_t last_error_unix_seconds = 0;
  std::vector<DocumentReport> documents;
  std::vector<RequestReport> requests;  // At most kMaxOpenRequestCount.
  std::int64_t last_drop_unix_seconds = 0;
  ReservedField sequence;
  std::optional<ReportStamp> stamp;  // The monotonic time is added to it when the report is sent.
  // Saved gap records of followed logs, since the state was created.
  std::uint64_t gap_count = 0;
  std::string blocked_by;   // Why no file is uploaded; see docs/fleet.md. May be empty.
  bool has_groups = false;  // False for an agent of release 0.2.

  [[nodiscard]] bool is_from_old_agent() const { return !agent_version.empty() && !has_groups; }

  HAUL_FIELDS(backlog_file_count, backlog_bytes, spool_used_bytes, spool_capacity_bytes, links,
              fallbacks, dropped_file_count, dropped_bytes, agent_version, oldest_file_name,
              oldest_file_unix_seconds, last_error, last_error_unix_seconds, documents, requests,
              last_drop_unix_seconds, sequence, stamp, gap_count, blocked_by, has_groups)
  bool operator==(const TruckReport&) const = default;
};

}  // namespace haul::upload
