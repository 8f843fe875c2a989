// Reassembles a stream by data offset, and computes the connection's receive window.
#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/range_set.h"
#include "base/ring_queue.h"

namespace haul::mptcp {

inline constexpr std::size_t kChunkSize = 16 * kKibibyte;
using Chunk = std::array<std::uint8_t, kChunkSize>;

// Shared by all connections of an endpoint.
struct MemoryBudget {
  std::size_t limit = 0;
  std::size_t used = 0;
  std::size_t buffer_count = 0;
  std::size_t nonempty_buffer_count = 0;
  std::uint64_t progress_count = 0;  // Orders ReceiveBuffer::get_progress_number().
  bool is_exhausted = false;         // Data that a reader waits for was dropped.
  // Not counted in `used`. The last one is reused first, while it is still in the cache.
  std::vector<std::unique_ptr<Chunk>> free_chunks;
};

class ReceiveBuffer {
 public:
  ReceiveBuffer(std::size_t capacity, MemoryBudget& budget);
  ReceiveBuffer(const ReceiveBuffer&) = delete;
  ReceiveBuffer& operator=(const ReceiveBuffer&) = delete;
  ~ReceiveBuffer();

  [[nodiscard]] std::uint64_t get_read_offset() const { return read_offset_; }
  [[nodiscard]] std::uint64_t get_received_offset() const { return received_offset_; }
  [[nodiscard]] std::size_t get_readable_size() const { return received_offset_ - read_offset_; }
  [[nodiscard]] std::size_t get_held_size() const { return chunk_count_ * kChunkSize; }
  // Lowest for the buffer that has held data for the longest time without a read.
  [[nodiscard]] std::uint64_t get_progress_number() const { return progress_number_; }

  [[nodiscard]] bool is_in_window(tcp::Range range) const { return range.end <= window_end_; }
  // The budget's second half is reserved for data that lets a reader progress.
  [[nodiscard]] bool has_memory(bool is_in_order) const;
  // Keeps the first copy of each byte. Precondition: the range is in the window.
  void insert(std::uint64_t offset, Bytes data);

  [[nodiscard]] Bytes peek(std::size_t offset) const;
  void consume(std::size_t size);

  // The window from the received offset. Its right edge never moves left.
  std::uint64_t advertise_window();
  [[nodiscard]] bool is_window_update_due() const;

 private:
  void store(std::uint64_t offset, Bytes data);
  void release_first_chunk();
  void set_empty(bool is_empty);
  [[nodiscard]] std::uint64_t get_possible_window_end() const;

  MemoryBudget& budget_;
  std::size_t capacity_;
  RingQueue<std::unique_ptr<Chunk>> chunks_;  // From the chunk of read_offset_; null where unused.
  tcp::RangeSet out_of_order_;
  std::uint64_t read_offset_ = 0;
  std::uint64_t received_offset_ = 0;
  std::uint64_t window_end_;
  std::uint64_t progress_number_ = 0;
  std::uint32_t chunk_count_ = 0;
  bool is_empty_ = true;
};

}  // namespace haul::mptcp
