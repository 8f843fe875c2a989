// Decides how many acknowledgements a truck's event loop may handle in one turn.
#pragma once

#include <map>

#include "upload/client/client.h"

namespace haul::upload {

// At high rates a sender wakes for every ACK, and the wake-ups cost more than the work. Fewer turns
// send larger bursts, which a shallow queue drops, so on a fast link the interval is a fraction of
// the present queue delay. See journal/agent-cost.md.
class TurnInterval {
 public:
  static constexpr Duration kUpdateInterval = 250ms;

  // `paths` are those of all clients on the loop. Returns the minimum time between two turns.
  Duration update(TimePoint now, const std::vector<LinkStatus>& paths);

 private:
  std::map<InterfaceId, std::uint64_t> sent_bytes_;
  TimePoint update_time_;
};

}  // namespace haul::upload
