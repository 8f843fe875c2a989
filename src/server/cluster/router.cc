#include "server/cluster/router.h"

#include <cmath>

namespace haul::cluster {
namespace {

using ingest::SessionActivity;

// Per view. Each redirection costs another server a handshake. Idle sessions get only half.
constexpr std::uint32_t kMaxRedirectionCount = 200;
// Smaller differences are within the delay of an acknowledgement, or cost a truck little.
constexpr std::uint64_t kDegradedDelayUs = 100'000;
constexpr std::uint64_t kLoadedDelayUs = 30'000;
constexpr std::uint32_t kSaturatedCpuPercent = 80;
constexpr std::uint32_t kMinCpuSurplusPercent = 20;
// Fewer sessions would only take their load to the next server.
constexpr std::uint32_t kMinSessionSurplus = 3;
constexpr double kDelayedSurplus = 0.25;
// The share of a surplus that moves in one second. The load figures take seconds to follow.
constexpr double kBalancingGain = 0.25;
constexpr double kMoveDecay = 0.92;  // Per view.

std::uint32_t round_count(double count) { return static_cast<std::uint32_t>(std::lround(count)); }

bool is_saturated(const ServerHealth& server) {
  return server.cpu_percent >= kSaturatedCpuPercent || server.delay_us >= 2 * kLoadedDelayUs;
}

// The other's peak counts, since news of a rise that all servers share takes time to arrive.
bool has_longer_delay(const ServerHealth& server, const ServerHealth& other) {
  return server.delay_us > std::uint64_t{other.peak_delay_us} * 3 / 2 + kLoadedDelayUs;
}

bool has_busier_cpu(const ServerHealth& server, const ServerHealth& other) {
  return server.cpu_percent >=
         std::max(kSaturatedCpuPercent, other.cpu_percent + kMinCpuSurplusPercent);
}

// The share of the server's load by which it exceeds the other's; 0 if a move would not help.
double estimate_surplus(const ServerHealth& server, const ServerHealth& other) {
  if (!is_saturated(server) || server.busy_session_count < kMinSessionSurplus || other.is_failing ||
      has_longer_delay(other, server) || has_busier_cpu(other, server)) {
    return 0;
  }
  // Between saturated servers, only the sessions tell which has more work waiting.
  if (server.busy_session_count > other.busy_session_count * 5 / 4 + kMinSessionSurplus) {
    return 1 - static_cast<double>(other.busy_session_count) / server.busy_session_count;
  }
  if (is_saturated(other)) return 0;
  if (has_busier_cpu(server, other)) {
    return 1 - static_cast<double>(other.cpu_percent) / server.cpu_percent;
  }
  return has_longer_delay(server, other) ? kDelayedSurplus : 0;
}

}  // namespace

void Router::set_view(std::shared_ptr<const Placement> placement,
                      std::map<ServerId, KnownHealth> healths) {
  HAUL_CHECK(healths.contains(self_));
  const std::scoped_lock lock(mutex_);
  placement_ = std::move(placement);
  healths_ = std::move(healths);
  redirection_budget_ = kMaxRedirectionCount;
  departing_count_ *= kMoveDecay;
  for (auto& [server, count] : arriving_counts_) count *= kMoveDecay;
  std::erase_if(arriving_counts_, [](const auto& entry) { return entry.second < 0.1; });
}

ingest::Route Router::find_route(const std::string& truck, SessionActivity activity) {
  const std::scoped_lock lock(mutex_);
  if (!placement_) return {};
  const ServerList& replicas = placement_->get_replicas(truck).servers;
  if (activity == SessionActivity::kDelayed) return {.should_stay = is_delay_shared(replicas)};
  const bool is_busy = activity == SessionActivity::kBusy;
  busy_session_seconds_ += is_busy ? 1 : 0;
  ServerList servers = replicas;
  const auto degraded = std::ranges::stable_partition(servers, [&](ServerId server) {
    return std::ranges::none_of(replicas,
                                std::bind_front(&Router::is_degraded_beside, this, server));
  });
  const std::optional<ServerId> target =
      take_redirection({servers.begin(), degraded.begin()}, is_busy);
  std::ranges::stable_partition(servers, [&](ServerId server) { return server == target; });
  ingest::Route route{.map_version = placement_->get_map().version,
                      .should_redirect = target.has_value()};
  for (const ServerId server : servers) {
    route.addresses.push_back(placement_->find_server(server)->listen_address);
    route.aliases.push_back(placement_->find_server(server)->aliases);
  }
  return route;
}

std::optional<ServerId> Router::take_redirection(const ServerList& candidates, bool is_busy) {
  if (redirection_budget_ <= (is_busy ? 0 : kMaxRedirectionCount / 2)) return std::nullopt;
  const auto* healthier =
      std::ranges::find_if(candidates, std::bind_front(&Router::is_degraded_beside, this, self_));
  std::optional<ServerId> target;
  if (healthier != candidates.end()) {
    target = *healthier;
  } else if (is_busy) {
    target = select_less_loaded_server(candidates);
  }
  if (target) {
    --redirection_budget_;
    ++redirection_count_;
  }
  if (target && is_busy) {
    ++departing_count_;
    ++arriving_counts_[*target];
  }
  return target;
}

// Each busy session asks once a second, so the sum of the surpluses is a number of sessions.
std::optional<ServerId> Router::select_less_loaded_server(const ServerList& candidates) {
  ServerHealth own = healths_.at(self_);
  own.busy_session_count -= std::min(own.busy_session_count, round_count(departing_count_));
  std::pair<double, ServerId> best;
  for (const ServerId candidate : candidates) {
    const KnownHealth* health = find_health(candidate);
    if (health == nullptr || health->is_silent) continue;
    ServerHealth other = *health;
    // The third replica is probably sending it as many.
    if (const auto arriving = arriving_counts_.find(candidate);
        arriving != arriving_counts_.end()) {
      other.busy_session_count += round_count(2 * arriving->second);
    }
    best = std::max(best, {estimate_surplus(own, other), candidate});
  }
  load_redirection_credit_ += kBalancingGain * best.first;
  if (load_redirection_credit_ < 1) return std::nullopt;
  load_redirection_credit_ -= 1;
  return best.second;
}

bool Router::is_degraded_beside(ServerId server, ServerId other) const {
  const KnownHealth* health = find_health(server);
  const KnownHealth* other_health = find_health(other);
  return health != nullptr && other_health != nullptr && !other_health->is_failing &&
         (health->is_failing ||
          health->delay_us > 3 * std::uint64_t{other_health->peak_delay_us} + kDegradedDelayUs);
}

// Without an answering replica, the delay may be a fault that another server does not have.
bool Router::is_delay_shared(const ServerList& replicas) const {
  std::size_t answering_count = 0;
  for (const ServerId server : replicas) {
    const KnownHealth* health = find_health(server);
    if (health == nullptr || health->is_failing || health->is_silent) continue;
    if (server != self_ && !is_saturated(*health)) return false;
    ++answering_count;
  }
  return answering_count >= 2;
}

const KnownHealth* Router::find_health(ServerId server) const {
  const auto entry = healths_.find(server);
  return entry == healths_.end() ? nullptr : &entry->second;
}

std::uint64_t Router::get_redirection_count() const {
  const std::scoped_lock lock(mutex_);
  return redirection_count_;
}

std::uint64_t Router::get_busy_session_seconds() const {
  const std::scoped_lock lock(mutex_);
  return busy_session_seconds_;
}

}  // namespace haul::cluster
