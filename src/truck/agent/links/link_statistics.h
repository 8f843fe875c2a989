// Joins the clients' views of each link, for the status.
#pragma once

#include <deque>

#include "truck/agent/core/link_budget.h"
#include "truck/agent/core/status.h"
#include "upload/client/client.h"

namespace haul::agent {

// `paths` are those of every client.
class LinkStatistics {
 public:
  // Call it once a second. The loss rate covers the last few samples.
  void add_sample(std::vector<upload::LinkStatus> paths);
  void add_send_error(const std::string& link, const std::string& message) {
    samples_.back().send_errors[link] = message;
  }
  [[nodiscard]] std::vector<LinkStatus> describe_links(
      const LinkBudget& budget, const std::vector<NetworkInterface>& interfaces,
      const std::vector<upload::LinkStatus>& paths) const;

 private:
  struct Sample {
    std::vector<upload::LinkStatus> paths;
    std::map<std::string, std::string> send_errors;  // By link, since the sample was taken.
  };

  std::deque<Sample> samples_{2};
};

}  // namespace haul::agent
