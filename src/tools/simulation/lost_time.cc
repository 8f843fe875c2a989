#include "tools/simulation/lost_time.h"

namespace haul::simulation {
namespace {

constexpr Duration kLostTimeInterval = 10ms;
constexpr int kStartupRoundTripCount = 8;  // After a path's handshakes.

}  // namespace

LostTimeRecorder::LostTimeRecorder(UploadSimulation& simulation)
    : simulation_(simulation),
      capacity_(simulation.get_scenario().workload),
      paths_(simulation.get_scenario().workload.paths.size()) {
  simulation.get_world().get_scheduler().call_at(
      TimePoint(simulation.get_scenario().workload.upload_delay + kLostTimeInterval),
      [this] { sample_periodically(); });
}

void LostTimeRecorder::sample_periodically() {
  Scheduler& scheduler = simulation_.get_world().get_scheduler();
  std::vector<upload::LinkStatus> links(paths_.size());
  if (const upload::Client* client = simulation_.get_truck().get_client()) {
    for (const upload::LinkStatus& link : client->get_status().paths)
      links.at(link.interface_id) = link;
  }
  for (InterfaceId index = 0; index < links.size(); ++index) {
    links[index].interface_id = index;
    // What has left the queue by now is delivered after the one-way delay.
    scheduler.call_after(
        simulation_.get_scenario().workload.paths[index].rtt / 2,
        std::bind_front(&LostTimeRecorder::charge_interval, this, index,
                        scheduler.get_time().time_since_epoch(), find_cause(links[index])));
  }
  scheduler.call_after(kLostTimeInterval, [this] { sample_periodically(); });
}

std::string_view LostTimeRecorder::find_cause(const upload::LinkStatus& link) {
  using upload::SendLimit;
  const TimePoint now = simulation_.get_world().get_time();
  TimePoint& startup_end_time = paths_[link.interface_id].startup_end_time;
  const bool is_usable = link.kind != upload::LinkKind::kUnusable;
  if (is_usable)
    startup_end_time = std::min(startup_end_time, now + kStartupRoundTripCount * link.min_rtt);
  if (is_usable && (link.limit == SendLimit::kIdle || link.limit == SendLimit::kFasterLink))
    return "tail";
  if (now < startup_end_time) return "startup";
  if (!is_usable) return "silent_or_reconnecting";
  if (link.limit != SendLimit::kNetwork) return to_string(link.limit);
  if (link.is_receive_window_full) return "receive_window";
  return link.bytes_in_flight >= link.congestion_window ? "congestion_window"
                                                        : "pacing_or_recovery";
}

void LostTimeRecorder::charge_interval(std::size_t path_index, Duration end,
                                       std::string_view cause) {
  const emulator::DirectionStatistics uplink =
      simulation_.get_world().get_network().get_statistics(path_index).uplink;
  const double size = capacity_.compute_payload_size(path_index, uplink);
  lost_sizes_[cause] += capacity_.compute_path_capacity(path_index, end - kLostTimeInterval, end) -
                        (size - std::exchange(paths_[path_index].delivered_size, size));
}

std::map<std::string, double> LostTimeRecorder::divide_lost_time(const UploadResult& result) const {
  const emulator::Workload& workload = simulation_.get_scenario().workload;
  const auto ideal_time = emulator::compute_ideal_time(workload);
  // The packets of competing flows are counted on the same paths.
  if (result.outcome != UploadOutcome::kCompleted || !ideal_time ||
      !workload.competing_flows.empty())
    return {};
  std::map<std::string, double> shares(lost_sizes_.begin(), lost_sizes_.end());
  double& extra_size = shares["sent_twice_and_framing"] =
      -static_cast<double>(workload.upload_bytes);
  for (const PathRecord& path : paths_) extra_size += path.delivered_size;
  // Jitter moves deliveries between intervals, which can leave a minor cause negative.
  std::erase_if(shares, [](const auto& entry) { return entry.second <= 0; });
  double total_size = 0;
  for (const auto& [cause, size] : shares) total_size += size;
  for (auto& [cause, share] : shares)
    share *= to_seconds(result.elapsed_time - *ideal_time) / total_size;
  return shares;
}

}  // namespace haul::simulation
