#include "truck/agent/report_builder.h"

namespace haul::agent {
namespace {

constexpr std::string_view kExhausted = "exhausted";

std::string_view get_quota_state(const LinkStatus& link) {
  if (link.state == "over_quota") return kExhausted;
  if (link.state == "reserve_only") return "reserve";
  return link.is_metered || link.monthly_quota ? "available" : "unmetered";
}

}  // namespace

upload::TruckReport build_report(const AgentStatus& status, const SpoolContext& context,
                                 const Pipeline& pipeline,
                                 const std::map<std::string, std::uint64_t>& sent_bytes) {
  const SpoolSpace& space = pipeline.get_space();
  const control::SpoolSummary& summary = pipeline.get_summary();
  const TruckState& truck = context.store.get_state().truck;
  upload::TruckReport report{.backlog_file_count = status.backlog_file_count,
                             .backlog_bytes = status.backlog_bytes,
                             .spool_used_bytes = space.capacity_bytes - space.free_bytes,
                             .spool_capacity_bytes = space.capacity_bytes,
                             .dropped_file_count = status.dropped_file_count,
                             .dropped_bytes = status.dropped_bytes,
                             .agent_version = HAUL_VERSION,
                             .last_error = truck.last_error,
                             .last_error_unix_seconds = truck.last_error_unix_seconds,
                             .documents = status.documents,
                             .requests = context.requests.list_reports(),
                             .last_drop_unix_seconds = truck.last_drop_unix_seconds,
                             .gap_count = truck.gap_count,
                             .blocked_by = status.blocked_by,
                             .has_groups = true};
  if (status.backlog_file_count > 0) {
    report.oldest_file_name = summary.oldest_path.substr(0, upload::kMaxReportTextSize);
    report.oldest_file_unix_seconds = Duration(summary.oldest_modification_time_ns) / 1s;
  }
  for (const LinkStatus& link : status.links) {
    if (report.links.size() == upload::kMaxReportEntryCount) break;
    report.links.push_back(
        {.name = link.name.substr(0, upload::kMaxReportLabelSize),
         .state = link.state,
         .sent_bytes = sent_bytes.contains(link.name) ? sent_bytes.at(link.name) : 0,
         .kind = link.kind,
         .bytes_per_second = link.bytes_per_second,
         .month_bytes = link.month_bytes,
         .monthly_quota_bytes = link.monthly_quota,
         .quota_state = std::string(get_quota_state(link)),
         .previous_month_bytes = link.previous_month_bytes});
  }
  return report;
}

std::string_view find_blocking_cause(const AgentStatus& status, bool may_save_files) {
  const auto has_link_limit = [&](std::string_view limit) {
    return std::ranges::count(status.links, limit, &LinkStatus::limit) > 0;
  };
  if (status.is_paused) return "paused";
  if (status.backlog_file_count == 0) return "";
  if (!may_save_files) return status.control_server.empty() ? "no_link" : "configuration";
  if (std::ranges::count(status.classes, "sending", &ClassStatus::state) > 0) {
    const bool has_rate = std::ranges::any_of(status.links, &LinkStatus::bytes_per_second);
    return !has_rate && has_link_limit("server") ? "server" : "";
  }
  for (const ClassStatus& entry : status.classes) {
    if (entry.state == "suspended") return "server";
    if (entry.state != "awaiting_link") continue;
    if (entry.links == to_string(LinkPolicy::kUnmeteredOnly)) return "no_unmetered_link";
    return has_link_limit("quota") ? "quota" : "no_link";
  }
  if (status.failed_file_count == 0) return "";
  // A file fails with the error of its class's connection only if the servers refuse that.
  const bool is_refused = std::ranges::any_of(status.classes, [&](const ClassStatus& entry) {
    return !entry.error.empty() && status.last_error.ends_with(entry.error);
  });
  return is_refused ? "server" : "file_error";
}

std::vector<std::string> list_exhausted_links(const upload::TruckReport& report) {
  std::vector<std::string> names;
  for (const upload::LinkReport& link : report.links) {
    if (link.quota_state == kExhausted) names.push_back(link.name);
  }
  return names;
}

}  // namespace haul::agent
