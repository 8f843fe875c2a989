#include "server/cluster/core/router.h"

#include <cmath>

namespace haul::cluster {
namespace {

using ingest::SessionActivity;

// Per view. Each redirection costs another server a handshake. Idle sessions get only half.
constexpr std::uint32_t kMaxRedirectionCount = 200;
// The share of a surplus that moves in one second. The load figures take seconds to follow.
constexpr double kBalancingGain = 0.25;
constexpr double kBacklogGain = 0.5;
// A moved truck joins the end of the other queue, which must then be far shorter.
constexpr double kMinSurplusForWaitingSessions = 0.75;
// Per view, as fast as the counts follow a move.
constexpr double kMoveDecay = 0.92;
constexpr double kBacklogMoveDecay = 0.82;
// The other servers' counts are older, so a rise of this server's must last for this many views.
constexpr std::size_t kSessionSampleCount = 6;
// Its own sessions can congest a server's link, and would then congest the next one's. A server
// that had this many times the mean, and this many more, is therefore only balanced. That lasts for
// this many views, which is longer than its delay takes to fade.
constexpr double kHighLoadSessionRatio = 1.25;
constexpr double kHighLoadSessionMargin = 16;
constexpr std::uint64_t kHighLoadViewCount = 40;

std::uint32_t round_count(double count) { return static_cast<std::uint32_t>(std::lround(count)); }

bool is_backlogged(SessionActivity activity) {
  return activity == SessionActivity::kBacklogged || activity == SessionActivity::kWaiting;
}

void decay_counts(SessionCounts& counts) {
  counts.busy *= kMoveDecay;
  counts.backlogged *= kBacklogMoveDecay;
}

}  // namespace

void SessionCounts::add_session(SessionActivity activity) {
  busy += activity == SessionActivity::kIdle ? 0 : 1;
  backlogged += is_backlogged(activity) ? 1 : 0;
}

void Router::set_view(std::shared_ptr<const Placement> placement,
                      std::map<ServerId, KnownHealth> healths) {
  HAUL_CHECK(healths.contains(self_));
  const std::scoped_lock lock(mutex_);
  placement_ = std::move(placement);
  healths_ = std::move(healths);
  redirection_budget_ = kMaxRedirectionCount;
  recent_healths_.push_back(healths_.at(self_));
  if (recent_healths_.size() > kSessionSampleCount) recent_healths_.pop_front();
  decay_counts(departing_counts_);
  for (auto& [server, counts] : arriving_counts_) decay_counts(counts);
  std::erase_if(arriving_counts_, [](const auto& entry) { return entry.second.busy < 0.1; });
  update_high_load_servers();
}

void Router::update_high_load_servers() {
  ++view_number_;
  double session_count = 0;
  for (const auto& [server, health] : healths_) session_count += health.busy_session_count;
  const double mean_count = session_count / static_cast<double>(healths_.size());
  for (const auto& [server, health] : healths_) {
    if (health.busy_session_count > kHighLoadSessionRatio * mean_count + kHighLoadSessionMargin) {
      high_load_servers_[server] = view_number_ + kHighLoadViewCount;
    }
  }
  std::erase_if(high_load_servers_,
                [&](const auto& entry) { return entry.second <= view_number_; });
}

ingest::Route Router::find_route(const std::string& truck, SessionActivity activity) {
  const std::scoped_lock lock(mutex_);
  if (!placement_) return {};
  const ServerList& replicas = placement_->get_replicas(truck).servers;
  if (activity == SessionActivity::kDelayed) return {.should_stay = is_delay_shared(replicas)};
  session_seconds_.add_session(activity);
  ServerList servers = replicas;
  const auto degraded = std::ranges::stable_partition(servers, [&](ServerId server) {
    return std::ranges::none_of(replicas,
                                std::bind_front(&Router::is_degraded_beside, this, server));
  });
  const std::optional<ServerId> target =
      take_redirection({servers.begin(), degraded.begin()}, activity);
  std::ranges::stable_partition(servers, [&](ServerId server) { return server == target; });
  ingest::Route route{.map_version = placement_->get_map().version,
                      .should_redirect = target.has_value()};
  for (const ServerId server : servers) {
    route.addresses.push_back(placement_->find_server(server)->listen_address);
    route.aliases.push_back(placement_->find_server(server)->aliases);
  }
  return route;
}

std::optional<ServerId> Router::take_redirection(const ServerList& candidates,
                                                 SessionActivity activity) {
  const bool is_busy = activity != SessionActivity::kIdle;
  if (redirection_budget_ <= (is_busy ? 0 : kMaxRedirectionCount / 2)) return std::nullopt;
  const auto* healthier =
      std::ranges::find_if(candidates, std::bind_front(&Router::is_degraded_beside, this, self_));
  std::optional<ServerId> target;
  if (healthier != candidates.end()) {
    target = *healthier;
  } else if (is_busy) {
    target = select_less_loaded_server(candidates, activity);
  }
  if (target) {
    --redirection_budget_;
    ++redirection_count_;
    departing_counts_.add_session(activity);
    arriving_counts_[*target].add_session(activity);
  }
  return target;
}

// Each busy session asks once a second, so the sum of the surpluses is a number of sessions.
std::optional<ServerId> Router::select_less_loaded_server(const ServerList& candidates,
                                                          SessionActivity activity) {
  const auto count_staying_sessions = [&](std::uint32_t ServerHealth::*field,
                                          double departing_count) {
    const std::uint32_t count = std::ranges::min(recent_healths_, {}, field).*field;
    return count - std::min(count, round_count(departing_count));
  };
  ServerHealth own = healths_.at(self_);
  own.busy_session_count =
      count_staying_sessions(&ServerHealth::busy_session_count, departing_counts_.busy);
  own.backlog_session_count =
      count_staying_sessions(&ServerHealth::backlog_session_count, departing_counts_.backlogged);
  std::pair<double, ServerId> best;
  for (const ServerId candidate : candidates) {
    const KnownHealth* health = find_health(candidate);
    if (health == nullptr || health->is_silent) continue;
    ServerHealth other = *health;
    // The third replica is probably sending it as many, and so is each server with a larger
    // backlog.
    if (const auto arriving = arriving_counts_.find(candidate);
        arriving != arriving_counts_.end()) {
      other.busy_session_count += round_count(2 * arriving->second.busy);
      const auto sender_count = std::ranges::count_if(healths_, [&](const auto& entry) {
        return entry.first == self_ || estimate_backlog_surplus(entry.second, *health) > 0;
      });
      other.backlog_session_count +=
          round_count(static_cast<double>(sender_count) * arriving->second.backlogged);
    }
    const double backlog_surplus =
        is_backlogged(activity) ? estimate_backlog_surplus(own, other) : 0;
    if (activity == SessionActivity::kWaiting && backlog_surplus < kMinSurplusForWaitingSessions)
      continue;
    best = std::max({best,
                     {kBalancingGain * estimate_surplus(own, other), candidate},
                     {kBacklogGain * backlog_surplus, candidate}});
  }
  load_redirection_credit_ += best.first;
  if (load_redirection_credit_ < 1) return std::nullopt;
  load_redirection_credit_ -= 1;
  return best.second;
}

bool Router::is_degraded_beside(ServerId server, ServerId other) const {
  const KnownHealth* health = find_health(server);
  const KnownHealth* other_health = find_health(other);
  return health != nullptr && other_health != nullptr && should_evacuate(*health, *other_health) &&
         (health->is_failing || !high_load_servers_.contains(server));
}

// Without an answering replica, the delay may be a fault that another server does not have.
bool Router::is_delay_shared(const ServerList& replicas) const {
  std::size_t answering_count = 0;
  for (const ServerId server : replicas) {
    const KnownHealth* health = find_health(server);
    if (health == nullptr || health->is_failing || health->is_silent) continue;
    if (server != self_ && !health->is_saturated()) return false;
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

SessionCounts Router::get_session_seconds() const {
  const std::scoped_lock lock(mutex_);
  return session_seconds_;
}

}  // namespace haul::cluster
