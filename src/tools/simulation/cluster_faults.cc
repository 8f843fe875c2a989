#include "tools/simulation/cluster_faults.h"

#include <fmt/core.h>

#include <algorithm>

#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

const char* to_string(LinkState state) {
  return state == LinkState::kHolding ? "holding messages" : "dropping messages";
}

}  // namespace

ClusterFaults::ClusterFaults(SimulatedCluster& cluster, const ClusterShape& shape, TimePoint end)
    : cluster_(cluster),
      truck_count_(shape.get_process_count()),
      started_server_count_(shape.member_count),
      end_(end),
      random_(cluster.get_world().draw_seed()),
      mean_interval_(draw_log_uniform(random_, 300ms, 3s)) {
  // Each run uses a random subset of the kinds, so that rare combinations repeat within it.
  using Self = ClusterFaults;
  while (injectors_.size() < 2) {
    for (const Injector injector : {&Self::crash_server,      &Self::crash_server,
                                    &Self::cut_all_power,     &Self::restart_in_turn,
                                    &Self::pause_server,      &Self::partition_servers,
                                    &Self::partition_servers, &Self::cut_link,
                                    &Self::hide_from_trucks,  &Self::degrade_peer_network,
                                    &Self::degrade_disk,      &Self::degrade_disk,
                                    &Self::jump_clock,        &Self::wipe_disk,
                                    &Self::wipe_disk,         &Self::restore_old_disk,
                                    &Self::flip_bits,         &Self::cut_map_service,
                                    &Self::change_membership, &Self::change_membership,
                                    &Self::destroy_server,    &Self::kill_truck,
                                    &Self::stall_links,       &Self::change_membership_in_partition,
                                    &Self::fail_sectors}) {
      if (random_.draw_bool(0.4)) injectors_.push_back(injector);
    }
  }
  cluster.get_world().get_scheduler().call_after(mean_interval_, [this] { inject_next_fault(); });
}

void ClusterFaults::heal_everything() {
  log_event("every fault ends");
  is_healed_ = true;
  cluster_.get_peer_network().heal_links();
  cluster_.get_peer_network().get_conditions() = {};
  for (std::size_t index = 0; index < started_server_count_; ++index) {
    cluster_.set_reachable_by_trucks(index, true);
    cluster_.set_map_service_reachable(index, true);
    cluster_.get_server(index).set_paused(false);
    cluster_.get_server(index).get_disk().get_conditions() = {};
    restart_server(index);
  }
  // The cluster waits for a server that may hold the only copy until an operator declares it lost.
  for (const std::size_t index : destroyed_servers_) {
    cluster_.get_map_service().drain_server(get_server_name(index), true);
  }
  for (std::size_t index = 0; index < truck_count_; ++index) {
    cluster_.get_truck(index).start_process();
  }
}

void ClusterFaults::inject_next_fault() {
  if (cluster_.get_world().get_time() >= end_) return;
  if (cluster_.get_damaged_server() && !has_latent_damage_ && cluster_.is_healthy()) {
    log_event("the cluster is healthy again");
    cluster_.set_damaged_server(std::nullopt);
  }
  for (std::size_t index = 0; index < started_server_count_; ++index) {
    snapshots_[index].push_back(cluster_.get_server(index).get_disk().take_snapshot());
  }
  const Injector injector = injectors_[random_.draw_below(injectors_.size())];
  (this->*injector)(random_.draw_below(started_server_count_));
  cluster_.get_world().get_scheduler().call_after(
      from_seconds(-std::log(1 - random_.draw_fraction()) * to_seconds(mean_interval_)),
      [this] { inject_next_fault(); });
}

void ClusterFaults::log_event(const std::string& description) {
  log_ += fmt::format("{:10.6f} s  {}\n",
                      to_seconds(cluster_.get_world().get_time().time_since_epoch()), description);
}

void ClusterFaults::begin_fault(const std::string& description, std::function<void()> undo) {
  const Duration duration = draw_log_uniform(random_, 10ms, 10s);
  log_event(fmt::format("{}, for {:.6f} s", description, to_seconds(duration)));
  cluster_.get_world().get_scheduler().call_after(duration, [this, undo = std::move(undo)] {
    if (!is_healed_) undo();
  });
}

// A faulty disk may refuse a start. Only a damaged one may refuse for good, and is then replaced.
void ClusterFaults::restart_server(std::size_t index) {
  if (destroyed_servers_.contains(index)) return;
  const Expected<> started = cluster_.start_server(index);
  if (started) return;
  const std::string failure =
      fmt::format("{} cannot start: {}", get_server_name(index), started.error().message);
  if (!is_healed_) {
    begin_fault(failure, [this, index] { restart_server(index); });
  } else if (has_latent_damage_ && cluster_.get_damaged_server() == index) {
    log_event(failure + "; its disk is replaced");
    cluster_.crash_server(index, CrashKind::kWipe);
    HAUL_CHECK(cluster_.start_server(index).has_value());
  } else {
    cluster_.get_world().report_violation(failure);
  }
}

