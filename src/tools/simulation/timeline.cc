#include "tools/simulation/timeline.h"

#include <fmt/core.h>

#include <algorithm>

namespace haul::simulation {
namespace {

constexpr std::size_t kMaxSampleCount = 1000;

std::string describe_link(const upload::LinkStatus& link) {
  return fmt::format("state: {}, kind: {}{}{}", to_string(link.state), to_string(link.kind),
                     link.cause.empty() ? "" : ", cause: ", link.cause);
}

bool is_notable_counter(std::string_view name) {
  return !name.starts_with("packets_") && !name.ends_with("_bytes") && name != "joins_attempted";
}

}  // namespace

TimelineRecorder::TimelineRecorder(UploadSimulation& simulation) : simulation_(simulation) {
  simulation.set_event_observer([this](const auto& event) { record_upload_event(event); });
  simulation.get_world().get_scheduler().call_at(TimePoint{}, [this] { sample_periodically(); });
}

Timeline TimelineRecorder::finish(const UploadResult& result) {
  const Scenario& scenario = simulation_.get_scenario();
  auto& events = timeline_.events;
  for (const Fault& fault : scenario.faults) {
    events.push_back({fault.begin, "scenario", describe_fault(fault, scenario.workload)});
  }
  for (const emulator::PathConfig& path : scenario.workload.paths) {
    for (const emulator::Outage& outage : path.outages) {
      events.push_back({outage.begin, path.name, "outage begins"});
      events.push_back({outage.end, path.name, "outage ends"});
    }
    for (const emulator::MiddleboxConfig& middlebox : path.middleboxes) {
      events.push_back(
          {middlebox.from, path.name, fmt::format("middlebox {} begins", middlebox.get_type())});
    }
  }
  const Duration end = scenario.workload.upload_delay + result.elapsed_time;
  std::erase_if(events, [&](const TimelineEvent& event) { return event.time > end; });
  std::ranges::stable_sort(events, {}, &TimelineEvent::time);
  return std::move(timeline_);
}

void TimelineRecorder::sample_periodically() {
  if (timeline_.samples.size() >= kMaxSampleCount) {
    std::size_t index = 0;
    std::erase_if(timeline_.samples, [&](const TimelineSample&) { return index++ % 2 == 1; });
    interval_ *= 2;
  }
  take_sample();
  simulation_.get_world().get_scheduler().call_after(interval_, [this] { sample_periodically(); });
}

void TimelineRecorder::take_sample() {
  const auto& path_configs = simulation_.get_scenario().workload.paths;
  TimelineSample sample{simulation_.get_world().get_time().time_since_epoch(),
                        simulation_.get_monitor().get_delivered_bytes(),
                        simulation_.get_monitor().get_committed_bytes(),
                        std::vector<upload::LinkStatus>(path_configs.size())};
  if (const upload::Client* client = simulation_.get_truck().get_client()) {
    for (const upload::LinkStatus& path : client->get_status().paths) {
      const std::size_t index = path.interface_id;
      sample.paths.at(index) = path;
      if (!timeline_.samples.empty() &&
          describe_link(timeline_.samples.back().paths[index]) != describe_link(path)) {
        timeline_.events.push_back({sample.time, path_configs[index].name, describe_link(path)});
      }
    }
  }
  timeline_.samples.push_back(std::move(sample));
  record_counters("truck", simulation_.get_truck().get_endpoint(), client_counters_);
  record_counters("server", simulation_.get_server().get_endpoint(), server_counters_);
}

void TimelineRecorder::record_upload_event(const upload::UploadEvent& event) {
  if (event.kind == upload::EventKind::kCommitted) return;
  timeline_.events.push_back(
      {simulation_.get_world().get_time().time_since_epoch(), "upload",
       fmt::format("{} {} at offset {}{}{}", event.description.name, to_string(event.kind),
                   event.committed_offset, event.error.message.empty() ? "" : ": ",
                   event.error.message)});
  if (simulation_.get_truck().get_queued_file_count() == 0) take_sample();
}

void TimelineRecorder::record_counters(const char* host, const mptcp::Endpoint* endpoint,
                                       mptcp::Counters& previous) {
  const mptcp::Counters current = endpoint ? endpoint->get_counters() : mptcp::Counters{};
  for (std::size_t index = 0; index < current.values.size(); ++index) {
    const std::string_view name = mptcp::kCounterNames[index];
    if (current.values[index] <= previous.values[index] || !is_notable_counter(name)) continue;
    timeline_.events.push_back(
        {timeline_.samples.back().time, host,
         fmt::format("{} +{}", name, current.values[index] - previous.values[index])});
  }
  previous = current;
}

}  // namespace haul::simulation
