#include "tools/simulation/cluster_faults.h"

#include <fmt/format.h>

#include <algorithm>

#include "tools/simulation/agent_faults.h"
#include "tools/simulation/archive_faults.h"
#include "tools/simulation/random_draw.h"

namespace haul::simulation {
namespace {

const char* to_string(LinkState state) {
  return state == LinkState::kHolding ? "holding messages" : "dropping messages";
}

}  // namespace

ClusterFaults::ClusterFaults(SimulatedCluster& cluster, FaultTimeline& timeline, TimePoint end)
    : cluster_(cluster),
      truck_count_(cluster.get_shape().get_process_count()),
      started_server_count_(cluster.get_shape().member_count),
      end_(end),
      timeline_(timeline),
      random_(timeline.get_random()),
      mean_interval_(draw_log_uniform(random_, 200ms, 3s) *
                     (cluster.get_shape().loses_two_replicas ? 3 : 1)),
      clock_faults_(cluster, timeline, end, [this](std::size_t index) { cut_power(index); }) {
  // Each run uses a random subset of the kinds, so that rare combinations repeat within it.
  const double kind_share = draw_choice(random_, {0.15, 0.4});
  while (injectors_.size() < 2) {
    for (const FaultInjector& injector : list_faults()) {
      if (random_.draw_bool(kind_share)) injectors_.push_back(injector);
    }
  }
  cluster.get_world().get_scheduler().call_after(mean_interval_, [this] { inject_next_fault(); });
  if (cluster.get_shape().loses_two_replicas) {
    cluster.get_world().get_scheduler().call_after(draw_log_uniform(random_, 500ms, 4s),
                                                   [this] { stop_two_replicas(); });
  }
  // The dangerous moments last milliseconds, so some faults follow such an event closely.
  cluster.get_durability_checker().set_observer(
      [this, probability = draw_choice(random_, {0.0, 0.03, 0.15})] {
        if (!random_.draw_bool(probability)) return;
        cluster_.get_world().get_scheduler().call_after(draw_log_uniform(random_, 10us, 100ms),
                                                        [this] { inject_fault(); });
      });
}

std::vector<FaultInjector> ClusterFaults::list_faults() {
  std::vector<FaultInjector> faults = list_archive_faults(cluster_, timeline_);
  std::ranges::move(list_agent_faults(cluster_, timeline_), std::back_inserter(faults));
  const auto add_faults = [&](std::initializer_list<Injector> injectors) {
    for (const Injector injector : injectors) {
      faults.emplace_back(
          [this, injector] { (this->*injector)(random_.draw_below(started_server_count_)); });
    }
  };
  using Self = ClusterFaults;
  add_faults({&Self::crash_server, &Self::crash_server, &Self::pause_server,
              &Self::hide_from_trucks, &Self::degrade_disk, &Self::degrade_disk, &Self::jump_clock,
              &Self::flip_bits, &Self::fail_sectors, &Self::kill_truck, &Self::kill_truck});
  if (cluster_.get_shape().has_archive) add_faults({&Self::rebuild_index});
  if (cluster_.is_single_server()) return faults;
  add_faults({&Self::cut_all_power, &Self::restart_in_turn, &Self::partition_servers,
              &Self::partition_servers, &Self::cut_link, &Self::degrade_peer_network,
              &Self::wipe_disk, &Self::wipe_disk, &Self::restore_old_disk, &Self::cut_map_service,
              &Self::restore_map_service, &Self::change_membership, &Self::change_membership,
              &Self::destroy_server, &Self::stall_links, &Self::change_membership_in_partition});
  return faults;
}

void ClusterFaults::heal_everything() {
  timeline_.log_event("every fault ends");
  is_healed_ = true;
  for (std::size_t index = 0; index < started_server_count_; ++index) {
    cluster_.get_server(index).get_disk().get_conditions() = {};
  }
  timeline_.end_faults();
  if (!may_need_declaration()) return timeline_.log_event("no server is declared lost");
  for (const std::size_t index : std::set(destroyed_servers_)) declare_server_lost(index);
}

// The drain of one destroyed server must end by itself, unless another server has restarted or
// the membership has changed again. See docs/cluster.md.
bool ClusterFaults::may_need_declaration() const {
  return destroyed_servers_.size() != 1 || surviving_process_ids_ != list_process_ids();
}

std::vector<std::uint64_t> ClusterFaults::list_process_ids() const {
  std::vector<std::uint64_t> ids;
  for (std::size_t index = 0; index < cluster_.get_server_count(); ++index) {
    const SimulatedServer& server = cluster_.get_server(index);
    if (server.is_running()) ids.push_back(server.get_process_id());
  }
  return ids;
}

// The cluster waits for a server that may hold the only copy until an operator declares it lost.
// The command may be refused, or undone by a restored etcd, so the operator repeats it.
void ClusterFaults::declare_server_lost(std::size_t index) {
  MapService& map_service = cluster_.get_map_service();
  map_service.drain_server(get_server_name(index), true);
  const cluster::ServerEntry* server = map_service.get_map().find_server(get_server_name(index));
  if (server && server->is_member()) {
    // Too few members would remain. Without a spare, the server returns with an empty disk.
    if (cluster_.get_server_count() - destroyed_servers_.size() < cluster::kReplicaCount) {
      destroyed_servers_.erase(index);
      return restart_server(index);
    }
    for (std::size_t other = 0; other < cluster_.get_server_count(); ++other) {
      if (!destroyed_servers_.contains(other)) cluster_.add_server(other, get_server_name(index));
    }
  }
  cluster_.get_world().get_scheduler().call_after(5s,
                                                  [this, index] { declare_server_lost(index); });
}

void ClusterFaults::inject_fault() {
  if (cluster_.get_world().get_time() >= end_) return;
  if (cluster_.get_damaged_server() && !has_latent_damage_ && cluster_.is_healthy()) {
    timeline_.log_event("the cluster is healthy again");
    cluster_.set_damaged_server(std::nullopt);
  }
  for (std::size_t index = 0; index < started_server_count_; ++index) {
    snapshots_[index].push_back(cluster_.get_server(index).get_disk().take_snapshot());
  }
  map_backups_.push_back(cluster_.get_map_service().get_map());
  injectors_[random_.draw_below(injectors_.size())]();
}

void ClusterFaults::inject_next_fault() {
  if (cluster_.get_world().get_time() >= end_) return;
  inject_fault();
  cluster_.get_world().get_scheduler().call_after(
      from_seconds(-std::log(1 - random_.draw_fraction()) * to_seconds(mean_interval_)),
      [this] { inject_next_fault(); });
}

// A faulty disk may refuse a start. Only a damaged one may refuse for good, and is then replaced.
void ClusterFaults::restart_server(std::size_t index) {
  if (destroyed_servers_.contains(index)) return;
  const Expected<> started = cluster_.start_server(index);
  if (started) return;
  const std::string failure =
      fmt::format("{} cannot start: {}", get_server_name(index), started.error().message);
  if (!is_healed_) {
    timeline_.begin_fault(failure, [this, index] { restart_server(index); });
  } else if (has_latent_damage_ && cluster_.get_damaged_server() == index) {
    timeline_.log_event(failure + "; its disk is replaced");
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
  timeline_.begin_fault(get_server_name(index) + (loses_power ? " loses power" : " is killed"),
                        [this, index] { restart_server(index); });
}

void ClusterFaults::cut_power(std::size_t index) {
  cluster_.crash_server(index, CrashKind::kPowerLoss);
  timeline_.begin_fault(get_server_name(index) + " loses power",
                        [this, index] { restart_server(index); });
}

void ClusterFaults::cut_all_power(std::size_t /*index*/) {
  for (std::size_t index = 0; index < started_server_count_; ++index) cut_power(index);
}

void ClusterFaults::restart_in_turn(std::size_t index) {
  cluster_.crash_server(index, CrashKind::kKill);
  timeline_.begin_fault(get_server_name(index) + " stops in a rolling restart", [this, index] {
    restart_server(index);
    if (index > 0) restart_in_turn(index - 1);
  });
}

void ClusterFaults::pause_server(std::size_t index) {
  cluster_.get_server(index).set_paused(true);
  timeline_.begin_fault(get_server_name(index) + " is paused",
                        [this, index] { cluster_.get_server(index).set_paused(false); });
}

void ClusterFaults::partition_servers(std::size_t index) {
  std::set<std::size_t> side{index};
  if (random_.draw_bool(0.4)) side.insert(random_.draw_below(started_server_count_));
  const bool cuts_outgoing = random_.draw_bool(0.75);
  const bool cuts_incoming = !cuts_outgoing || random_.draw_bool(0.67);
  const auto set_links =
      std::bind_front(&ClusterFaults::set_partition, this, side, cuts_outgoing, cuts_incoming);
  const LinkState state = draw_choice(random_, {LinkState::kDropping, LinkState::kHolding});
  set_links(state);
  timeline_.begin_fault(
      fmt::format("partition of servers {} and {} (outgoing={} incoming={}), {}", *side.begin(),
                  *side.rbegin(), cuts_outgoing, cuts_incoming, to_string(state)),
      [set_links] { set_links(LinkState::kUp); });
}

void ClusterFaults::set_partition(const std::set<std::size_t>& side, bool cuts_outgoing,
                                  bool cuts_incoming, LinkState state) {
  for (const std::size_t inside : side) {
    for (std::size_t outside = 0; outside < cluster_.get_server_count(); ++outside) {
      if (side.contains(outside)) continue;
      if (cuts_outgoing) cluster_.get_peer_network().set_link_state(inside, outside, state);
      if (cuts_incoming) cluster_.get_peer_network().set_link_state(outside, inside, state);
    }
  }
}

// For long enough that the first agent commits early. Partitioned servers still serve trucks and
// the operator under the old map.
void ClusterFaults::stop_two_replicas() {
  const ClusterShape& shape = cluster_.get_shape();
  std::vector<std::size_t> replicas =
      cluster_.list_servers_by_preference(cluster_.get_agents().front().get_name());
  replicas.erase(replicas.begin() + static_cast<std::ptrdiff_t>(random_.draw_below(3)));
  std::set<std::size_t> side{replicas[0], replicas[1]};
  if (shape.zone_count > 1) {
    const std::size_t zone = replicas[random_.draw_below(2)] % shape.zone_count;
    for (std::size_t index = zone; index < started_server_count_; index += shape.zone_count) {
      side.insert(index);
    }
  }
  const std::string names = fmt::format("servers {}", fmt::join(side, ", "));
  const Duration min_duration = kTwoReplicaFaultDuration / 2;
  if (random_.draw_bool(0.5)) {
    const LinkState state = draw_choice(random_, {LinkState::kDropping, LinkState::kHolding});
    const bool cuts_map_service = random_.draw_bool(0.7);
    const auto set_state = [=, this](LinkState new_state) {
      set_partition(side, true, true, new_state);
      for (const std::size_t index : side) {
        cluster_.set_map_service_reachable(index, new_state == LinkState::kUp || !cuts_map_service);
      }
    };
    set_state(state);
    timeline_.begin_fault(
        fmt::format("partition of {}, {}; cuts_map_service={}", names, to_string(state),
                    cuts_map_service),
        [set_state] { set_state(LinkState::kUp); }, min_duration, kTwoReplicaFaultDuration);
    return;
  }
  for (const std::size_t index : side) {
    const CrashKind kind = draw_choice(random_, {CrashKind::kKill, CrashKind::kPowerLoss});
    cluster_.crash_server(index, kind);
    timeline_.begin_fault(
        fmt::format("{} {}, of {}", get_server_name(index),
                    kind == CrashKind::kKill ? "is killed" : "loses power", names),
        [this, index] { restart_server(index); }, min_duration, kTwoReplicaFaultDuration);
  }
}

void ClusterFaults::cut_link(std::size_t index) {
  const std::size_t other =
      (index + 1 + random_.draw_below(started_server_count_ - 1)) % started_server_count_;
  set_link_for_a_period(index, other,
                        draw_choice(random_, {LinkState::kDropping, LinkState::kHolding}));
}

void ClusterFaults::set_link_for_a_period(std::size_t from, std::size_t to, LinkState state) {
  cluster_.get_peer_network().set_link_state(from, to, state);
  timeline_.begin_fault(
      fmt::format("the link from server {} to {} is {}", from, to, to_string(state)),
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
  timeline_.begin_fault("no truck reaches " + get_server_name(index),
                        [this, index] { cluster_.set_reachable_by_trucks(index, true); });
}

void ClusterFaults::degrade_peer_network(std::size_t /*index*/) {
  cluster_.get_peer_network().get_conditions() = {
      .max_delay = draw_log_uniform(random_, 2ms, 200ms),
      .loss_probability = draw_log_uniform(random_, 0.005, 0.3),
      .duplicate_probability = 0.05,
      .reorder_probability = draw_log_uniform(random_, 0.005, 0.3)};
  timeline_.begin_fault("messages between servers are lost, duplicated and reordered",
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
  timeline_.begin_fault(
      fmt::format("the disk of {} {}", get_server_name(index), description),
      [this, index] { cluster_.get_server(index).get_disk().get_conditions() = {}; });
}

void ClusterFaults::jump_clock(std::size_t index) {
  const Duration offset = draw_log_uniform(random_, 1s, 10'000h) * draw_choice(random_, {-1, 1});
  timeline_.log_event(fmt::format("the clock of {} is off by {:.0f} s", get_server_name(index),
                                  to_seconds(offset)));
  cluster_.get_server(index).set_wall_clock_offset(offset);
  crash_server(index);
}

void ClusterFaults::wipe_disk(std::size_t index) {
  index = select_damaged_server(index);
  cluster_.crash_server(index, CrashKind::kWipe);
  timeline_.begin_fault(get_server_name(index) + " is wiped and down",
                        [this, index] { restart_server(index); });
}

void ClusterFaults::restore_old_disk(std::size_t index) {
  index = select_damaged_server(index);
  cluster_.crash_server(index, CrashKind::kKill);
  const auto& snapshots = snapshots_[index];
  const std::size_t snapshot_index = random_.draw_below(snapshots.size());
  cluster_.get_server(index).get_disk().restore_snapshot(*snapshots[snapshot_index]);
  timeline_.begin_fault(fmt::format("{} gets its disk of {} faults ago and is down",
                                    get_server_name(index), snapshots.size() - 1 - snapshot_index),
                        [this, index] { restart_server(index); });
}

void ClusterFaults::flip_bits(std::size_t index) {
  index = select_damaged_server(index);
  has_latent_damage_ = true;
  const char* prefix =
      cluster_.is_single_server() ? "data-" : draw_choice(random_, {"data-", "index-"});
  const std::size_t count = 1 + random_.draw_below(5);
  for (std::size_t flip = 0; flip < count; ++flip) {
    cluster_.get_server(index).get_disk().flip_bit(prefix);
  }
  timeline_.log_event(
      fmt::format("{} bits flip in {}* of {}", count, prefix, get_server_name(index)));
}

void ClusterFaults::fail_sectors(std::size_t index) {
  index = select_damaged_server(index);
  has_latent_damage_ = true;
  const std::size_t count = 1 + random_.draw_below(5);
  for (std::size_t sector = 0; sector < count; ++sector) {
    cluster_.get_server(index).get_disk().fail_sector("data-");
  }
  timeline_.log_event(
      fmt::format("{} sectors of {} become unreadable", count, get_server_name(index)));
}

void ClusterFaults::cut_map_service(std::size_t index) {
  const bool affects_all = random_.draw_bool(0.5);
  const auto set_reachable = [=, this](bool is_reachable) {
    for (std::size_t other = 0; other < started_server_count_; ++other) {
      if (affects_all || other == index) cluster_.set_map_service_reachable(other, is_reachable);
    }
  };
  set_reachable(false);
  timeline_.begin_fault(
      "etcd is down for " + (affects_all ? "every server" : get_server_name(index)),
      [set_reachable] { set_reachable(true); });
}

void ClusterFaults::change_membership(std::size_t index) {
  surviving_process_ids_.clear();
  if (started_server_count_ < cluster_.get_server_count() && random_.draw_bool(0.5) &&
      !cluster_.get_map_service().is_in_handoff()) {
    const bool is_added = cluster_.add_server(started_server_count_);
    timeline_.log_event(get_server_name(started_server_count_++) +
                        (is_added ? " joins" : " starts, and its addition is refused"));
  } else if (cluster_.get_map_service().drain_server(get_server_name(index), false)) {
    timeline_.log_event(get_server_name(index) + " is drained");
  }
}

void ClusterFaults::change_membership_in_partition(std::size_t index) {
  stall_links(index);
  change_membership(random_.draw_below(started_server_count_));
}

void ClusterFaults::destroy_server(std::size_t index) {
  index = cluster_.get_damaged_server().value_or(index);
  const bool was_healthy = cluster_.is_healthy();
  if (!cluster_.get_map_service().drain_server(get_server_name(index), random_.draw_bool(0.5))) {
    return;
  }
  cluster_.crash_server(index, CrashKind::kWipe);
  destroyed_servers_.insert(index);
  if (was_healthy) surviving_process_ids_ = list_process_ids();
  timeline_.log_event(get_server_name(index) + " is destroyed and drained");
}

void ClusterFaults::restore_map_service(std::size_t /*index*/) {
  const cluster::ClusterMap& backup = map_backups_[random_.draw_below(map_backups_.size())];
  timeline_.log_event(fmt::format("etcd goes back from map version {} to {}",
                                  cluster_.get_map_service().get_map().version, backup.version));
  surviving_process_ids_.clear();
  cluster_.get_map_service().restore_backup(backup);
}

void ClusterFaults::rebuild_index(std::size_t index) {
  timeline_.log_event(get_server_name(index) + " rebuilds the index at each start from now on");
  cluster_.get_server(index).get_config().exporter.rebuild_index = true;
  crash_server(index);
}

void ClusterFaults::kill_truck(std::size_t /*index*/) {
  const std::size_t index = random_.draw_below(truck_count_);
  const bool is_cancelled = random_.draw_bool(0.5);
  cluster_.get_truck(index).kill_process();
  if (is_cancelled) cluster_.cancel_uploads(index);
  timeline_.begin_fault(
      fmt::format("send process {} is {}", index, is_cancelled ? "cancelled" : "killed"),
      [this, index] { cluster_.get_truck(index).start_process(); });
}

}  // namespace haul::simulation
