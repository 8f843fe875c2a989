#include "server/cluster/map/map_holders.h"

namespace haul::cluster {

std::size_t count_common_servers(const std::vector<ServerId>& servers,
                                 const std::set<ServerId>& others) {
  return std::ranges::count_if(servers, [&](ServerId server) { return others.contains(server); });
}

bool has_witnesses(const std::vector<ServerId>& voters, const std::set<ServerId>& servers,
                   const std::set<ServerId>& recovered_voters) {
  const std::size_t witness_count = get_witness_count(voters.size());
  return count_common_servers(voters, recovered_voters) >= witness_count ||
         count_common_servers(voters, servers) > witness_count;
}

bool is_map_confirmed(const Placement& placement, const std::set<ServerId>& servers,
                      const std::set<ServerId>& recovered_voters) {
  return std::ranges::all_of(placement.get_confirming_sets(), [&](const auto& voters) {
    return has_witnesses(voters, servers, recovered_voters);
  });
}

MapHolders::MapHolders(std::shared_ptr<const Placement> placement)
    : placement_(std::move(placement)) {
  count_holders();
}

void MapHolders::add_holder(ServerId server, bool is_recovered_voter) {
  if (has_majority_ && has_fence_ && is_confirmed_) return;
  const bool is_new_voter = is_recovered_voter && recovered_voters_.insert(server).second;
  if (holders_.insert(server).second || is_new_voter) count_holders();
}

void MapHolders::count_holders() {
  const std::vector<Membership>& memberships = placement_->get_memberships();
  has_majority_ = has_fence_ = true;
  for (const Membership& membership : memberships) {
    const std::size_t member_count = membership.servers.size() + membership.lost_count;
    const std::size_t holder_count =
        membership.lost_count + count_common_servers(membership.servers, holders_);
    has_majority_ &= 2 * holder_count > member_count;
    if (&membership == &memberships.front()) continue;
    const std::vector<ServerId>& voters = membership.voters;
    has_fence_ &= holder_count >= get_fence_size(member_count) &&
                  (voters.size() < kMinEarlyCommitVoterCount ||
                   count_common_servers(voters, holders_) >= get_majority_size(voters.size()));
  }
  is_confirmed_ = placement_->get_confirming_sets().empty() ||
                  (has_majority_ && is_map_confirmed(*placement_, holders_, recovered_voters_));
}

}  // namespace haul::cluster
