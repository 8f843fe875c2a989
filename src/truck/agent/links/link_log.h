// Logs how each link is treated, and when it starts and stops working.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "truck/agent/core/link_budget.h"
#include "truck/agent/core/status.h"

namespace haul::agent {

class LinkLog {
 public:
  // `links` is the current state of all of them.
  void update(const std::vector<LinkStatus>& links, const LinkSettingsMap& settings);

 private:
  // Of each link that has been present: "active", "down", another path state, or empty.
  std::map<std::string, std::string> states_;
};

}  // namespace haul::agent
