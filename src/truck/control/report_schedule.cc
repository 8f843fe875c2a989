#include "truck/control/report_schedule.h"

#include "base/tagged_codec.h"

namespace haul::control {
namespace {

using upload::LinkReport;
using upload::TruckReport;

// A server ignores reports that come more often.
constexpr Duration kMinInterval = 1s;
constexpr Duration kMaxInterval = 1h;

// The other causes come and go with each attempt.
std::string_view get_lasting_cause(const TruckReport& report) {
  const std::string_view cause = report.blocked_by;
  return cause == "no_link" || cause == "server" || cause == "file_error" ? "" : cause;
}

bool has_urgent_change(const TruckReport& old_report, const TruckReport& report) {
  return old_report.documents != report.documents || old_report.requests != report.requests ||
         get_lasting_cause(old_report) != get_lasting_cause(report) ||
         !std::ranges::equal(old_report.links, report.links, {}, &LinkReport::quota_state,
                             &LinkReport::quota_state);
}

// Each heartbeat, and each write of another program, changes these.
TruckReport clear_counters(TruckReport report) {
  report.spool_used_bytes = 0;
  for (LinkReport& link : report.links) link.sent_bytes = link.month_bytes = 0;
  return report;
}

}  // namespace

bool ReportSchedule::poll_report(TimePoint now, const TruckReport& report, bool is_metered,
                                 bool is_uploading, bool has_udp_headers) {
  if (last_report_ && now - last_time_ < kMinInterval) return false;
  if (last_report_ && now - last_time_ < kMaxInterval &&
      !has_urgent_change(*last_report_, report) &&
      (is_uploading || !limiter_.may_send(now, is_metered) ||
       clear_counters(*last_report_) == clear_counters(report))) {
    return false;
  }
  limiter_.record_update(now, is_metered && !is_uploading, std::ssize(encode_tagged(report)),
                         has_udp_headers);
  last_report_ = report;
  last_time_ = now;
  return true;
}

}  // namespace haul::control
