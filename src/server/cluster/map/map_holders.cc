#include "server/cluster/map/map_holders.h"

namespace haul::cluster {

MapHolders::MapHolders(std::shared_ptr<const Placement> placement)
    : placement_(std::move(placement)) {
  count_holders();
}

void MapHolders::add_holder(ServerId server) {
  if (!(has_majority_ && has_fence_) && holders_.insert(server).second) count_holders();
}

void MapHolders::count_holders() {
  const std::vector<Membership>& memberships = placement_->get_memberships();
  has_majority_ = has_fence_ = true;
  for (const Membership& membership : memberships) {
    const std::size_t member_count = membership.servers.size() + membership.lost_count;
    std::size_t holder_count = membership.lost_count;
    for (const ServerId server : membership.servers) holder_count += holders_.count(server);
    has_majority_ &= 2 * holder_count > member_count;
    if (&membership != &memberships.front()) {
      has_fence_ &= holder_count >= get_fence_size(member_count);
    }
  }
}

}  // namespace haul::cluster
