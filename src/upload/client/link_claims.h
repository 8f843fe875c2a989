// Orders the uploads of different clients that share links.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <vector>

#include "base/network.h"
#include "upload/protocol/ranges.h"

namespace haul::upload {

class LinkClaims {
 public:
  using Interfaces = absl::InlinedVector<InterfaceId, 4>;

  // `owner` has bytes of `priority` to send, and working connections on these interfaces. Replaces
  // its earlier claim; priority 0 claims nothing.
  void set_claim(const void* owner, Priority priority, const Interfaces& interface_ids) {
    std::erase_if(claims_, [owner](const Claim& claim) { return claim.owner == owner; });
    if (priority > 0) claims_.push_back({owner, priority, interface_ids});
  }

  // The highest priority that another owner claims the interface for, or 0.
  [[nodiscard]] Priority find_priority(const void* owner, InterfaceId id) const {
    Priority priority = 0;
    for (const Claim& claim : claims_) {
      if (claim.owner != owner && std::ranges::count(claim.interface_ids, id) > 0) {
        priority = std::max(priority, claim.priority);
      }
    }
    return priority;
  }

 private:
  struct Claim {
    const void* owner = nullptr;
    Priority priority = 0;
    Interfaces interface_ids;
  };

  std::vector<Claim> claims_;
};

}  // namespace haul::upload
