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

// True if `servers` include a member of each majority of `voters` whose disk is not an old one.
bool has_witnesses(const std::vector<ServerId>& voters, const std::set<ServerId>& servers,
                   const std::set<ServerId>& recovered_voters);

// True if the servers that have answered under the present map, since some time, prove that no
// later map had committed early by then. A voter that has not recovered may be the one old disk.
bool is_map_confirmed(const Placement& placement, const std::set<ServerId>& servers,
                      const std::set<ServerId>& recovered_voters);

std::size_t count_common_servers(const std::vector<ServerId>& servers,
                                 const std::set<ServerId>& others);

// A server that was declared lost counts as a holder.
class MapHolders {
 public:
  MapHolders() = default;
  explicit MapHolders(std::shared_ptr<const Placement> placement);

  void add_holder(ServerId server, bool is_recovered_voter = false);

  // Of the present members, and of those before the unfinished handoffs.
  [[nodiscard]] bool has_majority() const { return has_majority_; }
  // No earlier map can have a majority again.
  [[nodiscard]] bool has_fence() const { return has_fence_; }
  // See is_map_confirmed(). Where that needs voters, this needs has_majority() too.
  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }

 private:
  void count_holders();

  std::shared_ptr<const Placement> placement_;
  std::set<ServerId> holders_;
  std::set<ServerId> recovered_voters_;
  bool is_confirmed_ = false;
  bool has_majority_ = false;
  bool has_fence_ = false;
};

}  // namespace haul::cluster
