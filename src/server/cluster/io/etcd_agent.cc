#include "server/cluster/io/etcd_agent.h"

#include <spdlog/spdlog.h>

#include "os/runtime/event_loop.h"

namespace haul::cluster_runtime {
namespace {

using cluster::ClusterMap;

constexpr Duration kRoundInterval = 1s;
// Supervision reads every server's keys. With this many turns per round in the whole cluster, the
// load on etcd is linear in the server count.
constexpr std::uint64_t kSupervisionTurnCount = 3;

}  // namespace

EtcdAgent::EtcdAgent(EtcdConfig config, std::string server_name, Duration replacement_timeout,
                     std::shared_ptr<const cluster::Placement> placement, MapHandler map_handler)
    : registry_(std::move(config)),
      server_name_(std::move(server_name)),
      replacement_timeout_(replacement_timeout),
      map_handler_(std::move(map_handler)),
      placement_(std::move(placement)),
      thread_([this](const std::stop_token& stop_token) { run_rounds(stop_token); }) {}

void EtcdAgent::set_node_state(std::shared_ptr<const cluster::Placement> placement,
                               std::uint64_t finished_epoch) {
  const std::scoped_lock lock(mutex_);
  placement_ = std::move(placement);
  if (std::exchange(finished_epoch_, finished_epoch) != finished_epoch) wakeup_.notify_one();
}

EtcdStatus EtcdAgent::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

void EtcdAgent::run_rounds(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<const cluster::Placement> placement = placement_;
    const std::uint64_t finished_epoch = finished_epoch_;
    lock.unlock();
    const Expected<> result = run_round(placement.get(), finished_epoch);
    const TimePoint now = runtime::read_clock();
    if (!result || was_paused(now)) replacement_timer_.reset_timeout();
    last_round_time_ = now;
    const std::string failure = result ? "" : result.error().message;
    if (!result && last_failure_.empty()) spdlog::warn("map changes are suspended: {}", failure);
    if (result && !last_failure_.empty()) spdlog::info("etcd is available again");
    last_failure_ = failure;
    lock.lock();
    status_.is_reachable = result.has_value();
    wakeup_.wait_for(lock, stop_token, kRoundInterval,
                     [&] { return finished_epoch_ != finished_epoch; });
  }
}

Expected<> EtcdAgent::run_round(const cluster::Placement* placement, std::uint64_t finished_epoch) {
  const Expected<StoredMap> stored = registry_.read_map();
  HAUL_TRY(stored);
  if (placement != nullptr &&
      (!stored->map || stored->map->version < placement->get_map().version)) {
    // etcd is new, or was restored from an older snapshot.
    spdlog::warn("writing cluster map version={} back to etcd", placement->get_map().version);
    replacement_timer_.reset_timeout();
    HAUL_TRY(registry_.replace_map(placement->get_map(), stored->revision));
    return registry_.publish_report(server_name_, finished_epoch, replacement_timeout_);
  }
  if (stored->map && stored->map != delivered_map_) {
    delivered_map_ = stored->map;
    map_handler_(*stored->map);
  }
  HAUL_TRY(registry_.publish_report(server_name_, finished_epoch, replacement_timeout_));
  if (!stored->map) return {};
  const bool has_just_finished =
      std::exchange(published_epoch_, finished_epoch) != finished_epoch &&
      stored->map->find_handoff_server() != nullptr;
  const bool has_turn = random_.draw_below(stored->map->servers.size()) < kSupervisionTurnCount;
  return has_turn || has_just_finished ? supervise_cluster() : Expected<>{};
}

bool EtcdAgent::was_paused(TimePoint now) const {
  return now - last_round_time_ >= replacement_timeout_ + kRoundInterval;
}

Expected<> EtcdAgent::supervise_cluster() {
  const Expected<ClusterMap> map =
      registry_.change_map([&](const ClusterMap& latest, const cluster::ServerReports& reports) {
        const TimePoint now = runtime::read_clock();
        if (was_paused(now)) replacement_timer_.reset_timeout();
        const bool may_replace = replacement_timer_.take_turn(now, latest, reports);
        std::optional<ClusterMap> next = plan_automatic_change(latest, reports, may_replace);
        if (next && next->epoch != latest.epoch) {
          spdlog::warn("replacing server {}, which has been missing for {} s",
                       next->find_handoff_server()->name, to_seconds(replacement_timeout_));
        }
        const std::scoped_lock lock(mutex_);
        status_.missing_servers = list_missing_servers(latest, reports);
        return std::move(next).value_or(latest);
      });
  return map.map([](const ClusterMap&) {});
}

}  // namespace haul::cluster_runtime
