// The written bytes of a stream, in blocks that subflows share.
#pragma once

#include <cstdint>
#include <memory>

#include "base/bytes.h"
#include "base/ring_queue.h"

namespace haul::mptcp {

// A subflow keeps the blocks of its unacknowledged segments alive, so a byte is freed only after
// both the DATA_ACK and every subflow that carried it are done with it (RFC 8684 section 3.3.6).
class SendBuffer {
 public:
  [[nodiscard]] std::uint64_t get_end_offset() const { return end_offset_; }

  void append(Bytes data);
  // Up to `max_size` contiguous bytes; empty if `offset` was discarded or is not yet written.
  [[nodiscard]] SharedBytes get_slice(std::uint64_t offset, std::size_t max_size) const;
  void discard_below(std::uint64_t offset);

 private:
  struct Block {
    std::shared_ptr<std::uint8_t[]> data;
    std::uint64_t offset = 0;
    std::uint32_t size = 0;
    std::uint32_t capacity = 0;
  };

  RingQueue<Block> blocks_;
  std::uint64_t discarded_offset_ = 0;
  std::uint64_t end_offset_ = 0;
};

}  // namespace haul::mptcp
