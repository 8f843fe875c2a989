// The time that a peer's segments spend in queues behind those of others, from their timestamps.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/time.h"

namespace haul::tcp {

struct QueueDelay {
  Duration duration{};  // How much longer than the fastest segment this one was under way.
  // It is short, and has waited neither behind its predecessor nor for an idle radio.
  bool is_from_others = false;
};

// Assumes a timestamp clock of 1 kHz, as haul and Linux have.
class QueueDelayEstimator {
 public:
  QueueDelay add_segment(TimePoint now, std::uint32_t timestamp, std::size_t payload_size);

 private:
  // Of the fastest segment: the difference between the clocks, and its arrival.
  std::uint32_t base_offset_ms_ = 0;
  std::uint32_t base_time_ms_ = 0;
  // Of the last segment.
  std::uint32_t last_timestamp_ = 0;
  std::uint32_t last_time_ms_ = 0;
  std::uint16_t last_delay_ms_ = 0;
  bool has_base_ = false;
};

}  // namespace haul::tcp
