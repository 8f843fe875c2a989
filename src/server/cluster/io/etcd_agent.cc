#include "server/cluster/io/etcd_agent.h"

#include <spdlog/spdlog.h>

#include "os/runtime/event_loop.h"
#include "server/cluster/map/map_history.h"

namespace haul::cluster_runtime {
namespace {

using cluster::ClusterMap;

constexpr Duration kRoundInterval = 1s;
// Supervision reads every server's keys. With this many turns per round in the whole cluster, the
// load on etcd is linear in the server count.
constexpr std::uint64_t kSupervisionTurnCount = 3;

// Each write stays in etcd's history until it is compacted, so small changes are not published.
bool is_similar(const cluster::DiskSpace& left, const cluster::DiskSpace& right) {
  const auto get_distance = [](std::uint64_t first, std::uint64_t second) {
    return std::max(first, second) - std::min(first, second);
  };
  const std::uint64_t tolerance = (left.stored_bytes + left.free_bytes) / 50;
  return get_distance(left.stored_bytes, right.stored_bytes) <= tolerance &&
         get_distance(left.free_bytes, right.free_bytes) <= tolerance;
}

}  // namespace

EtcdAgent::EtcdAgent(EtcdConfig config, std::string server_name, Duration replacement_timeout,
                     NodeView node, MapHandler map_handler)
    : registry_(std::move(config)),
      server_name_(std::move(server_name)),
      replacement_timeout_(replacement_timeout),
      map_handler_(std::move(map_handler)),
      node_(std::move(node)),
      thread_([this](const std::stop_token& stop_token) { run_rounds(stop_token); }) {}

void EtcdAgent::set_node_view(NodeView node) {
  const auto get_news = [](const NodeView& view) {
    return std::tie(view.cluster_id, view.report.is_alive, view.report.finished_epoch,
                    view.report.down_peers, view.report.peers_without_etcd);
  };
  const std::scoped_lock lock(mutex_);
  has_news_ |= get_news(node) != get_news(node_);
  node_ = std::move(node);
  if (has_news_) wakeup_.notify_one();
}

EtcdStatus EtcdAgent::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

bool EtcdAgent::is_lease_overdue(TimePoint now) const {
  const std::scoped_lock lock(mutex_);
  return now >= overdue_time_;
}

void EtcdAgent::run_rounds(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const NodeView node = node_;
    has_news_ = false;
    lock.unlock();
    const Expected<> result = run_round(node);
    const TimePoint now = runtime::read_clock();
    if (!result || was_paused(now) || !node.report.is_alive) replacement_timer_.reset_timeout();
    last_round_time_ = now;
    const auto cause = result ? std::nullopt : std::optional(result.error().cause);
    if (std::exchange(last_failure_cause_, cause) != cause) {
      if (result) spdlog::info("etcd is available again");
      if (!result) spdlog::warn("map changes are suspended: {}", result.error().message);
    }
    lock.lock();
    if (result && node.report.is_alive) overdue_time_ = now + 2 * kRoundInterval;
    status_.is_reachable = result.has_value();
    status_.failure = result ? "" : result.error().message;
    wakeup_.wait_for(lock, stop_token, kRoundInterval, [&] { return has_news_; });
  }
}

// etcd is new, was restored from an older snapshot, or has a map that precedes the cluster id.
Expected<bool> EtcdAgent::restore_map(const NodeView& node, const StoredMap& stored) {
  ClusterMap own = node.placement->get_map();
  own.cluster_id = node.cluster_id;
  const auto next = stored.map ? plan_write_back(*stored.map, own) : std::optional(own);
  HAUL_TRY(next);
  const std::optional<ClusterMap>& map = *next;
  if (!map) return false;
  if (!stored.map || stored.map->version < map->version) {
    spdlog::warn("writing cluster map version={} back to etcd", map->version);
    replacement_timer_.reset_timeout();
  }
  return registry_.replace_map(*map, stored.revision).map([](bool) { return true; });
}

Expected<> EtcdAgent::publish_report(cluster::ServerReport report) {
  if (published_space_ && report.space && is_similar(*published_space_, *report.space)) {
    report.space = published_space_;
  }
  published_space_ = report.space;
  return registry_.publish_report(server_name_, report, replacement_timeout_);
}

