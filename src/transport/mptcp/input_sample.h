// What the segments that an endpoint receives in one interval show about the link in front of it.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace haul::mptcp {

struct InputSample {
  std::uint64_t byte_count = 0;  // Payload, with duplicates.
  // The mean of the sending connections. It includes the loss of their own links.
  double loss_fraction = 0;
  // The median of tcp::QueueDelayEstimator's results, whenever enough new ones have accumulated.
  std::optional<Duration> queue_delay;
};

}  // namespace haul::mptcp
