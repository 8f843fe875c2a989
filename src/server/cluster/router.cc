#include "server/cluster/router.h"

namespace haul::cluster {
namespace {

// Per view. Each redirection costs another server a handshake.
constexpr std::uint32_t kMaxHealthRedirectionCount = 100;
constexpr std::uint32_t kMaxLoadRedirectionCount = 1;
// Smaller differences are within the delay of an acknowledgement, or cost a truck little.
constexpr std::uint64_t kDegradedDelayUs = 100'000;
constexpr std::uint64_t kLoadedDelayUs = 30'000;
constexpr std::uint64_t kMinWriterSurplus = 8;

// The other's peak counts, since news of a rise that all servers share takes time to arrive.
bool is_degraded_beside(const ServerHealth& server, const ServerHealth& other) {
  return !other.is_failing &&
         (server.is_failing ||
          server.delay_us > 3 * std::uint64_t{other.peak_delay_us} + kDegradedDelayUs);
}

// Load alone moves nobody: it must also show in the delay.
bool is_loaded_beside(const ServerHealth& server, const ServerHealth& other) {
  return !other.is_failing &&
         2 * server.entry_bytes_per_second > 3 * other.entry_bytes_per_second &&
         server.delay_us > std::uint64_t{other.peak_delay_us} * 3 / 2 + kLoadedDelayUs;
}

// A fault leaves its trucks on their other replicas. They return while that evens the load.
bool is_busier_than(const ServerHealth& server, const ServerHealth& preferred) {
  return !preferred.is_failing && preferred.delay_us <= server.peak_delay_us + kLoadedDelayUs &&
         server.writer_count > preferred.writer_count * 5 / 4 + kMinWriterSurplus;
}

}  // namespace

void Router::set_view(std::shared_ptr<const Placement> placement,
                      std::map<ServerId, ServerHealth> healths) {
  const std::scoped_lock lock(mutex_);
  placement_ = std::move(placement);
  healths_ = std::move(healths);
  health_redirection_budget_ = kMaxHealthRedirectionCount;
  load_redirection_budget_ = kMaxLoadRedirectionCount;
}

ingest::Route Router::find_route(const std::string& truck) {
  const std::scoped_lock lock(mutex_);
  if (!placement_) return {};
  const ServerList& replicas = placement_->get_replicas(truck).servers;
  ServerList servers = replicas;
  const auto degraded = std::ranges::stable_partition(servers, [&](ServerId server) {
    return std::ranges::none_of(replicas, [&](ServerId other) {
      return is_degraded_beside(get_health(server), get_health(other));
    });
  });
  const std::optional<ServerId> target = take_redirection({servers.begin(), degraded.begin()});
  std::ranges::stable_partition(servers, [&](ServerId server) { return server == target; });
  ingest::Route route{.map_version = placement_->get_map().version,
                      .should_redirect = target.has_value()};
  for (const ServerId server : servers) {
    route.addresses.push_back(placement_->find_server(server)->listen_address);
    route.aliases.push_back(placement_->find_server(server)->aliases);
  }
  return route;
}

std::optional<ServerId> Router::take_redirection(const ServerList& candidates) {
  const ServerHealth own = get_health(self_);
  for (const ServerId candidate : candidates) {
    const auto other = healths_.find(candidate);
    if (other == healths_.end()) continue;
    const bool is_degraded = is_degraded_beside(own, other->second);
    std::uint32_t& budget = is_degraded ? health_redirection_budget_ : load_redirection_budget_;
    const bool is_loaded = is_loaded_beside(own, other->second) ||
                           (candidate == candidates.front() && is_busier_than(own, other->second));
    if (budget == 0 || (!is_degraded && !is_loaded)) continue;
    --budget;
    ++redirection_count_;
    return candidate;
  }
  return std::nullopt;
}

ServerHealth Router::get_health(ServerId server) const {
  const auto entry = healths_.find(server);
  return entry == healths_.end() ? ServerHealth{} : entry->second;
}

std::uint64_t Router::get_redirection_count() const {
  const std::scoped_lock lock(mutex_);
  return redirection_count_;
}

}  // namespace haul::cluster
