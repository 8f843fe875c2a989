// Remembers which interfaces altered bytes, and demotes them for a while.
#pragma once

#include <map>
#include <vector>

#include "transport/mptcp/stream.h"

namespace haul::upload {

class RewriteTracker {
 public:
  // One of `suspects` altered bytes. Among several, one is avoided on trial; the next failure
  // withdraws that guess, so the rewriting one is found by elimination.
  void record_rewrite(TimePoint now, const std::vector<InterfaceId>& suspects);
  [[nodiscard]] bool is_avoided(TimePoint now, InterfaceId id) const;

  // Makes each avoided interface a backup, so that it still serves when no other works. Changes
  // nothing if every enabled one of `interfaces` is avoided.
  [[nodiscard]] mptcp::InterfacePolicy demote_interfaces(
      TimePoint now, mptcp::InterfacePolicy policy,
      const std::vector<NetworkInterface>& interfaces) const;

 private:
  struct Record {
    TimePoint avoid_until;
    std::uint32_t avoidance_count = 0;
    bool is_guess = false;
  };

  std::map<InterfaceId, Record> records_;
};

}  // namespace haul::upload
