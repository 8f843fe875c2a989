#include "tools/emulator/io/reporter.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "tools/emulator/ideal_time.h"

namespace haul::emulation {
namespace {

using Json = nlohmann::ordered_json;

Json describe_direction(const emulator::DirectionStatistics& statistics) {
  return {{"sent_packets", statistics.sent_packet_count},
          {"sent_bytes", statistics.sent_byte_count},
          {"delivered_packets", statistics.delivered_packet_count},
          {"delivered_bytes", statistics.delivered_byte_count},
          {"queue_drops", statistics.queue_drop_count},
          {"loss_drops", statistics.loss_drop_count},
          {"mtu_drops", statistics.mtu_drop_count},
          {"outage_drops", statistics.outage_drop_count}};
}

Json describe_path(const emulator::PathConfig& path, const emulator::PathStatistics& statistics) {
  Json middleboxes = Json::array();
  for (std::size_t index = 0; index < path.middleboxes.size(); ++index) {
    middleboxes.push_back({{"type", path.middleboxes[index].get_type()},
                           {"actions", statistics.middlebox_action_counts[index]}});
  }
  return {{"name", path.name},
          {"uplink", describe_direction(statistics.uplink)},
          {"downlink", describe_direction(statistics.downlink)},
          {"middleboxes", middleboxes}};
}

std::string format_path(const emulator::PathConfig& path,
                        const emulator::DirectionStatistics& uplink) {
  return fmt::format(
      "\n  {}: {} of {} uplink bytes arrived; drops: {} queue, {} loss, {} MTU, {} "
      "outage",
      path.name, uplink.delivered_byte_count, uplink.sent_byte_count, uplink.queue_drop_count,
      uplink.loss_drop_count, uplink.mtu_drop_count, uplink.outage_drop_count);
}

}  // namespace

void Reporter::report_workload() const {
  const std::optional<Duration> ideal_time = emulator::compute_ideal_time(workload_);
  const bool is_completion_expected = workload_.expectation == emulator::Expectation::kComplete;
  print_event({{"event", "workload"},
               {"name", workload_.name},
               {"seed", workload_.seed},
               {"upload_bytes", workload_.upload_bytes},
               {"upload_delay_s", to_seconds(workload_.upload_delay)},
               {"timeout_s", to_seconds(workload_.timeout)},
               {"expect", is_completion_expected ? "complete" : "fail_explicitly"},
               {"ideal_seconds", ideal_time ? Json(to_seconds(*ideal_time)) : Json()}},
              fmt::format("workload {}: {} bytes, {} paths, ideal time {}", workload_.name,
                          workload_.upload_bytes, workload_.paths.size(),
                          ideal_time ? fmt::format("{:.3f} s", to_seconds(*ideal_time)) : "never"));
}

void Reporter::report_ready(const Attachment& attachment) const {
  std::vector<std::string> servers;
  std::vector<std::string> interfaces;
  servers.reserve(attachment.server_addresses.size());
  for (const SocketAddress& server : attachment.server_addresses) {
    servers.push_back(server.port == 0 ? server.ip.to_string() : server.to_string());
  }
  Json paths = Json::array();
  for (std::size_t index = 0; index < workload_.paths.size(); ++index) {
    const std::string address = attachment.client_addresses[index].to_string();
    paths.push_back({{"name", workload_.paths[index].name}, {"address", address}});
    interfaces.push_back(workload_.paths[index].name + "=" + address);
  }
  print_event({{"event", "ready"}, {"servers", servers}, {"paths", paths}},
              fmt::format("ready: server {}, interfaces {}", fmt::join(servers, ","),
                          fmt::join(interfaces, ",")));
}

void Reporter::report_start(TimePoint start_time) const {
  print_event({{"event", "started"}, {"monotonic_s", to_seconds(start_time.time_since_epoch())}},
              "started: the first packet arrived");
}

void Reporter::report_snapshot(std::string_view event, const Snapshot& snapshot) const {
  const emulator::DeliveryStatistics& delivery = snapshot.delivery;
  std::string text = fmt::format(
      "{} at {:.1f} s: {} bytes delivered in order, longest gap {:.3f} s", event,
      to_seconds(snapshot.elapsed_time), delivery.byte_count, to_seconds(delivery.longest_gap));
  Json paths = Json::array();
  for (std::size_t index = 0; index < workload_.paths.size(); ++index) {
    paths.push_back(describe_path(workload_.paths[index], snapshot.paths[index]));
    paths.back()["median_rtt_s"] = to_seconds(snapshot.median_rtts[index]);
    text += format_path(workload_.paths[index], snapshot.paths[index].uplink);
  }
  print_event({{"event", event},
               {"elapsed_s", to_seconds(snapshot.elapsed_time)},
               {"delivered_bytes", delivery.byte_count},
               {"last_delivery_s", to_seconds(delivery.last_delivery_time)},
               {"longest_gap_s", to_seconds(delivery.longest_gap)},
               {"longest_gap_end_s", to_seconds(delivery.longest_gap_end)},
               {"max_lateness_s", to_seconds(snapshot.max_lateness)},
               {"paths", paths}},
              text);
}

void Reporter::print_event(const Json& event, const std::string& text) const {
  fmt::print("{}\n", is_json_ ? event.dump() : text);
  std::fflush(stdout);
}

}  // namespace haul::emulation
