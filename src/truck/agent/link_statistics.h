// Joins the lanes' views of each link, for the status.
#pragma once

#include <deque>

#include "truck/agent/link_budget.h"
#include "truck/agent/status.h"
#include "upload/client/client.h"

namespace haul::agent {

// In both methods, `paths` are those of every lane.
class LinkStatistics {
 public:
  // Call it once a second. The loss rate covers the last few samples.
  void add_sample(std::vector<upload::LinkStatus> paths);
  [[nodiscard]] std::vector<LinkStatus> describe_links(
      const LinkBudget& budget, const std::vector<NetworkInterface>& interfaces,
      const std::vector<upload::LinkStatus>& paths) const;

 private:
  std::deque<std::vector<upload::LinkStatus>> samples_{1};
};

}  // namespace haul::agent
