#include "server/fleet/report_order.h"

#include <cstdlib>

namespace haul::fleet {
namespace {

constexpr std::int64_t kMaxClockSkewMs = 3'600'000;
constexpr std::int64_t kPrecedenceMs = 86'400'000;

bool is_plausible_date(std::int64_t time_ms, std::int64_t now_ms) {
  return time_ms != 0 && time_ms <= now_ms + kMaxClockSkewMs;
}

// `haul send` knows nothing of the spool, so an agent's report has precedence.
std::pair<bool, std::int64_t> rank_by_date(const ReportRank& report, std::int64_t now_ms) {
  const bool is_plausible = is_plausible_date(report.time_ms, now_ms);
  return {is_plausible,
          report.time_ms + (is_plausible && report.is_from_agent ? kPrecedenceMs : 0)};
}

// An agent that is about to get a number may be an earlier process. One without any stamp is an
// earlier release or a single run, and will never get one.
bool hides_numbered_report(const ReportRank& report, const ReportRank& numbered,
                           std::int64_t now_ms) {
  if (*numbered.stamp < report.superseded_stamp) return true;
  const std::int64_t delay_ms = report.is_from_agent && !report.stamp ? 0 : kPrecedenceMs;
  return is_plausible_date(report.time_ms, now_ms) && report.time_ms - delay_ms > numbered.time_ms;
}

// Without numbers, a truck's clock that was ahead must not hide its reports for more than a day.
bool is_decided_by_stamps(const ReportRank& left, const ReportRank& right) {
  return left.stamp && right.stamp && left.stamp != right.stamp &&
         left.is_numbered() == right.is_numbered() &&
         (left.is_numbered() || std::abs(left.time_ms - right.time_ms) <= kPrecedenceMs);
}

}  // namespace

std::pair<bool, std::int64_t> rank_date(std::int64_t time_ms, std::int64_t now_ms) {
  return {is_plausible_date(time_ms, now_ms), time_ms};
}

bool supersedes_report(const ReportRank& report, const ReportRank& known, std::int64_t now_ms) {
  if (report.time_ms == 0 || known.time_ms == 0) return report.time_ms != 0;
  if (is_decided_by_stamps(report, known)) return report.stamp > known.stamp;
  if (report.is_numbered() == known.is_numbered())
    return rank_by_date(report, now_ms) > rank_by_date(known, now_ms);
  return known.is_numbered() ? hides_numbered_report(report, known, now_ms)
                             : !hides_numbered_report(known, report, now_ms);
}

std::int64_t date_arrival(const ReportRank& report, const ReportRank& known, std::int64_t now_ms) {
  const std::int64_t time_ms = is_plausible_date(report.time_ms, now_ms) ? report.time_ms : now_ms;
  if (is_decided_by_stamps(report, known) || !is_plausible_date(known.time_ms, now_ms))
    return time_ms;
  return std::max(time_ms, known.time_ms + 1);
}

}  // namespace haul::fleet
