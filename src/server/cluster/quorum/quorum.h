// The rule that every commit, reservation and write-back shares.
#pragma once

#include "server/cluster/core/messages.h"

namespace haul::cluster {

inline std::size_t get_quorum_size(std::size_t replica_count) { return replica_count / 2 + 1; }

// Calls `visitor(first, second)` with the ranks of each quorum. A single server is its own pair.
template <typename Visitor>
void visit_quorums(std::size_t replica_count, Visitor visitor) {
  if (replica_count == 1) visitor(std::size_t{0}, std::size_t{0});
  for (std::size_t first = 0; first < replica_count; ++first) {
    for (std::size_t second = first + 1; second < replica_count; ++second) visitor(first, second);
  }
}

// Two replies count together only if each knows the other's incarnation. Otherwise one sender may
// have lost its disk after replying, and caught up from the other before that one synced. Two
// early replies do not count, so that every set of the handoff has a replica that refuses its map.
inline bool can_commit_together(std::size_t first, const QuorumEligibility& first_eligibility,
                                std::size_t second, const QuorumEligibility& second_eligibility) {
  return first_eligibility.may_commit && second_eligibility.may_commit &&
         !(first_eligibility.is_early && second_eligibility.is_early) &&
         first_eligibility.get_incarnation(first) == second_eligibility.get_incarnation(first) &&
         first_eligibility.get_incarnation(second) == second_eligibility.get_incarnation(second);
}

}  // namespace haul::cluster
