// The bytes of one writer that its entry server holds in memory.
//
//   start       released        end
//     | retained   | unreleased  |
//
// Unreleased bytes count against the session's budget. Retained ones are kept only for a replica
// that has not been sent them, and count against the node's.
//
// A replica that takes up the bytes at some offset needs the hash state there. The window keeps the
// states that replicas report, and starts at one of them, so it hashes only what follows the last.
#pragma once

#include <utility>
#include <vector>

#include "upload/protocol/ingest.h"

namespace haul::cluster {

class AppendWindow {
 public:
  // `retained_bytes` is the total of all windows, and must outlive this one.
  explicit AppendWindow(std::uint64_t& retained_bytes) : retained_bytes_(retained_bytes) {}
  AppendWindow(const AppendWindow&) = delete;
  AppendWindow& operator=(const AppendWindow&) = delete;
  ~AppendWindow() { retained_bytes_ -= released_offset_ - get_start(); }

  // Keeps what extends the window, and releases the rest.
  void add_append(const ingest::AppendRequest& append);
  // Releases and forgets everything. Before further appends, add the hash state at `offset`.
  void restart_at(std::uint64_t offset);
  // `state` describes this writer's bytes. It is ignored unless it is within the window.
  void add_hash_state(const Sha256State& state);
  // Adds the result too. Precondition: get_start() <= offset <= get_end().
  Sha256State compute_hash_state(std::uint64_t offset);
  // Each applies to the bytes below `offset`. Only released ones are forgotten,
  // and none after the last hash state.
  void release_chunks(std::uint64_t offset);
  void forget_chunks(std::uint64_t offset);
  // The bytes released since the previous call.
  std::uint64_t take_released_bytes() { return std::exchange(released_bytes_, 0); }

  // From `offset` to the end of its chunk. Precondition: get_start() <= offset < get_end().
  [[nodiscard]] SharedBytes get_chunk(std::uint64_t offset) const;
  [[nodiscard]] std::uint64_t get_start() const {
    return chunks_.empty() ? end_offset_ : chunks_.front().offset;
  }
  [[nodiscard]] std::uint64_t get_end() const { return end_offset_; }

 private:
  using Chunks = std::vector<ingest::AppendRequest>;

  // The first one that ends above `offset`.
  [[nodiscard]] Chunks::const_iterator find_chunk(std::uint64_t offset) const;

  std::uint64_t& retained_bytes_;
  Chunks chunks_;
  std::vector<Sha256State> hash_states_;  // Ascending; the one at offset 0 is implied.
  std::uint64_t released_offset_ = 0;
  std::uint64_t end_offset_ = 0;
  std::uint64_t released_bytes_ = 0;
};

}  // namespace haul::cluster
