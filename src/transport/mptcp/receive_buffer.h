// Reassembles a stream by data offset, and computes the connection's receive window.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/bytes.h"
#include "base/range_set.h"
#include "base/ring_queue.h"

namespace haul::mptcp {

inline constexpr std::size_t kChunkSize = 16 * kKibibyte;

// Shared by all connections of an endpoint.
struct MemoryBudget {
  std::size_t limit = 0;
  std::size_t used = 0;
  std::size_t max_window_size = UINT32_MAX;  // From a buffer's received offset.
  std::size_t buffer_count = 0;
  std::size_t nonempty_buffer_count = 0;
  std::uint64_t progress_count = 0;  // Orders ReceiveBuffer::get_progress_number().
  bool is_exhausted = false;         // Data that a reader waits for was dropped.
  // Of kChunkSize bytes, and not counted in `used`. The last one is reused first, while it is still
  // in the cache.
  std::vector<std::unique_ptr<std::uint8_t[]>> free_chunks;

  // Buffers then allocate only the bytes that they hold, at the cost of copying them as they grow.
  [[nodiscard]] bool is_under_pressure() const { return used > limit / 8; }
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
  [[nodiscard]] std::size_t get_held_size() const { return held_size_; }
  // Lowest for the buffer that has held data for the longest time without a read.
  [[nodiscard]] std::uint64_t get_progress_number() const { return progress_number_; }

  [[nodiscard]] bool is_in_window(tcp::Range range) const { return range.end <= window_end_; }
  // The budget's second half is reserved for data that lets a reader progress.
  [[nodiscard]] bool has_memory(bool is_in_order) const;
  // True if `data` differs from bytes at the same offsets that are held out of order.
  [[nodiscard]] bool has_different_copy(std::uint64_t offset, Bytes data) const;
  // Keeps the first copy of each byte. Precondition: the range is in the window.
  void insert(std::uint64_t offset, Bytes data);

  void prefetch_tables() const;

  [[nodiscard]] Bytes peek(std::size_t offset) const;
  void consume(std::size_t size);

  // See Stream::set_receive_limit().
  void set_receive_limit(std::uint32_t size) { receive_limit_ = size; }
  // The window from the received offset. Only a limit moves its right edge left.
  std::uint64_t advertise_window();
  [[nodiscard]] bool is_window_update_due() const;

 private:
  // The positions `begin` to `end` of an aligned interval of kChunkSize stream bytes.
  struct Chunk {
    std::unique_ptr<std::uint8_t[]> bytes;
    std::uint32_t begin = 0;
    std::uint32_t end = 0;

    [[nodiscard]] std::size_t get_size() const { return end - begin; }
  };

  // From `offset` to the end of its chunk, of which only the stored bytes are valid.
  [[nodiscard]] Bytes get_chunk_bytes(std::uint64_t offset) const;
  void store(std::uint64_t offset, Bytes data);
  // Makes the chunk at `index` cover the positions `begin` to `end`.
  Chunk& extend_chunk(std::size_t index, std::uint32_t begin, std::uint32_t end);
  // Keeps the bytes that lie within the new bounds.
  void resize_chunk(Chunk& chunk, std::uint32_t begin, std::uint32_t end);
  void trim_first_chunk();
  void release_first_chunk();
  void set_empty(bool is_empty);
  [[nodiscard]] std::uint64_t get_possible_window_end() const;
  [[nodiscard]] std::uint64_t apply_receive_limit(std::uint64_t window_end) const;

  MemoryBudget& budget_;
  std::size_t capacity_;
  RingQueue<Chunk> chunks_;  // From the chunk of read_offset_; empty where unused.
  tcp::RangeSet out_of_order_;
  std::uint64_t read_offset_ = 0;
  std::uint64_t received_offset_ = 0;
  std::uint64_t window_end_;
  std::uint64_t limited_window_end_ = window_end_;  // As last advertised.
  std::uint64_t progress_number_ = 0;
  std::uint32_t held_size_ = 0;
  std::uint32_t receive_limit_ = UINT32_MAX;
  bool is_empty_ = true;
};

}  // namespace haul::mptcp
