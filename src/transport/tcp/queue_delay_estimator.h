// The time that a peer's segments spend in queues behind those of others, from their timestamps.
#pragma once

#include <cstdint>
#include <optional>

#include "base/time.h"

namespace haul::tcp {

// Assumes a timestamp clock of 1 kHz, as haul and Linux have.
class QueueDelayEstimator {
 public:
  // Returns how much longer than the fastest segment this one was under way. Only a segment after a
  // short pause has a result: it has waited neither behind its predecessor nor for an idle radio.
  std::optional<Duration> add_timestamp(TimePoint now, std::uint32_t timestamp);

 private:
  // Of the fastest segment: the difference between the clocks, and its arrival.
  std::uint32_t base_offset_ms_ = 0;
  std::uint32_t base_time_ms_ = 0;
  // Of the last segment.
  std::uint32_t last_timestamp_ = 0;
  std::uint32_t last_time_ms_ = 0;
  bool has_base_ = false;
};

}  // namespace haul::tcp
