// Which of a truck's links share one link's queue.
#pragma once

#include <map>

#include "base/network.h"
#include "transport/congestion/delay_signature.h"

namespace haul::congestion {

// Keeps the results of comparing one link's DelaySignature with the others'. Times are in seconds.
class QueueSharing {
 public:
  // `other_min_rtt` is that of the link `other`.
  void record_comparison(InterfaceId other, double other_min_rtt,
                         const std::optional<DelaySignature::Comparison>& comparison);
  void remove_link(InterfaceId other) { verdicts_.erase(other); }

  // nullopt without evidence, as behind a policer.
  [[nodiscard]] std::optional<bool> shares_queue_with(InterfaceId other) const;
  // What the links in the same queue imply for this link's base RTT; infinite without any.
  [[nodiscard]] double compute_base_rtt_limit() const;

 private:
  struct Verdict {
    bool shares_queue = false;
    double base_rtt_limit = 0;
  };

  std::map<InterfaceId, Verdict> verdicts_;
};

}  // namespace haul::congestion
