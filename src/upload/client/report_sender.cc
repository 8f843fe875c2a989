#include "upload/client/report_sender.h"

#include <algorithm>

namespace haul::upload {
namespace {

constexpr Duration kReportInterval = 10s;

std::vector<LinkReport> report_links(const mptcp::Endpoint& endpoint, const ClientStatus& status) {
  std::vector<LinkReport> links;
  for (const NetworkInterface& interface : endpoint.get_interfaces()) {
    const auto path =
        std::ranges::find(status.paths, interface.id, &mptcp::PathStatus::interface_id);
    if (path == status.paths.end()) continue;
    links.push_back({interface.name, std::string(mptcp::to_string(path->state)), path->sent_bytes,
                     std::string(to_string(path->kind)),
                     static_cast<std::uint64_t>(path->bytes_per_second)});
  }
  return links;
}

// Each report changes the links' counters, and other programs change the disk usage.
TruckReport clear_byte_counters(TruckReport report) {
  report.spool_used_bytes = 0;
  for (LinkReport& link : report.links) link.sent_bytes = link.month_bytes = 0;
  return report;
}

void truncate_report(TruckReport& report) {
  report.links.resize(std::min(report.links.size(), kMaxReportEntryCount));
  report.fallbacks.resize(std::min(report.fallbacks.size(), kMaxReportEntryCount));
  for (LinkReport& link : report.links) {
    link.name = link.name.substr(0, kMaxReportLabelSize);
    link.state = link.state.substr(0, kMaxReportLabelSize);
  }
}

}  // namespace

std::vector<FallbackReport> report_fallbacks(const mptcp::Endpoint& endpoint,
                                             const ClientCounters& counters) {
  std::vector<FallbackReport> fallbacks;
  for (std::size_t index = 0; index < mptcp::kCounterNames.size(); ++index) {
    const std::uint64_t count = endpoint.get_counters().values[index];
    if (count > 0 && mptcp::kCounterNames[index].starts_with("fallback_")) {
      fallbacks.push_back({std::string(mptcp::kCounterNames[index]), count});
    }
  }
  if (counters.record_failure_count > 0) {
    fallbacks.push_back({"record_failure", counters.record_failure_count});
  }
  return fallbacks;
}

bool ReportSender::set_truck_report(TruckReport report) {
  if (truck_report_ == report) return false;
  is_stale_ |= !truck_report_ || report.backlog_file_count > 0 ||
               clear_byte_counters(*truck_report_) != clear_byte_counters(report);
  truck_report_ = std::move(report);
  return is_stale_;
}

void ReportSender::send_report(TimePoint now, PoolId pool_id, Connection* connection,
                               bool is_queue_empty) {
  deadline_ = kNever;
  if (connection == nullptr || !connection->is_welcomed()) return;
  const bool has_reported = pool_id == reported_pool_id_;
  if (has_reported && !is_stale_) return;
  // The end of a backlog is reported at once, since the connection may close next; so is the
  // start of a spool's, since a silent truck raises an alert only if it has one.
  const bool is_drained = truck_report_ ? truck_report_->backlog_file_count == 0 : is_queue_empty;
  const bool is_urgent = is_drained == has_reported_backlog_ && (is_drained || truck_report_);
  if (has_reported && now < next_report_time_ && !is_urgent) {
    deadline_ = next_report_time_;
    return;
  }
  TruckReport report = build_report();
  if (report.stamp) report.stamp->time_ms += now.time_since_epoch() / 1ms;
  connection->queue_message(std::move(report));
  reported_pool_id_ = pool_id;
  is_stale_ = false;
  has_reported_backlog_ = !is_drained;
  next_report_time_ = now + kReportInterval;
}

TruckReport ReportSender::build_report() const {
  const ClientStatus status = get_status_();
  TruckReport report = truck_report_.value_or(
      TruckReport{status.queued_upload_count, status.queued_bytes - status.committed_bytes});
  if (report.links.empty()) report.links = report_links(endpoint_, status);
  report.fallbacks = report_fallbacks(endpoint_, status.counters);
  truncate_report(report);
  return report;
}

}  // namespace haul::upload