// Without the map, empty disks cannot form a cluster that calls the archive's files absent.
Expected<> EtcdAgent::check_archive_use(const NodeView& node, const StoredMap& stored) {
  if (node.archive_use != ArchiveUse::kUnknown || delivered_map_ || !stored.map ||
      !stored.map->cluster_id)
    return {};
  return registry_.require_no_archive(*stored.map->cluster_id);
}

Expected<> EtcdAgent::publish_archive_use(const NodeView& node) {
  const bool has_archive = node.archive_use == ArchiveUse::kPresent;
  if (!node.cluster_id || (!has_archive && node.archive_use != ArchiveUse::kAbsent)) return {};
  return registry_.record_archive(has_archive ? node.cluster_id : std::nullopt);
}

Expected<> EtcdAgent::run_round(const NodeView& node) {
  const Expected<StoredMap> stored = registry_.read_map();
  HAUL_TRY(stored);
  HAUL_TRY(check_archive_use(node, *stored));
  if (stored->map && stored->map != delivered_map_) {
    delivered_map_ = stored->map;
    map_handler_(*stored->map);
  }
  const bool has_other_cluster_id =
      stored->map && stored->map->cluster_id && stored->map->cluster_id != node.cluster_id;
  // Peers of another protocol version cannot reach this server. Its report keeps them from
  // replacing it.
  if (!node.report.is_alive && !node.report.refused_peers.empty() &&
      (!has_other_cluster_id || !node.cluster_id)) {
    return publish_report(node.report);
  }
  // Otherwise only a working server of this cluster, which its peers reach, writes anything.
  if (!node.report.is_alive || has_other_cluster_id) return {};
  const Expected<bool> is_restored = restore_map(node, *stored);
  HAUL_TRY(is_restored);
  HAUL_TRY(publish_report(node.report));
  if (*is_restored || !stored->map) return {};
  const std::uint64_t finished_epoch = node.report.finished_epoch;
  const bool has_just_finished =
      std::exchange(published_epoch_, finished_epoch) != finished_epoch &&
      stored->map->find_handoff_server() != nullptr;
  const bool has_turn = random_.draw_below(stored->map->servers.size()) < kSupervisionTurnCount;
  if (!has_turn && !has_just_finished) return {};
  HAUL_TRY(supervise_cluster());
  return publish_archive_use(node);
}

bool EtcdAgent::was_paused(TimePoint now) const {
  return now - last_round_time_ >= replacement_timeout_ + kRoundInterval;
}

void EtcdAgent::log_handoff(const cluster::ServerEntry& server) const {
  if (server.is_member()) return spdlog::info("adding server {} again", server.name);
  if (server.should_rejoin) {
    return spdlog::warn(
        "draining server {} until it returns, since partitions have lost two replicas",
        server.name);
  }
  spdlog::warn("replacing server {}, which has been missing for {} s", server.name,
               to_seconds(replacement_timeout_));
}

Expected<> EtcdAgent::supervise_cluster() {
  const Expected<ClusterMap> map =
      registry_.change_map([&](const ClusterMap& latest, const cluster::ServerReports& reports) {
        const TimePoint now = runtime::read_clock();
        if (was_paused(now)) replacement_timer_.reset_timeout();
        const bool may_replace = replacement_timer_.take_turn(now, latest, reports);
        std::optional<ClusterMap> next = plan_automatic_change(latest, reports, may_replace);
        if (next && next->epoch != latest.epoch) log_handoff(*next->find_handoff_server());
        std::string replacement_failure;
        for (const std::string& name : list_overdue_servers(latest, reports)) {
          if (next || !may_replace) continue;
          const Expected<ClusterMap> drain = plan_drain(latest, reports, name, false);
          if (drain || drain.error().cause != ErrorCause::kNoSpace) continue;
          replacement_failure =
              fmt::format("server {} is not replaced: {}", name, drain.error().message);
        }
        const std::scoped_lock lock(mutex_);
        status_.missing_servers = list_missing_servers(latest, reports);
        status_.replacement_failure = std::move(replacement_failure);
        return std::move(next).value_or(latest);
      });
  return map.map([](const ClusterMap&) {});
}

}  // namespace haul::cluster_runtime
