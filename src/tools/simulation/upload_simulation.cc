#include "tools/simulation/upload_simulation.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/simulation/simulated_operator.h"
#include "tools/simulation/synced_state.h"

namespace haul::simulation {
namespace {

constexpr Duration kReadBackTimeout = 600s;

bool has_forged_joins(const Scenario& scenario) {
  return std::ranges::count(scenario.faults, FaultKind::kForgedJoins, &Fault::kind) > 0;
}

// The forger's path follows the truck's.
emulator::Workload make_network_workload(const Scenario& scenario) {
  emulator::Workload workload = scenario.workload;
  if (has_forged_joins(scenario)) workload.paths.push_back({.name = "forger", .rtt = 4ms});
  return workload;
}

emulator::IpVersion get_ip_version(const Scenario& scenario, std::size_t path_index) {
  return scenario.ipv6_path_indexes.contains(path_index) ? emulator::IpVersion::kV6
                                                         : emulator::IpVersion::kV4;
}

TruckConfig make_truck_config(const Scenario& scenario) {
  TruckConfig config{.congestion_control = scenario.congestion_control};
  if (scenario.models_host_timing) {
    config.timer_resolution = mptcp::kClientTimerResolution;
    config.pauses = scenario.workload.host_pauses;
    config.throttles_turns = true;
  }
  config.client.servers = {get_listen_address(0)};
  for (std::size_t index = 0; index < scenario.workload.paths.size(); ++index) {
    config.links.push_back({scenario.workload.paths[index].name, index,
                            emulator::get_client_address(index, get_ip_version(scenario, index))});
  }
  return config;
}

}  // namespace

UploadSimulation::UploadSimulation(Scenario scenario)
    : scenario_(std::move(scenario)),
      world_(make_network_workload(scenario_)),
      monitor_(world_, scenario_),
      server_(world_, make_server_config()),
      truck_(world_, make_truck_config(scenario_),
             [this](const auto& file, const auto& event) { handle_event(file, event); }) {
  const emulator::Workload& workload = scenario_.workload;
  if (scenario_.models_host_timing) world_.add_receive_ring({workload.host_pauses, workload.seed});
  for (std::size_t index = 0; index < scenario_.file_count; ++index) {
    const std::uint64_t size = (workload.upload_bytes + index) / scenario_.file_count;
    files_.push_back(&world_.get_files().add_file(
        {truck_.get_config().name, fmt::format("file-{}", index), size, world_.draw_seed()}));
  }
  if (has_forged_joins(scenario_)) {
    forger_.emplace(world_, workload.paths.size(), get_listen_address(0));
  }
  if (!workload.competing_flows.empty()) {
    competitors_.emplace(TimePoint{}, workload, world_.get_network());
    competitor_task_.emplace(world_.get_scheduler(), *competitors_);
    competitor_task_->wake();
    world_.set_interceptor([this](Bytes packet) {
      const bool is_consumed = competitors_->handle_packet(world_.get_time(), packet);
      if (is_consumed) competitor_task_->refresh_deadline();
      return is_consumed;
    });
  }
}

SimulatedServerConfig UploadSimulation::make_server_config() {
  SimulatedServerConfig config{.has_ipv6_address = !scenario_.ipv6_path_indexes.empty()};
  config.listen.stream.receive_buffer_size = scenario_.receive_buffer_size;
  config.listen.join_policy = scenario_.join_policy;
  config.endpoint.is_always_busy = scenario_.has_busy_server;
  if (scenario_.has_busy_server) config.upload.busy_session_count = 0;
  config.handle_delivery = std::bind_front(&ProgressMonitor::handle_delivery, &monitor_);
  if (scenario_.checks_every_commit) {
    config.handle_commit = [this](const CommitReport& report) {
      check_commit(*world_.get_files().find_file(report.key), report.offset,
                   report.seal.has_value());
    };
  }
  return config;
}

UploadResult UploadSimulation::run() {
  Scheduler& scheduler = world_.get_scheduler();
  for (const Fault& fault : scenario_.faults) {
    scheduler.call_at(TimePoint(fault.begin), [this, &fault] { set_fault_active(fault, true); });
    scheduler.call_at(TimePoint(fault.end), [this, &fault] { set_fault_active(fault, false); });
  }
  start_server();
  const auto has_violation = [this] {
    if (competitors_) world_.refresh_network();
    if (world_.get_violations().empty()) monitor_.check_deadlines();
    return !world_.get_violations().empty();
  };
  const TimePoint start_time(scenario_.workload.upload_delay);
  scheduler.run_until(start_time, has_violation);
  start_uploads();
  const bool has_ended = scheduler.run_until(start_time + scenario_.workload.timeout, [&] {
    return has_violation() || truck_.get_queued_file_count() == 0;
  });
  if (!has_ended && !has_violation()) monitor_.handle_timeout();
  collect_result();
  if (world_.get_violations().empty()) read_back_files();
  result_.violations = world_.get_violations();
  if (const auto& violation = monitor_.get_gap_violation())
    result_.violations.push_back(*violation);
  return result_;
}

void UploadSimulation::start_uploads() {
  for (std::size_t index = 0; index < scenario_.workload.competing_flows.size(); ++index) {
    result_.competitor_bytes.push_back(competitors_->get_delivered_bytes(index));
  }
  for (const SeededFile* file : files_) truck_.enqueue_file(*file);
  truck_.start_process();
  monitor_.handle_start();
  sample_rtts();
}

void UploadSimulation::sample_rtts() {
  constexpr Duration kInterval = 50ms;
  const TimePoint now = world_.get_time();
  rtt_samples_.resize(scenario_.workload.paths.size());
  for (std::size_t index = 0; index < rtt_samples_.size(); ++index)
    rtt_samples_[index].push_back(world_.get_network().get_rtt(index, now.time_since_epoch()));
  world_.get_scheduler().call_at(now + kInterval, [this] { sample_rtts(); });
}

void UploadSimulation::handle_event(const SeededFile& file, const upload::UploadEvent& event) {
  monitor_.handle_event(file, event);
  if (truck_.get_queued_file_count() == 0) monitor_.handle_stop();
  if (event.kind == upload::EventKind::kFailed && !result_.failure) result_.failure = event;
  // The client's connections may close as soon as its queue is empty.
  if (event.kind == upload::EventKind::kCompleted) {
    result_.is_multipath = truck_.get_client()->get_status().is_multipath;
  }
  if (event_observer_) event_observer_(event);
}

void UploadSimulation::check_commit(const SeededFile& file, std::uint64_t offset,
                                    bool is_complete) {
  if (offset == 0 && !is_complete) return;
  std::uint64_t& verified_offset = verified_offsets_[&file];
  const SyncedPrefix synced = SyncedState(server_.get_disk())
                                  .find_prefix(world_.get_files(), file.get_key(), verified_offset);
  verified_offset = synced.size;
  if (synced.covers({offset, is_complete})) return;
  world_.report_violation(fmt::format(
      "P4: the server reported offset={} is_complete={} of {}, but has synced offset={} "
      "is_complete={}",
      offset, is_complete, file.get_key().name, synced.size, synced.is_complete));
}

void UploadSimulation::set_fault_active(const Fault& fault, bool is_active) {
  switch (fault.kind) {
    case FaultKind::kInterfaceDown:
    case FaultKind::kAddressChange:
      return set_interface_fault_active(fault, is_active);
    case FaultKind::kServerKill:
    case FaultKind::kServerPowerLoss:
      if (!is_active) return start_server();
      server_.kill_process();
      if (fault.kind == FaultKind::kServerPowerLoss) server_.get_disk().lose_power();
      return monitor_.handle_server_restart();
    case FaultKind::kServerPause:
      return server_.set_paused(is_active);
    case FaultKind::kTruckKill:
      if (is_active) {
        truck_.kill_process();
        monitor_.handle_stop();
      } else if (!truck_.get_client()) {
        truck_.start_process();
        monitor_.handle_start();
      }
      return;
    case FaultKind::kDiskBlock:
      server_.get_disk().get_conditions().is_blocked = is_active;
      return;
    case FaultKind::kForgedJoins:
      if (is_active) forger_->forge_joins_until(TimePoint(fault.end));
      return;
  }
}

void UploadSimulation::set_interface_fault_active(const Fault& fault, bool is_active) {
  TruckLink link = truck_.get_config().links[fault.path_index];
  link.is_up = !is_active;
  if (is_active && fault.kind == FaultKind::kAddressChange) {
    link.address = emulator::get_client_address(emulator::kMaxPathCount - ++address_change_count_,
                                                get_ip_version(scenario_, fault.path_index));
  }
  truck_.set_link(fault.path_index, std::move(link));
}

void UploadSimulation::start_server() {
  if (const auto started = server_.start_process(); !started) {
    world_.report_violation("P4: the server cannot restart: " + started.error().message);
  }
}

void UploadSimulation::collect_result() {
  if (truck_.get_queued_file_count() == 0) {
    result_.outcome = result_.failure ? UploadOutcome::kFailed : UploadOutcome::kCompleted;
  }
  result_.elapsed_time = world_.get_time() - TimePoint(scenario_.workload.upload_delay);
  result_.longest_delivery_gap = monitor_.get_longest_gap();
  result_.committed_bytes = monitor_.get_committed_bytes();
  for (std::size_t index = 0; index < scenario_.workload.paths.size(); ++index) {
    std::vector<Duration>& rtts = rtt_samples_[index];
    std::ranges::sort(rtts);
    result_.paths.push_back({.network = world_.get_network().get_statistics(index),
                             .median_rtt = rtts[rtts.size() / 2]});
  }
  for (std::size_t index = 0; index < result_.competitor_bytes.size(); ++index) {
    result_.competitor_bytes[index] =
        competitors_->get_delivered_bytes(index) - result_.competitor_bytes[index];
  }
  if (const upload::Client* client = truck_.get_client()) {
    const upload::ClientStatus status = client->get_status();
    for (const upload::LinkStatus& path : status.paths) {
      result_.paths.at(path.interface_id).transport = path;
    }
    result_.client_counters = status.counters;
    result_.client_transport_counters = truck_.get_endpoint()->get_counters();
  }
  if (server_.is_running()) {
    result_.server_counters = server_.get_upload_server()->get_counters();
    result_.server_transport_counters = server_.get_endpoint()->get_counters();
  }
  if (forger_) result_.forged_third_ack_count = forger_->get_third_ack_count();
}

// Whatever the truck was told must survive a power loss now, and be readable afterwards.
void UploadSimulation::read_back_files() {
  monitor_.handle_stop();
  truck_.kill_process();
  competitor_task_.reset();
  if (competitors_) world_.set_interceptor([](Bytes) { return true; });
  world_.get_scheduler().cancel_actions();
  server_.kill_process();
  server_.get_disk().lose_power();
  server_.get_disk().get_conditions() = {};
  world_.get_scheduler().run_until(world_.get_time() + 1ms, [] { return false; });
  start_server();

  SimulatedOperator reader(world_);
  std::size_t answer_count = 0;
  const auto count_answer = [&](history::Outcome outcome) {
    if (outcome != history::Outcome::kUnknown) ++answer_count;
  };
  reader.list_files(server_, {}, count_answer);
  for (const SeededFile* file : files_) {
    reader.get_file(server_, {make_filter(*file), true}, count_answer);
  }
  if (!world_.get_scheduler().run_until(world_.get_time() + kReadBackTimeout,
                                        [&] { return answer_count == files_.size() + 1; })) {
    world_.report_violation("P4: a restarted server cannot list or read its uploads");
  }
  server_.kill_process();
  world_.check_history();
}

bool meets_expectation(const UploadResult& result, const emulator::Workload& workload) {
  const bool expects_completion = workload.expectation == emulator::Expectation::kComplete;
  return result.violations.empty() &&
         result.outcome ==
             (expects_completion ? UploadOutcome::kCompleted : UploadOutcome::kFailed);
}

}  // namespace haul::simulation
