// Restores the order of one byte stream whose ranges arrive over several connections.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>

#include "upload/protocol/ranges.h"

namespace haul::upload {

// The memory that some reassemblers share. buffered_bytes <= granted_bytes <= capacity.
struct CreditBudget {
  std::uint64_t capacity = 0;
  std::uint64_t granted_bytes = 0;
  std::uint64_t buffered_bytes = 0;
};

// Bytes at the prefix pass through without a copy and need no credit, so it cannot deadlock. Where
// buffered ranges overlap, the first to arrive counts.
class Reassembler {
 public:
  // Receives each byte once, in order. Must not call the reassembler.
  using Sink = absl::FunctionRef<void(std::uint64_t offset, SharedBytes data)>;

  static constexpr std::uint64_t kMaxCredit = 16 * kMebibyte;

  // `budget` must outlive the reassembler. Until start_delivery(), every byte needs credit.
  Reassembler(Handle handle, ReassemblerId id, CreditBudget& budget)
      : budget_(budget), window_{handle, id} {}
  Reassembler(const Reassembler&) = delete;
  Reassembler& operator=(const Reassembler&) = delete;
  ~Reassembler();

  void start_delivery(Sink sink);
  // Returns false if the range was discarded for lack of credit.
  [[nodiscard]] bool add_range(std::uint64_t offset, const SharedBytes& data, Sink sink);
  // The receiver has the bytes below `offset` from elsewhere.
  void skip_to(std::uint64_t offset, Sink sink);
  // Raises the credit toward `target_credit`, while it leaves as much of the budget free. Credit
  // that the prefix passes returns to the budget, so repeated calls converge on equal shares.
  void raise_credit(std::uint64_t target_credit);

  [[nodiscard]] bool is_delivering() const { return is_delivering_; }
  [[nodiscard]] const Window& get_window() const { return window_; }

 private:
  void advance_prefix(std::uint64_t offset);
  // Precondition: offset <= window_.prefix_size.
  void deliver_range(std::uint64_t offset, const SharedBytes& data, Sink sink);
  void deliver_fragments(Sink sink);
  void store_fragments(std::uint64_t offset, Bytes data);

  CreditBudget& budget_;
  Window window_;
  absl::btree_map<std::uint64_t, Buffer> fragments_;  // Disjoint, by offset.
  bool is_delivering_ = false;
};

}  // namespace haul::upload
