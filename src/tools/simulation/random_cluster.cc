#include "tools/simulation/random_cluster.h"

#include <fmt/core.h>

#include "tools/simulation/agent_faults.h"
#include "tools/simulation/cluster_audit.h"
#include "tools/simulation/cluster_faults.h"
#include "tools/simulation/cluster_load.h"
#include "tools/simulation/fault_sequences.h"
#include "tools/simulation/policy_load.h"
#include "tools/simulation/random_draw.h"
#include "tools/simulation/synced_state.h"

namespace haul::simulation {
namespace {

constexpr Duration kFaultPhaseDuration = 20s;
constexpr Duration kRebuildPhaseDuration = 8s;
constexpr Duration kRetentionPhaseDuration = 30s;
// Longer than the takeovers of an intent, and than the delays of the purge that follows.
constexpr Duration kDeletionTimeout = 100s;
constexpr Duration kBackupAge = 3s;
constexpr Duration kFailoverPhaseDuration = 4s;
constexpr Duration kAbandonmentPhaseDuration = 8s;

std::vector<AgentShape> draw_agents(RandomSource& random) {
  std::vector<AgentShape> agents(1 + random.draw_below(3));
  for (AgentShape& agent : agents) {
    agent = {.is_fat = random.draw_bool(0.3),
             .settle_time = draw_log_uniform(random, 10ms, 2s),
             .log_settle_time = draw_log_uniform(random, 500ms, 10s),
             .max_job_delay = draw_log_uniform(random, 1ms, 300ms),
             .lost_notification_probability = draw_choice(random, {0.0, 0.0, 0.2})};
  }
  return agents;
}

// The files are a few hundred kB, and the faults last seconds.
catalog::ChunkLimits draw_chunk_limits(RandomSource& random) {
  const auto chunk_size = static_cast<std::uint64_t>(draw_log_uniform(random, 8e3, 2e5));
  return {.min_file_size = 4 * kKibibyte,
          .chunk_size = chunk_size,
          .chunk_interval = draw_log_uniform(random, 200ms, 4s),
          .max_staged_size = 3 * chunk_size,
          .fallback_delay = draw_log_uniform(random, 300ms, 5s),
          .copy_delay = draw_log_uniform(random, 2s, 60s)};
}

ClusterShape draw_shape(std::uint64_t seed) {
  SeededRandom random(SeededRandom(seed).draw_u64());
  const std::size_t member_count = draw_choice(random, {1U, 3U, 3U, 4U, 4U, 5U});
  const bool has_archive = random.draw_bool(0.6);
  ClusterShape shape{.seed = seed,
                     .member_count = member_count,
                     .spare_count = member_count == 1 ? 0U : 2U,
                     .truck_count = 2 + random.draw_below(4),
                     .has_second_writers = random.draw_bool(0.5),
                     .agents = draw_agents(random),
                     .shares_first_truck = random.draw_bool(0.5),
                     .truck_rate_mbit = draw_log_uniform(random, 0.5, 3.0),
                     .truck_rtt = draw_log_uniform(random, 5ms, 100ms),
                     .replacement_timeout = draw_log_uniform(random, 4s, 60s),
                     .has_archive = has_archive,
                     .evicts = has_archive && random.draw_bool(0.8),
                     .archive_features = {random.draw_bool(0.5), random.draw_bool(0.5)},
                     .partial_idle_time = draw_log_uniform(random, 1s, 20s),
                     .scrub_interval = draw_log_uniform(random, 3s, 40s),
                     .export_delay = draw_log_uniform(random, 1ms, 2min),
                     .commit_check_probability = 0.03};
  shape.has_clock_faults = random.draw_bool(0.4);
  shape.erasure_probability = draw_choice(random, {0.0, 0.05, 0.3});
  shape.archive_features.has_locks = random.draw_bool(0.5);
  shape.archive_features.reports_locks = random.draw_bool(0.5);
  if (member_count == 5) shape.loses_two_replicas = random.draw_bool(0.6);
  if (shape.loses_two_replicas && random.draw_bool(0.4)) {
    shape.member_count = draw_choice(random, {9U, 12U});
    shape.zone_count = 3;
  }
  // Its own stream, so that further draws above do not change it.
  SeededRandom catalog_random(~seed);
  if (catalog_random.draw_bool(0.7))
    shape.catalog_delay = draw_log_uniform(catalog_random, 50ms, 20s);
  SeededRandom chunk_random(SeededRandom(~seed).draw_u64());
  if (shape.evicts && chunk_random.draw_bool(0.4))
    shape.chunk_limits = draw_chunk_limits(chunk_random);
  return shape;
}

// The synced records of each version, and the spool of each truck, that the first violation names.
std::string describe_records(SimulatedCluster& cluster) {
  std::string text;
  World& world = cluster.get_world();
  if (world.get_violations().empty()) return text;
  const auto is_named = [&](const std::string& name) {
    return world.get_violations().front().find(name) != std::string::npos;
  };
  for (SimulatedAgent& agent : cluster.get_agents()) {
    if (is_named(agent.get_name())) text += agent.get_spool().get_log();
  }
  for (const upload::VersionKey& key : world.get_files().list_keys()) {
    if (!is_named(to_hex(key.upload_id))) continue;
    text += describe_key(key) + "\n" + cluster.get_durability_checker().describe_events(key);
    for (std::size_t index = 0; index < cluster.get_server_count(); ++index) {
      text += fmt::format("  {}: {}\n", get_server_name(index),
                          SyncedState(cluster.get_server(index).get_disk()).describe_record(key));
    }
  }
  return text;
}

ClusterRunResult run_shape(const ClusterShape& shape) {
  SimulatedCluster cluster(shape);
  const Duration fault_duration =
      shape.loses_two_replicas ? kTwoReplicaFaultDuration : kFaultPhaseDuration;
  const ClusterLoad load(cluster, TimePoint(fault_duration));
  FaultTimeline timeline(cluster.get_world());
  ClusterFaults faults(cluster, timeline, TimePoint(fault_duration));
  if (shape.stresses_agents) schedule_agent_faults(cluster, timeline, TimePoint(fault_duration));
  cluster.run_for(fault_duration);
  faults.heal_everything();
  std::size_t observation_count = audit_cluster(cluster);

  std::deque<ClusterLoad> later_loads;
  const auto run_audited_load = [&](Duration duration) {
    later_loads.emplace_back(cluster, cluster.get_world().get_time() + duration);
    cluster.run_for(duration);
    timeline.end_faults();
    observation_count = audit_cluster(cluster);
  };
  if (shape.evicts && timeline.get_random().draw_bool(0.3) && wait_for_export(cluster)) {
    timeline.log_event("every disk is lost");
    cluster.lose_all_disks();
    for (SimulatedAgent& agent : cluster.get_agents()) {
      if (timeline.get_random().draw_bool(0.5)) wipe_state(agent, timeline);
    }
    run_audited_load(kRebuildPhaseDuration);
  } else if (shape.evicts && timeline.get_random().draw_bool(0.5)) {
    timeline.log_event("every disk is backed up");
    SimulatedCluster::Backup backup = cluster.back_up_all_disks();
    run_audited_load(kBackupAge);
    if (timeline.get_random().draw_bool(0.5)) {
      timeline.log_event("some backups are replaced by later ones, and some are lost");
      const SimulatedCluster::Backup later_backup = cluster.back_up_all_disks();
      for (std::size_t index = 0; index < backup.size(); ++index) {
        if (timeline.get_random().draw_bool(0.5)) backup[index] = later_backup[index];
        if (timeline.get_random().draw_bool(0.15)) backup[index] = nullptr;
      }
      run_audited_load(kRebuildPhaseDuration);
    }
    if (wait_for_export(cluster)) {
      const bool uses_old_hosts = timeline.get_random().draw_bool(0.5);
      timeline.log_event(fmt::format("every disk is restored; uses_old_hosts={}", uses_old_hosts));
      cluster.restore_all_disks(backup, uses_old_hosts);
      run_audited_load(kRebuildPhaseDuration);
    }
  } else if (!cluster.is_single_server() && !cluster.get_damaged_server() &&
             timeline.get_random().draw_bool(0.5)) {
    schedule_failover_to_lagging_replica(cluster, timeline, kFailoverPhaseDuration);
    run_audited_load(kFailoverPhaseDuration);
  } else if (!cluster.is_single_server() && shape.shares_first_truck) {
    schedule_abandoned_file(cluster, timeline, kAbandonmentPhaseDuration);
    run_audited_load(kAbandonmentPhaseDuration);
  }
  if (can_restore_across_growth(cluster)) {
    restore_across_growth(cluster, timeline);
    run_audited_load(kRebuildPhaseDuration);
  }

  const history::History& history = cluster.get_world().get_history();
  return {fmt::format("{} servers, {} trucks, has_archive={} evicts={} catalog_delay_s={} "
                      "chunks={}\n{}{}{} uploads, {} "
                      "removes, {} checked erasures by age, {} gets, {} lists: {} "
                      "observations\n",
                      shape.member_count, shape.truck_count, shape.has_archive, shape.evicts,
                      to_seconds(shape.catalog_delay), cluster.get_archive().get_chunks().size(),
                      timeline.get_log(), cluster.describe_state() + describe_records(cluster),
                      history.uploads.size(), history.removes.size(),
                      cluster.get_age_checker().count_checked_erasures(), history.gets.size(),
                      history.lists.size(), observation_count),
          observation_count, cluster.get_world().get_violations()};
}

// The audit expects that nothing changes, so the deletions end first.
std::size_t audit_policy(SimulatedCluster& cluster, PolicyLoad& policy_load) {
  cluster.run_for(kDeletionTimeout);
  const std::size_t observation_count = audit_cluster(cluster);
  World& world = cluster.get_world();
  if (!world.get_violations().empty()) return observation_count;
  cluster.get_policy_checker().check_list(world.get_history().lists.back());
  policy_load.check_hold_list();
  return observation_count;
}

void require_expiry(SimulatedCluster& cluster, PolicyLoad& policy_load) {
  policy_load.release_all_holds();
  policy_load.require_rules({{{"*", 24h}}});
  // A postdated version needs twice its age.
  cluster.skip_time(49h);
  audit_policy(cluster, policy_load);
  World& world = cluster.get_world();
  if (!world.get_violations().empty()) return;
  for (const history::ListEntry& entry : world.get_history().lists.back().entries) {
    if (!entry.is_complete) continue;
    world.report_violation(fmt::format("retention has kept {} of {} with upload id {}",
                                       entry.version.name, entry.version.truck,
                                       entry.version.upload_id));
  }
}

}  // namespace

ClusterRunResult run_random_retention(std::uint64_t seed) {
  ClusterShape shape = draw_shape(seed);
  shape.agents.clear();
  shape.loses_two_replicas = false;
  shape.shares_first_truck = false;
  shape.skips_time = true;
  shape.has_clock_faults = seed % 4 != 0;
  shape.erasure_probability = 0;
  SimulatedCluster cluster(shape);
  World& world = cluster.get_world();
  FaultTimeline timeline(world);
  PolicyLoad policy_load(cluster, timeline);
  std::deque<ClusterLoad> loads;
  const auto run_load = [&](Duration duration) {
    loads.emplace_back(cluster, world.get_time() + duration);
    policy_load.start_commands(world.get_time() + duration);
    cluster.run_for(duration);
  };
  ClusterFaults faults(cluster, timeline, TimePoint(kRetentionPhaseDuration));
  run_load(kRetentionPhaseDuration);
  faults.heal_everything();
  audit_policy(cluster, policy_load);
  if (shape.evicts && world.get_violations().empty()) {
    const SimulatedCluster::Backup backup = timeline.get_random().draw_bool(0.7)
                                                ? cluster.back_up_all_disks()
                                                : SimulatedCluster::Backup();
    run_load(kRebuildPhaseDuration);
    audit_policy(cluster, policy_load);
    if (wait_for_export(cluster)) {
      const bool uses_old_hosts = !backup.empty() && timeline.get_random().draw_bool(0.5);
      timeline.log_event(fmt::format("every disk is {}; uses_old_hosts={}",
                                     backup.empty() ? "lost" : "restored", uses_old_hosts));
      cluster.restore_all_disks(backup, uses_old_hosts);
      run_load(kRebuildPhaseDuration);
      audit_policy(cluster, policy_load);
    }
  }
  if (can_restore_across_growth(cluster)) {
    restore_across_growth(cluster, timeline);
    run_load(kRebuildPhaseDuration);
    audit_policy(cluster, policy_load);
  }
  if (world.get_violations().empty()) require_expiry(cluster, policy_load);
  return {fmt::format("{} servers, has_archive={} evicts={} has_locks={}\n{}{}{} days, {} uploads, "
                      "{} holds, {} versions deleted by rules\n",
                      shape.member_count, shape.has_archive, shape.evicts,
                      shape.archive_features.has_locks, timeline.get_log(),
                      cluster.describe_state() + describe_records(cluster),
                      world.get_calendar_time().time_since_epoch() / 24h,
                      world.get_history().uploads.size(), policy_load.get_added_hold_count(),
                      cluster.get_policy_checker().count_expired_versions()),
          world.get_violations().empty() ? world.check_history() : 0, world.get_violations()};
}

ClusterRunResult run_random_cluster(std::uint64_t seed) { return run_shape(draw_shape(seed)); }

ClusterRunResult run_random_chunks(std::uint64_t seed) {
  ClusterShape shape = draw_shape(seed);
  shape.member_count = std::max(shape.member_count, cluster::kReplicaCount);
  shape.spare_count = 2;
  shape.has_archive = shape.evicts = true;
  shape.archive_features.reports_locks = true;
  SeededRandom random(seed);
  shape.chunk_limits = draw_chunk_limits(random);
  return run_shape(shape);
}

ClusterRunResult run_random_agent(std::uint64_t seed) {
  ClusterShape shape = draw_shape(seed);
  shape.truck_count = 1;
  shape.has_second_writers = false;
  shape.agents.resize(1);
  shape.agents.front().lost_notification_probability *= 2.5;
  shape.stresses_agents = true;
  return run_shape(shape);
}

}  // namespace haul::simulation
