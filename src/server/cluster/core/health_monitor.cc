#include "server/cluster/core/health_monitor.h"

#include <cmath>

#include "server/cluster/map/supervision.h"

namespace haul::cluster {
namespace {

constexpr Duration kDownSilence = 3s;
constexpr Duration kOutageSilence = 8s;
// Longer than the acknowledgements of a busy server take, and shorter than a truck waits for a
// commit.
constexpr Duration kOutdatedSilence = 800ms;
constexpr Duration kLoadAveragingTime = 2s;
constexpr Duration kBacklogAveragingTime = 1s;  // A backlog's end takes only seconds.
// Pings to a server that is not in the map end after this long.
constexpr Duration kUnlistedPeerSilence = 30s;
constexpr Duration kStoreStallTimeout = 20s;
// A delay counts once it has lasted for this many checks. It then fades by this fraction at each,
// since a server that has lost its trucks looks healthy whether or not it is.
constexpr std::size_t kDelaySampleCount = 4;
constexpr std::uint32_t kDelayDecayDivisor = 12;
constexpr std::uint32_t kMaxFadingDelayUs = 500'000;

std::uint32_t to_microseconds(Duration delay) {
  return static_cast<std::uint32_t>(std::min<Duration>(delay, 1min) / 1us);
}

// Below half of the voters, fleet::AccessControl refuses every upload and query. The server keeps
// its lease in etcd, which the handoff of `remove --lost` needs.
std::string describe_minority(const Placement& placement, const HealthMonitor& health) {
  const std::vector<ServerId>& voters = placement.get_voters();
  const std::size_t down_count =
      std::ranges::count_if(voters, std::bind_front(&HealthMonitor::is_down, &health));
  if (2 * down_count <= voters.size()) return {};
  return fmt::format(
      "{} of the {} voters do not answer, so this server may lack a revocation; start them, or "
      "declare them lost",
      down_count, voters.size());
}

}  // namespace

void HealthMonitor::check_health() {
  const Duration elapsed = context_.now - std::exchange(check_time_, context_.now);
  // The disk had no part in a pause of the process.
  if (elapsed > kDownSilence) commit_time_ = context_.now;
  check_store();
  if (!context_.placement || context_.config.is_single || elapsed == Duration()) return;
  context_.condition.health.is_failing = contact_time_ && !is_working();
  measure_load(elapsed);
  measure_delay();
  ping_next_server();
  probe_after_failure();
  publish_routes();
}

void HealthMonitor::check_store() {
  const std::uint64_t sequence = context_.store.get_change_sequence();
  if (std::exchange(change_sequence_, sequence) != sequence || context_.store.is_idle()) {
    commit_time_ = context_.now;
  }
  is_store_failing_ = !context_.store.get_statistics().disk_failure.empty();
}

void HealthMonitor::measure_load(Duration elapsed) {
  const double seconds = to_seconds(elapsed);
  const double weight = std::min(seconds / to_seconds(kLoadAveragingTime), 1.0);
  const SessionCounts totals = router_.get_session_seconds();
  const SessionCounts previous = std::exchange(session_seconds_, totals);
  session_counts_.busy += weight * ((totals.busy - previous.busy) / seconds - session_counts_.busy);
  session_counts_.backlogged +=
      std::min(seconds / to_seconds(kBacklogAveragingTime), 1.0) *
      ((totals.backlogged - previous.backlogged) / seconds - session_counts_.backlogged);
  const std::uint64_t byte_count = context_.counters.committed_byte_count;
  const auto new_byte_count =
      static_cast<double>(byte_count - std::exchange(committed_byte_count_, byte_count));
  entry_bytes_per_second_ += weight * (new_byte_count / seconds - entry_bytes_per_second_);
  cpu_share_ += weight * (to_seconds(std::exchange(busy_time_, {})) / seconds - cpu_share_);
  ServerHealth& health = context_.condition.health;
  health.busy_session_count = static_cast<std::uint32_t>(std::lround(session_counts_.busy));
  health.backlog_session_count =
      static_cast<std::uint32_t>(std::lround(session_counts_.backlogged));
  health.entry_bytes_per_second = static_cast<std::uint64_t>(entry_bytes_per_second_);
  health.cpu_percent = static_cast<std::uint32_t>(std::lround(100 * std::min(cpu_share_, 1.0)));
}

// A commit waits only for the faster of the other two replicas, and one slow peer must not make
// this server look slow, so a low quantile of its links stands for the server.
void HealthMonitor::measure_delay() {
  std::vector<Duration> delays;
  for (const ServerId peer : context_.links.list_peers()) {
    const PeerLink& link = *context_.links.find_link(peer);
    if (const std::optional<Duration> delay = link.get_delay(context_.now);
        delay && !is_down(peer)) {
      delays.push_back(*delay);
    }
    if (link.get_silence(context_.now) >= kUnlistedPeerSilence &&
        context_.placement->find_server(peer) == nullptr) {
      context_.links.use_link(peer).stop_pings();
    }
  }
  std::ranges::sort(delays);
  recent_delays_.resize(kDelaySampleCount);
  recent_delays_.push_back(delays.empty() ? Duration() : delays[delays.size() / 4]);
  recent_delays_.pop_front();
  const std::uint32_t lasting_us = to_microseconds(std::ranges::min(recent_delays_));
  std::uint32_t& delay_us = context_.condition.health.delay_us;
  delay_us =
      std::max(lasting_us, std::min(delay_us - delay_us / kDelayDecayDivisor, kMaxFadingDelayUs));
  context_.condition.health.peak_delay_us =
      std::max(delay_us, to_microseconds(std::ranges::max(recent_delays_)));
}

// A silent server is already being pinged.
void HealthMonitor::ping_next_server() {
  const std::vector<ServerEntry>& servers = context_.placement->get_map().servers;
  for (std::size_t count = 0; count < servers.size(); ++count) {
    ping_index_ = (ping_index_ ? *ping_index_ + 1 : context_.random.draw_u32()) % servers.size();
    const ServerId server = compute_server_id(servers[*ping_index_].name);
    if (server != context_.self && !context_.is_silent(server)) {
      return context_.links.use_link(server).send_ping(context_.now);
    }
  }
}

// Servers often fail together, and the pings of an idle cluster would find them one by one.
void HealthMonitor::probe_after_failure() {
  const std::size_t down_count = count_down_members();
  if (std::exchange(down_member_count_, down_count) >= down_count) return;
  for (const ServerEntry& server : context_.placement->get_map().servers) {
    const ServerId id = compute_server_id(server.name);
    if (id != context_.self) context_.links.use_link(id).send_ping(context_.now);
  }
}

void HealthMonitor::publish_routes() {
  if (context_.config.is_single) return;
  std::map<ServerId, KnownHealth> healths{{context_.self, {context_.condition.health}}};
  for (const ServerId peer : context_.links.list_peers()) {
    if (is_down(peer)) {
      healths[peer].is_failing = true;
    } else if (context_.shares_map(peer)) {
      const PeerLink& link = *context_.links.find_link(peer);
      healths[peer] = {link.get_condition().health,
                       link.get_silence(context_.now) >= kOutdatedSilence};
    }
  }
  router_.set_view(context_.placement, std::move(healths));
}

bool HealthMonitor::is_down(ServerId peer) const {
  const PeerLink* link = context_.links.find_link(peer);
  return link != nullptr && link->get_silence(context_.now) >= kDownSilence;
}

std::set<ServerId> HealthMonitor::list_down_peers(Duration min_silence) const {
  std::set<ServerId> peers;
  for (const ServerId peer : context_.links.list_peers()) {
    if (context_.placement && context_.placement->find_server(peer) != nullptr &&
        context_.links.find_link(peer)->get_silence(context_.now) >= min_silence) {
      peers.insert(peer);
    }
  }
  return peers;
}

std::set<ServerId> HealthMonitor::list_peers_of_outage() const {
  if (list_down_peers(kOutageSilence).size() < 2) return {};
  return list_down_peers(kDownSilence);
}

std::set<ServerId> HealthMonitor::list_peers_without_etcd() const {
  std::set<ServerId> peers;
  for (const ServerId peer : context_.links.list_peers()) {
    const PeerLink& link = *context_.links.find_link(peer);
    if (link.get_condition().works_without_etcd &&
        link.get_condition().shares_cluster(context_.condition) &&
        context_.now - link.get_condition_time() < kDownSilence) {
      peers.insert(peer);
    }
  }
  return peers;
}

std::size_t HealthMonitor::count_down_members() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(context_.links.list_peers(), [&](ServerId peer) {
        const ServerEntry* server = context_.placement->find_server(peer);
        return server != nullptr && server->is_member() && is_down(peer);
      }));
}

