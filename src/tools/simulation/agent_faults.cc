#include "tools/simulation/agent_faults.h"

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

// Until the agent has written its state again, on a slow disk too.
constexpr Duration kStateRecoveryTime = 3s;

void stop_agent(SimulatedAgent& agent, FaultTimeline& timeline, const std::string& description) {
  agent.kill_process();
  timeline.begin_fault(agent.get_name() + " " + description, [&agent] { agent.start_process(); });
}

void kill_agent(SimulatedAgent& agent, FaultTimeline& timeline) {
  stop_agent(agent, timeline, "is killed");
}

void cut_power(SimulatedAgent& agent, FaultTimeline& timeline) {
  agent.lose_power();
  stop_agent(agent, timeline, "loses power");
}

void mount_spool_late(SimulatedAgent& agent, FaultTimeline& timeline) {
  timeline.get_random().draw_bool(0.5) ? agent.kill_process() : agent.lose_power();
  agent.get_spool().set_mounted(false);
  agent.start_process();
  timeline.begin_fault(agent.get_name() + " starts before its spool is mounted",
                       [&agent] { agent.mount_spool(); });
}

void interrupt_removal(SimulatedAgent& agent, FaultTimeline& timeline) {
  const auto stop = timeline.get_random().draw_bool(0.5) ? kill_agent : cut_power;
  agent.kill_during_removal([&, stop] { stop(agent, timeline); });
  timeline.begin_fault(agent.get_name() + " will stop during a removal",
                       [&agent] { agent.kill_during_removal(nullptr); });
}

void restore_state_after(SimulatedAgent& agent, FaultTimeline& timeline, Duration min_duration) {
  timeline.begin_fault(
      "a backup of the state of " + agent.get_name() + " waits",
      [&, snapshot = agent.get_state_disk().take_snapshot()] {
        stop_agent(agent, timeline, "gets its old state");
        agent.get_state_disk().restore_snapshot(*snapshot);
        agent.get_checker().allow_forks();
        agent.get_spool().set_removal_denied(false);
      },
      min_duration);
}

void restore_state(SimulatedAgent& agent, FaultTimeline& timeline) {
  restore_state_after(agent, timeline, 10ms);
}

// Long enough for a later log to complete while an earlier one stays in the spool.
void restore_state_of_kept_files(SimulatedAgent& agent, FaultTimeline& timeline) {
  timeline.log_event(agent.get_name() + " cannot remove files until its state is restored");
  agent.get_spool().set_removal_denied(true);
  restore_state_after(agent, timeline, 4s);
}

void replace_file_before_power_loss(SimulatedAgent& agent, FaultTimeline& timeline) {
  for (const bool is_synced : {true, false}) {
    Buffer content(1 + timeline.get_random().draw_below(2000));
    timeline.get_random().fill_bytes(content);
    agent.get_spool().create_file("position.txt", std::move(content));
    if (is_synced) agent.get_spool().sync_everything();
  }
  interrupt_removal(agent, timeline);
}

void degrade_state_disk(SimulatedAgent& agent, FaultTimeline& timeline) {
  using Condition = std::pair<const char*, storage::DiskConditions>;
  const auto [description, conditions] = draw_choice<Condition>(
      timeline.get_random(), {{"fails writes", {.write_failure_probability = 1}},
                              {"fails syncs", {.sync_failure_probability = 0.5}},
                              {"syncs slowly", {.sync_latency = 500ms}}});
  agent.get_state_disk().get_conditions() = conditions;
  const TimePoint end =
      timeline.begin_fault(fmt::format("the state disk of {} {}", agent.get_name(), description),
                           [&agent] { agent.get_state_disk().get_conditions() = {}; });
  if (conditions.write_failure_probability + conditions.sync_failure_probability > 0) {
    agent.get_checker().allow_repeated_completions(end + kStateRecoveryTime);
  }
}

void reload_config(SimulatedAgent& agent, FaultTimeline& timeline) {
  timeline.log_event(agent.get_name() + " reloads its configuration");
  agent.reload_config();
}

void deny_removals(SimulatedAgent& agent, FaultTimeline& timeline) {
  agent.get_spool().set_removal_denied(true);
  timeline.begin_fault(agent.get_name() + " cannot remove files",
                       [&agent] { agent.get_spool().set_removal_denied(false); });
}

// Below the margin, the agent gives back the space of its captures.
void fill_spool(SimulatedAgent& agent, FaultTimeline& timeline) {
  const auto free_bytes =
      draw_choice<std::uint64_t>(timeline.get_random(), {0, kMebibyte, 600 * kMebibyte});
  agent.get_spool().set_free_bytes(free_bytes);
  timeline.begin_fault(
      fmt::format("the spool of {} has free_bytes={}", agent.get_name(), free_bytes),
      [&agent] { agent.get_spool().set_free_bytes(SimulatedSpool::kDefaultFreeBytes); });
}

void cut_modem(SimulatedAgent& agent, FaultTimeline& timeline) {
  agent.set_link_up(false);
  timeline.begin_fault("the modem of " + agent.get_name() + " is down",
                       [&agent] { agent.set_link_up(true); });
}

}  // namespace

void wipe_state(SimulatedAgent& agent, FaultTimeline& timeline) {
  stop_agent(agent, timeline, "loses its state");
  agent.get_state_disk().wipe();
  agent.get_checker().allow_repeated_completions(timeline.get_time());
}

std::vector<FaultInjector> list_agent_faults(SimulatedCluster& cluster, FaultTimeline& timeline) {
  std::vector<FaultInjector> faults;
  for (SimulatedAgent& agent : cluster.get_agents()) {
    for (const auto inject : {interrupt_removal, interrupt_removal, kill_agent, cut_power,
                              cut_power, cut_power, wipe_state, restore_state, degrade_state_disk,
                              cut_modem, reload_config, deny_removals, restore_state_of_kept_files,
                              replace_file_before_power_loss, mount_spool_late, fill_spool}) {
      faults.emplace_back([inject, &agent, &timeline] { inject(agent, timeline); });
    }
  }
  return faults;
}

void schedule_agent_faults(SimulatedCluster& cluster, FaultTimeline& timeline, TimePoint end) {
  RandomSource& random = timeline.get_random();
  std::vector<FaultInjector> faults;
  while (faults.empty()) {
    faults = list_agent_faults(cluster, timeline);
    std::erase_if(faults, [&](const FaultInjector&) { return random.draw_bool(0.5); });
  }
  const Duration max_interval = draw_log_uniform(random, 1s, 10s);
  for (TimePoint time = timeline.get_time();
       (time += draw_log_uniform(random, 30ms, max_interval)) < end;) {
    cluster.get_world().get_scheduler().call_at(time, faults[random.draw_below(faults.size())]);
  }
}

}  // namespace haul::simulation
