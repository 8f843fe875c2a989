// Reads a range of a version in blocks, verifies it, and hands it to a connection in small pieces.
#pragma once

#include <deque>
#include <mutex>

#include "server/api/content_response.h"

namespace haul::server {

// It holds at most two blocks. A piece keeps its block alive, so the caller copies it before it
// waits for the client. Thread-safe.
class ContentStream : public std::enable_shared_from_this<ContentStream> {
 public:
  using Clock = std::chrono::steady_clock;

  ContentStream(const HttpRequest& request, catalog::CatalogEntry entry, ByteRange range,
                BlockSource source);

  // One call at a time, and only while bytes remain.
  void take_piece(BlockCallback callback);
  // See BlockSource::is_memory_scarce.
  void free_stalled_blocks(Clock::time_point now);

 private:
  // An offset, with the hashes of the bytes before it.
  struct Position {
    std::uint64_t offset = 0;
    std::optional<Sha256State> seal_hash;   // If the range is the whole version.
    std::optional<Sha256State> read_state;  // See CatalogEntry.
  };
  struct Block {
    Position start;
    SharedBytes bytes;
  };
  // Only the source's callback owns it, since `waiter` may own the stream.
  struct Read {
    Position start;
    std::shared_ptr<Sha256State> read_state;
    BlockCallback waiter;
    bool is_client_slow = false;
  };

  void advance_stream(std::unique_lock<std::mutex> lock, BlockCallback callback);
  SharedBytes slice_piece();
  void start_read(const std::shared_ptr<Read>& read);
  [[nodiscard]] bool is_needed(const std::weak_ptr<Read>& read);
  void handle_block(const std::shared_ptr<Read>& read, Expected<SharedBytes> bytes);
  Expected<> check_seal(const Position& end) const;

  const HttpRequest request_;  // Only for is_abandoned().
  catalog::CatalogEntry entry_;
  const std::uint64_t end_offset_;
  const BlockSource source_;

  std::mutex mutex_;
  std::deque<Block> blocks_;
  std::size_t taken_size_ = 0;    // Of the first block.
  Clock::time_point front_time_;  // When that block became the first.
  Clock::time_point take_time_;   // Of the last piece.
  // The client is slow until it has taken this many further blocks in time.
  std::size_t probation_block_count_ = 0;
  Position read_position_;        // After the last block.
  std::weak_ptr<Read> read_;      // A read that is not this one is obsolete.
  std::optional<Error> failure_;  // At `read_position_`.
};

}  // namespace haul::server
