// Spaces the repetitions of the requests to each peer. Each loss causes one, whose frames can be
// lost in turn, so without a limit heavy loss multiplies the traffic.
#pragma once

#include <functional>
#include <map>

#include "base/time.h"
#include "server/cluster/map/map.h"

namespace haul::cluster {

class ResendLimiter {
 public:
  explicit ResendLimiter(std::function<void(ServerId peer)> resend_requests)
      : resend_requests_(std::move(resend_requests)) {}

  // Repeats the requests at once, or at the end of the interval that the last repetition began.
  void handle_loss(TimePoint now, ServerId peer);
  void handle_timeout(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct Interval {
    TimePoint end;
    bool has_loss = false;
  };

  std::function<void(ServerId)> resend_requests_;
  std::map<ServerId, Interval> intervals_;
};

}  // namespace haul::cluster
