// Decides which of a truck's reports, or of its listings, is shown. See journal/report-order.md.
#pragma once

#include <optional>
#include <utility>

#include "upload/protocol/report_stamp.h"

namespace haul::fleet {

// Orders dates. One that is far ahead of `now_ms` would hide every later one, so every plausible
// date supersedes it.
std::pair<bool, std::int64_t> rank_date(std::int64_t time_ms, std::int64_t now_ms);

struct ReportRank {
  std::int64_t time_ms = 0;  // Of its arrival, since 1970; 0 if there is no report.
  std::optional<upload::ReportStamp> stamp;
  upload::ReportStamp superseded_stamp;  // The highest of the reports that it has replaced.
  bool is_from_agent = true;

  [[nodiscard]] bool is_numbered() const { return stamp && stamp->session_number != 0; }
  [[nodiscard]] upload::ReportStamp get_highest_stamp() const {
    return stamp ? std::max(*stamp, superseded_stamp) : superseded_stamp;
  }
};

// Only the stamps decide between two numbered reports.
bool supersedes_report(const ReportRank& report, const ReportRank& known, std::int64_t now_ms);

// The date for a report that has just arrived. Where dates decide, it follows `known` although
// another server's clock may be ahead.
std::int64_t date_arrival(const ReportRank& report, const ReportRank& known, std::int64_t now_ms);

}  // namespace haul::fleet