std::size_t ClusterFaults::select_damaged_server(std::size_t candidate) {
  cluster_.set_damaged_server(cluster_.get_damaged_server().value_or(candidate));
  return *cluster_.get_damaged_server();
}

void ClusterFaults::crash_server(std::size_t index) {
  const bool loses_power = random_.draw_bool(0.5);
  cluster_.crash_server(index, loses_power ? CrashKind::kPowerLoss : CrashKind::kKill);
  begin_fault(get_server_name(index) + (loses_power ? " loses power" : " is killed"),
              [this, index] { restart_server(index); });
}

void ClusterFaults::cut_all_power(std::size_t /*index*/) {
  for (std::size_t index = 0; index < started_server_count_; ++index) {
    cluster_.crash_server(index, CrashKind::kPowerLoss);
    begin_fault(get_server_name(index) + " loses power", [this, index] { restart_server(index); });
  }
}

void ClusterFaults::restart_in_turn(std::size_t index) {
  cluster_.crash_server(index, CrashKind::kKill);
  begin_fault(get_server_name(index) + " stops in a rolling restart", [this, index] {
    restart_server(index);
    if (index > 0) restart_in_turn(index - 1);
  });
}

void ClusterFaults::pause_server(std::size_t index) {
  cluster_.get_server(index).set_paused(true);
  begin_fault(get_server_name(index) + " is paused",
              [this, index] { cluster_.get_server(index).set_paused(false); });
}

void ClusterFaults::partition_servers(std::size_t index) {
  std::set<std::size_t> side{index};
  if (random_.draw_bool(0.4)) side.insert(random_.draw_below(started_server_count_));
  const bool cuts_outgoing = random_.draw_bool(0.75);
  const bool cuts_incoming = !cuts_outgoing || random_.draw_bool(0.67);
  const auto set_links = [=, this](LinkState state) {
    for (const std::size_t inside : side) {
      for (std::size_t outside = 0; outside < cluster_.get_server_count(); ++outside) {
        if (side.contains(outside)) continue;
        if (cuts_outgoing) cluster_.get_peer_network().set_link_state(inside, outside, state);
        if (cuts_incoming) cluster_.get_peer_network().set_link_state(outside, inside, state);
      }
    }
  };
  const LinkState state = draw_choice(random_, {LinkState::kDropping, LinkState::kHolding});
  set_links(state);
  begin_fault(
      fmt::format("partition of servers {} and {} (outgoing={} incoming={}), {}", *side.begin(),
                  *side.rbegin(), cuts_outgoing, cuts_incoming, to_string(state)),
      [set_links] { set_links(LinkState::kUp); });
}

void ClusterFaults::cut_link(std::size_t index) {
  const std::size_t other =
      (index + 1 + random_.draw_below(started_server_count_ - 1)) % started_server_count_;
  set_link_for_a_period(index, other,
                        draw_choice(random_, {LinkState::kDropping, LinkState::kHolding}));
}

void ClusterFaults::set_link_for_a_period(std::size_t from, std::size_t to, LinkState state) {
  cluster_.get_peer_network().set_link_state(from, to, state);
  begin_fault(fmt::format("the link from server {} to {} is {}", from, to, to_string(state)),
              [=, this] { cluster_.get_peer_network().set_link_state(from, to, LinkState::kUp); });
}

// As TCP connections do after a partition, each resumes at its own time.
void ClusterFaults::stall_links(std::size_t index) {
  const bool stalls_outgoing = random_.draw_bool(0.5);
  for (std::size_t other = 0; other < cluster_.get_server_count(); ++other) {
    if (other == index) continue;
    set_link_for_a_period(other, index, LinkState::kHolding);
    if (stalls_outgoing) set_link_for_a_period(index, other, LinkState::kHolding);
  }
}

void ClusterFaults::hide_from_trucks(std::size_t index) {
  cluster_.set_reachable_by_trucks(index, false);
  begin_fault("no truck reaches " + get_server_name(index),
              [this, index] { cluster_.set_reachable_by_trucks(index, true); });
}

void ClusterFaults::degrade_peer_network(std::size_t /*index*/) {
  cluster_.get_peer_network().get_conditions() = {
      .max_delay = draw_log_uniform(random_, 2ms, 200ms),
      .loss_probability = draw_log_uniform(random_, 0.005, 0.3),
      .duplicate_probability = 0.05,
      .reorder_probability = draw_log_uniform(random_, 0.005, 0.3)};
  begin_fault("messages between servers are lost, duplicated and reordered",
              [this] { cluster_.get_peer_network().get_conditions() = {}; });
}

