// Hashes a file from front to back, and returns only bytes that agree with that hash.
#pragma once

#include <map>
#include <set>
#include <vector>

#include "base/sha256.h"
#include "truck/source/job_scope.h"
#include "truck/source/readable_file.h"

namespace haul::upload {

// At this size a block has 64 MiB.
inline constexpr std::uint64_t kMaxFileSize = std::uint64_t{4096} * kGibibyte;

// Fails with ErrorCause::kLimitExceeded above kMaxFileSize.
Expected<> check_file_size(const std::string& name, std::uint64_t size);

// Keeps the SHA-256 state before each block. A block that is read again must lead to the next
// state, so every byte that read() returns belongs to the one stream that get_end_state() names,
// however the file changes. Performs I/O only in jobs. ErrorCause::kContentMismatch means that the
// file no longer has the hashed bytes.
class HashingReader {
 public:
  // `expected_size` selects the block size. Hashing begins after `start_state`. `ready_handler`
  // runs when read() or compute_state() may have a new result.
  HashingReader(std::shared_ptr<ReadableFile> file, std::string name, BlockingExecutor executor,
                std::uint64_t expected_size, const Sha256State& start_state,
                std::function<void()> ready_handler);

  // Hashes a bounded number of further bytes, not beyond `end_offset`. `handler` receives the stat
  // from after the read. Precondition: the previous call's handler has run.
  void hash_bytes(std::uint64_t end_offset, bool caches_bytes,
                  std::function<void(const Expected<FileStat>&)> handler);

  // Some bytes from `offset`, valid until the next call; empty while they are loaded.
  // Precondition: get_start_offset() <= offset < get_hashed_size().
  Expected<Bytes> read(std::uint64_t offset);
  // The state after `offset` bytes, or nullopt while a block is loaded. `offset` may also equal
  // get_hashed_size().
  Expected<std::optional<Sha256State>> compute_state(std::uint64_t offset);
  // Loads the block of `offset` unless that byte is cached.
  void load_block(std::uint64_t offset);
  void release_before(std::uint64_t offset);

  [[nodiscard]] std::uint64_t get_start_offset() const { return start_state_.byte_count; }
  [[nodiscard]] std::uint64_t get_hashed_size() const { return end_state_.byte_count; }
  [[nodiscard]] const Sha256State& get_end_state() const { return end_state_; }
  // The state before the block of `offset`, which can be another reader's `start_state`.
  [[nodiscard]] Sha256State get_block_state(std::uint64_t offset) const;

 private:
  using ChainingValue = decltype(Sha256State::words);
  struct HashedRange;

  struct Extent {
    SharedBytes bytes;
    std::uint64_t last_use = 0;
  };

  // Returns the cached bytes from `offset`, if any.
  Bytes find_bytes(std::uint64_t offset);
  void cache_bytes(std::uint64_t offset, SharedBytes bytes);

  std::shared_ptr<ReadableFile> file_;
  std::string name_;
  std::uint64_t block_size_;
  Sha256State start_state_;
  Sha256State end_state_;
  std::vector<ChainingValue> chaining_values_;
  Buffer tail_;  // The last hashed bytes.

  std::map<std::uint64_t, Extent> extents_;  // By offset. None crosses a block boundary.
  std::set<std::uint64_t> loading_offsets_;
  std::uint64_t cached_size_ = 0;
  std::uint64_t use_count_ = 0;
  std::optional<Error> load_error_;
  bool is_reader_waiting_ = false;
  std::function<void()> ready_handler_;
  JobScope jobs_;
};

}  // namespace haul::upload
