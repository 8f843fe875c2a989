#include "server/cluster/core/wall_clocks.h"

namespace haul::cluster {
namespace {

constexpr std::int64_t kMaxClockLagSeconds = 60;
constexpr Duration kMaxVoterSilence = 3s;

// A link keeps its last reading for good, also of a server that has left the cluster and stopped.
bool is_voter(const Context& context, ServerId id) {
  return !context.placement || context.placement->is_voter(id);
}

// The known clocks of the voters, in ascending order. A peer may know the clock of a server that
// this one has never reached, and `subtracts_leads` applies that knowledge.
std::vector<std::int64_t> list_voter_times(const Context& context, bool subtracts_leads,
                                           Duration max_silence = Duration::max()) {
  std::vector<std::int64_t> times;
  if (is_voter(context, context.self)) times.push_back(context.store.get_unix_seconds());
  for (const ServerId peer : context.links.list_peers()) {
    if (!is_voter(context, peer)) continue;
    const PeerLink& link = *context.links.find_link(peer);
    if (link.get_silence(context.now) > max_silence) continue;
    if (const auto seconds = link.estimate_unix_seconds(context.now)) {
      const std::int64_t lead_seconds =
          subtracts_leads ? std::max<std::int64_t>(link.get_condition().clock_lead_seconds, 0) : 0;
      times.push_back(*seconds - lead_seconds);
    }
  }
  std::ranges::sort(times);
  return times;
}

// Never empty.
std::vector<std::int64_t> list_clock_times(const Context& context, bool subtracts_leads) {
  std::vector<std::int64_t> times = list_voter_times(context, subtracts_leads);
  if (times.empty()) times.push_back(context.store.get_unix_seconds());
  return times;
}

std::int64_t select_upper_median(const std::vector<std::int64_t>& times) {
  return times[times.size() / 2];
}

}  // namespace

std::int64_t estimate_clock_lead_seconds(const Context& context) {
  const std::int64_t lead_seconds =
      context.store.get_unix_seconds() -
      select_upper_median(list_clock_times(context, /*subtracts_leads=*/false));
  return lead_seconds > kMaxClockLagSeconds ? lead_seconds : 0;
}

std::int64_t estimate_save_unix_seconds(const Context& context) {
  const std::int64_t own_seconds = context.store.get_unix_seconds();
  const std::int64_t median_seconds =
      select_upper_median(list_clock_times(context, /*subtracts_leads=*/true));
  return std::abs(median_seconds - own_seconds) > kMaxClockLagSeconds ? median_seconds
                                                                      : own_seconds;
}

ClusterTime estimate_cluster_time(const Context& context) {
  const std::int64_t unix_seconds = estimate_save_unix_seconds(context);
  const auto is_close = [&](std::int64_t seconds) {
    return std::abs(seconds - unix_seconds) <= kMaxClockLagSeconds;
  };
  const std::int64_t own_seconds = context.store.get_unix_seconds();
  // The last reading of a silent server may have been corrected since, so it outvotes no clock.
  std::vector<std::int64_t> times =
      list_voter_times(context, /*subtracts_leads=*/false, kMaxVoterSilence);
  if (std::ranges::all_of(times, is_close))
    times = list_voter_times(context, /*subtracts_leads=*/false);
  const std::ptrdiff_t agreeing_count = std::ranges::count_if(times, is_close);
  return {unix_seconds, is_close(own_seconds) ? 0 : unix_seconds - own_seconds,
          context.placement && 2 * agreeing_count > std::ssize(context.placement->get_voters())};
}

}  // namespace haul::cluster