void ClusterFaults::degrade_disk(std::size_t index) {
  storage::SimulatedDisk& disk = cluster_.get_server(index).get_disk();
  using Condition = std::pair<const char*, storage::DiskConditions>;
  const auto [description, conditions] = draw_choice<Condition>(
      random_, {{"is full", {.capacity_bytes = disk.get_used_bytes()}},
                {"fails syncs", {.sync_failure_probability = draw_uniform(random_, 0.1, 1)}},
                {"fails writes", {.write_failure_probability = draw_uniform(random_, 0.1, 1)}},
                {"syncs slowly", {.sync_latency = draw_log_uniform(random_, 20ms, 2s)}},
                {"is blocked", {.is_blocked = true}}});
  disk.get_conditions() = conditions;
  begin_fault(fmt::format("the disk of {} {}", get_server_name(index), description),
              [this, index] { cluster_.get_server(index).get_disk().get_conditions() = {}; });
}

// A server reads the wall clock when it starts.
void ClusterFaults::jump_clock(std::size_t index) {
  const Duration offset = draw_log_uniform(random_, 1s, 10'000h) * draw_choice(random_, {-1, 1});
  log_event(fmt::format("the clock of {} is off by {:.0f} s", get_server_name(index),
                        to_seconds(offset)));
  cluster_.get_server(index).set_wall_clock_offset(offset);
  crash_server(index);
}

void ClusterFaults::wipe_disk(std::size_t index) {
  index = select_damaged_server(index);
  cluster_.crash_server(index, CrashKind::kWipe);
  begin_fault(get_server_name(index) + " is wiped and down",
              [this, index] { restart_server(index); });
}

void ClusterFaults::restore_old_disk(std::size_t index) {
  index = select_damaged_server(index);
  cluster_.crash_server(index, CrashKind::kKill);
  const auto& snapshots = snapshots_[index];
  const std::size_t snapshot_index = random_.draw_below(snapshots.size());
  cluster_.get_server(index).get_disk().restore_snapshot(*snapshots[snapshot_index]);
  begin_fault(fmt::format("{} gets its disk of {} faults ago and is down", get_server_name(index),
                          snapshots.size() - 1 - snapshot_index),
              [this, index] { restart_server(index); });
}

void ClusterFaults::flip_bits(std::size_t index) {
  index = select_damaged_server(index);
  has_latent_damage_ = true;
  const char* prefix = draw_choice(random_, {"data-", "index-"});
  const std::size_t count = 1 + random_.draw_below(5);
  for (std::size_t flip = 0; flip < count; ++flip) {
    cluster_.get_server(index).get_disk().flip_bit(prefix);
  }
  log_event(fmt::format("{} bits flip in {}* of {}", count, prefix, get_server_name(index)));
}

void ClusterFaults::fail_sectors(std::size_t index) {
  index = select_damaged_server(index);
  has_latent_damage_ = true;
  const std::size_t count = 1 + random_.draw_below(5);
  for (std::size_t sector = 0; sector < count; ++sector) {
    cluster_.get_server(index).get_disk().fail_sector("data-");
  }
  log_event(fmt::format("{} sectors of {} become unreadable", count, get_server_name(index)));
}

void ClusterFaults::cut_map_service(std::size_t index) {
  const bool affects_all = random_.draw_bool(0.5);
  const auto set_reachable = [=, this](bool is_reachable) {
    for (std::size_t other = 0; other < started_server_count_; ++other) {
      if (affects_all || other == index) cluster_.set_map_service_reachable(other, is_reachable);
    }
  };
  set_reachable(false);
  begin_fault("etcd is down for " + (affects_all ? "every server" : get_server_name(index)),
              [set_reachable] { set_reachable(true); });
}

void ClusterFaults::change_membership(std::size_t index) {
  if (started_server_count_ < cluster_.get_server_count() && random_.draw_bool(0.5) &&
      !cluster_.get_map_service().is_in_handoff()) {
    HAUL_CHECK(cluster_.add_server(started_server_count_));
    log_event(get_server_name(started_server_count_++) + " joins");
  } else if (cluster_.get_map_service().drain_server(get_server_name(index), false)) {
    log_event(get_server_name(index) + " is drained");
  }
}

void ClusterFaults::change_membership_in_partition(std::size_t index) {
  stall_links(index);
  change_membership(random_.draw_below(started_server_count_));
}

void ClusterFaults::destroy_server(std::size_t index) {
  index = cluster_.get_damaged_server().value_or(index);
  if (!cluster_.get_map_service().drain_server(get_server_name(index), random_.draw_bool(0.5))) {
    return;
  }
  cluster_.crash_server(index, CrashKind::kWipe);
  destroyed_servers_.insert(index);
  log_event(get_server_name(index) + " is destroyed and drained");
}

void ClusterFaults::kill_truck(std::size_t /*index*/) {
  const std::size_t index = random_.draw_below(truck_count_);
  cluster_.get_truck(index).kill_process();
  begin_fault(fmt::format("truck-{} is killed", index),
              [this, index] { cluster_.get_truck(index).start_process(); });
}

}  // namespace haul::simulation
