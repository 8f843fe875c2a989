// What the segments that an endpoint receives in one interval show about the link in front of it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace haul::mptcp {

struct InputSample {
  static constexpr Duration kShortDelay = 50ms;

  std::uint64_t byte_count = 0;            // Payload, with duplicates.
  std::uint64_t undelayed_byte_count = 0;  // Of those, with a queue delay below kShortDelay.
  // The mean of the sending connections. It includes the loss of their own links.
  double loss_fraction = 0;
  // The median of the queue delays that are from others, whenever enough new ones exist.
  std::optional<Duration> queue_delay;
};

}  // namespace haul::mptcp
