// The servers that have stored the present map, as shown after this server started. Unlike etcd,
// which may have been restored, they prove which maps can still commit. See models/handoff.m.
#pragma once

#include <memory>
#include <set>

#include "server/cluster/map/placement.h"

namespace haul::cluster {

// How many of a map's members must refuse it, so that no majority remains for it even if one of
// them gets an old disk.
inline std::size_t get_fence_size(std::size_t member_count) { return (member_count + 1) / 2 + 1; }

// A server that was declared lost counts as a holder.
class MapHolders {
 public:
  MapHolders() = default;
  explicit MapHolders(std::shared_ptr<const Placement> placement);

  void add_holder(ServerId server);

  // Of the present members, and of those before the unfinished handoffs.
  [[nodiscard]] bool has_majority() const { return has_majority_; }
  // No earlier map can have a majority again.
  [[nodiscard]] bool has_fence() const { return has_fence_; }

 private:
  void count_holders();

  std::shared_ptr<const Placement> placement_;
  std::set<ServerId> holders_;
  bool has_majority_ = false;
  bool has_fence_ = false;
};

}  // namespace haul::cluster
