// A rate-limited FIFO queue.
#pragma once

#include <optional>

#include "base/ring_queue.h"
#include "tools/emulator/rate.h"

namespace haul::emulator {

// The rate is known in advance and no packet overtakes another, so a packet's departure time is
// computed when it arrives. The queue needs no timer and stores only sizes.
class DropTailQueue {
 public:
  explicit DropTailQueue(const QueueConfig& config);

  // Returns the time at which the packet's last byte leaves, or nullopt if the packet is dropped.
  // A packet occupies the queue until that time.
  std::optional<Duration> enqueue_packet(Duration now, std::size_t packet_size);
  // How long a packet that arrives at `now` waits for those before it.
  [[nodiscard]] Duration get_delay(Duration now) const {
    return std::max(last_departure_time_, now) - now;
  }

 private:
  struct QueuedPacket {
    Duration departure_time{};
    std::size_t size = 0;
  };

  Duration transmit_at_rate(Duration now, std::size_t packet_size);
  Duration transmit_on_trace(Duration now, std::size_t packet_size);

  QueueConfig config_;
  std::optional<TokenBucket> policer_;
  std::size_t max_byte_count_;
  std::size_t byte_count_ = 0;
  RingQueue<QueuedPacket> packets_;
  Duration last_departure_time_ = Duration::min();
  std::size_t started_step_count_ = 0;
  std::uint64_t trace_byte_offset_ = 0;  // The first unused byte of the trace's opportunities.
};

}  // namespace haul::emulator