std::string HealthMonitor::describe_failure() const {
  if (check_time_ - commit_time_ >= kStoreStallTimeout) {
    return fmt::format("the disk has completed no commit for {} s", kStoreStallTimeout / 1s);
  }
  if (context_.config.is_single) return {};
  if (!context_.placement || !contact_time_ || context_.now - *contact_time_ >= kDownSilence) {
    return "no other server reaches this one at its peer address";
  }
  const std::size_t peer_count = context_.placement->get_map().servers.size() - 1;
  const std::size_t down_count = count_down_members();
  if (3 * down_count <= 2 * peer_count) return {};
  return fmt::format("{} of the {} other servers do not answer", down_count, peer_count);
}

void HealthMonitor::describe_health(NodeStatus& status) const {
  if (context_.placement && status.unready_cause.empty()) {
    status.unready_cause = describe_minority(*context_.placement, *this);
  }
  status.delay_us = context_.condition.health.delay_us;
  status.backlog_truck_count = context_.condition.health.backlog_session_count;
  status.unreachable_server_count = context_.placement ? count_down_members() : 0;
  if (status.unreachable_server_count < 2) return;
  const std::set<ServerId> down_peers = list_down_peers(kDownSilence);
  status.unavailable_partition_count =
      list_stopped_partitions(*context_.placement, down_peers).size();
  for (const ServerId peer : down_peers) {
    const ServerEntry& server = *context_.placement->find_server(peer);
    if (server.is_member()) status.unreachable_servers.push_back(server.name);
  }
}

}  // namespace haul::cluster
