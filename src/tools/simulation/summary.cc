#include "tools/simulation/summary.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <nlohmann/json.hpp>

#include "base/text.h"
#include "tools/emulator/ideal_time.h"

namespace haul::simulation {
namespace {

using Json = nlohmann::ordered_json;

constexpr std::array kOutcomeNames{"completed", "failed", "timed_out"};
constexpr std::array kCompetitorNames{"reno", "cubic", "bbr"};

double compute_rate_mbit(std::uint64_t bytes, Duration duration) {
  return duration > Duration::zero() ? static_cast<double>(bytes) * 8e-6 / to_seconds(duration) : 0;
}

Json summarize_counters(const mptcp::Counters& counters) {
  Json summary = Json::object();
  for (std::size_t index = 0; index < counters.values.size(); ++index) {
    if (counters.values[index] > 0) summary[mptcp::kCounterNames[index]] = counters.values[index];
  }
  return summary;
}

Json summarize_path(const emulator::PathConfig& config, const PathResult& path) {
  const emulator::DirectionStatistics& uplink = path.network.uplink;
  return {{"name", config.name},
          {"state", to_string(path.transport.state)},
          {"kind", to_string(path.transport.kind)},
          {"cause", path.transport.cause},
          {"sent_bytes", path.transport.sent_bytes},
          {"delivered_bytes", path.transport.delivered_bytes},
          {"retransmitted_bytes", path.transport.retransmitted_bytes},
          {"reinjected_bytes", path.transport.reinjected_bytes},
          {"uplink_packet_count", uplink.sent_packet_count},
          {"downlink_packet_count", path.network.downlink.sent_packet_count},
          {"median_rtt_seconds", to_seconds(path.median_rtt)},
          {"queue_drop_count", uplink.queue_drop_count},
          {"middlebox_action_counts", path.network.middlebox_action_counts}};
}

void add_competitors(const emulator::Workload& workload, const UploadResult& result,
                     Json& summary) {
  summary["competitors"] = Json::array();
  double total_bytes = 0;
  for (std::size_t index = 0; index < result.competitor_bytes.size(); ++index) {
    const emulator::CompetingFlow& flow = workload.competing_flows[index];
    total_bytes += static_cast<double>(result.competitor_bytes[index]);
    summary["competitors"].push_back(
        {{"path", workload.paths[flow.path_index].name},
         {"congestion_control", kCompetitorNames.at(static_cast<std::size_t>(flow.algorithm))},
         {"rate_mbit", compute_rate_mbit(result.competitor_bytes[index], result.elapsed_time)}});
  }
  summary["share_of_one_competitor"] =
      total_bytes > 0 ? Json(result.committed_bytes * result.competitor_bytes.size() / total_bytes)
                      : Json();
}

Json summarize(const Scenario& scenario, const UploadResult& result) {
  const emulator::Workload& workload = scenario.workload;
  const std::optional<Duration> ideal_time = emulator::compute_ideal_time(workload);
  const bool is_saved = result.outcome == UploadOutcome::kCompleted;
  const double elapsed_seconds = to_seconds(result.elapsed_time);
  const std::uint64_t reinjected_bytes =
      result.client_transport_counters[mptcp::Counter::kReinjectedBytes];
  Json summary{{"name", workload.name},
               {"seed", workload.seed},
               {"congestion_control", scenario.congestion_control},
               {"outcome", kOutcomeNames.at(static_cast<std::size_t>(result.outcome))},
               {"meets_expectation", meets_expectation(result, workload)},
               {"error", result.failure ? Json(result.failure->error.message) : Json()},
               {"violations", result.violations},
               {"file_count", scenario.file_count},
               {"upload_bytes", workload.upload_bytes},
               {"committed_bytes", result.committed_bytes},
               {"elapsed_seconds", elapsed_seconds},
               {"time_to_saved_seconds", is_saved ? Json(elapsed_seconds) : Json()},
               {"ideal_seconds", ideal_time ? Json(to_seconds(*ideal_time)) : Json()},
               {"efficiency",
                is_saved && ideal_time ? Json(to_seconds(*ideal_time) / elapsed_seconds) : Json()},
               {"rate_mbit", compute_rate_mbit(result.committed_bytes, result.elapsed_time)},
               {"longest_delivery_gap_seconds", to_seconds(result.longest_delivery_gap)},
               {"reinjected_bytes", reinjected_bytes},
               {"reinjected_share", reinjected_bytes / std::max<double>(1, workload.upload_bytes)},
               {"is_multipath", result.is_multipath},
               {"connection_count", result.client_counters.opened_connection_count},
               {"server_change_count", result.client_counters.server_change_count},
               {"record_failure_count", result.client_counters.record_failure_count},
               {"payload_bytes", result.client_counters.payload_bytes}};
  for (std::size_t index = 0; index < result.paths.size(); ++index) {
    summary["paths"].push_back(summarize_path(workload.paths[index], result.paths[index]));
  }
  summary["lost_seconds"] = result.lost_seconds;
  add_competitors(workload, result, summary);
  summary["client_counters"] = summarize_counters(result.client_transport_counters);
  summary["server_counters"] = summarize_counters(result.server_transport_counters);
  return summary;
}

double get_number(const Json& object, const char* key) { return object.at(key).get<double>(); }
std::string get_text(const Json& object, const char* key) { return object.at(key); }

std::string format_headline(const Json& summary) {
  const std::string outcome = get_text(summary, "outcome");
  std::string text = fmt::format("{} (seed {}, {}): {} {:.3f} s", get_text(summary, "name"),
                                 summary["seed"].dump(), get_text(summary, "congestion_control"),
                                 outcome == "completed"
                                     ? "saved in"
                                     : (outcome == "failed" ? "failed after" : "timed out after"),
                                 get_number(summary, "elapsed_seconds"));
  if (!summary["efficiency"].is_null()) {
    text += fmt::format(", ideal {:.3f} s ({:.1f}%)", get_number(summary, "ideal_seconds"),
                        100 * get_number(summary, "efficiency"));
  }
  return text + "\n";
}

std::string format_counters(std::string_view host, const Json& counters) {
  std::string text;
  std::string line = fmt::format("  {}:", host);
  for (const auto& [name, value] : counters.items()) {
    const std::string item = fmt::format(" {}={}", name, value.dump());
    if (line.size() + item.size() > 100) text += std::exchange(line, "   ") + "\n";
    line += item;
  }
  return text + line + "\n";
}

}  // namespace

std::string format_summary(const Scenario& scenario, const UploadResult& result) {
  const Json summary = summarize(scenario, result);
  std::string text = format_headline(summary);
  text += fmt::format(
      "  committed {} of {} bytes, longest delivery gap {:.3f} s, reinjected {:.2f}%, "
      "connections {}\n",
      result.committed_bytes, scenario.workload.upload_bytes,
      to_seconds(result.longest_delivery_gap), 100 * get_number(summary, "reinjected_share"),
      result.client_counters.opened_connection_count);
  for (const Json& path : summary["paths"]) {
    text += fmt::format(
        "  {:<10} {:<10} sent {:8.3f} MB, retransmitted {:6.3f} MB, reinjected {:6.3f} MB{}{}\n",
        get_text(path, "name"), get_text(path, "kind"), get_number(path, "sent_bytes") * 1e-6,
        get_number(path, "retransmitted_bytes") * 1e-6, get_number(path, "reinjected_bytes") * 1e-6,
        get_text(path, "cause").empty() ? "" : "; ", get_text(path, "cause"));
  }
  for (const Json& flow : summary["competitors"]) {
    text += fmt::format("  competing {} flow on {}: {:.2f} Mbit/s\n",
                        get_text(flow, "congestion_control"), get_text(flow, "path"),
                        get_number(flow, "rate_mbit"));
  }
  if (!summary["share_of_one_competitor"].is_null()) {
    text += fmt::format("  upload: {:.2f} Mbit/s, {:.2f} times the mean competitor\n",
                        get_number(summary, "rate_mbit"),
                        get_number(summary, "share_of_one_competitor"));
  }
  for (const auto& [cause, seconds] : result.lost_seconds) {
    text += fmt::format("  lost {:7.3f} s: {}\n", seconds, cause);
  }
  text += format_counters("truck", summary["client_counters"]);
  text += format_counters("server", summary["server_counters"]);
  if (result.failure) text += fmt::format("  error: {}\n", result.failure->error.message);
  for (const std::string& violation : result.violations) {
    text += fmt::format("  VIOLATION {}\n", violation);
  }
  return text;
}

std::string format_summary_json(const Scenario& scenario, const UploadResult& result) {
  return dump_json(summarize(scenario, result)) + "\n";
}

}  // namespace haul::simulation
