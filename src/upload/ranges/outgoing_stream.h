// Which ranges of one byte stream are unsent, in flight on which connections, or received.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <utility>
#include <vector>

#include "base/range_set.h"
#include "base/time.h"
#include "upload/protocol/ranges.h"

namespace haul::upload {

using tcp::Range;
// Not 0, and never used again.
using ConnectionId = std::uint64_t;

class OutgoingStream {
 public:
  struct Transmission {
    ConnectionId connection_id = 0;
    std::uint64_t end_position = 0;  // The Receipt::processed_bytes that covers it.
    TimePoint time;
  };
  struct Flight {
    std::uint64_t end = 0;
    absl::InlinedVector<Transmission, 1> transmissions;  // Not empty; one per connection at most.

    [[nodiscard]] const Transmission* find_transmission(ConnectionId id) const;
  };
  using Flights = absl::btree_map<std::uint64_t, Flight>;  // Disjoint, by offset.

  // Bytes from `size` on are not assigned.
  void set_size(std::uint64_t size) { size_ = size; }
  // Also counts the bytes that may not be assigned yet.
  void set_total_size(std::uint64_t size) { total_size_ = size; }
  [[nodiscard]] std::uint64_t get_total_size() const { return total_size_; }
  // Returns false, and changes nothing, if an earlier window named another reassembler.
  [[nodiscard]] bool set_window(const Window& window);

  // The last transmission of each connection that the prefix has passed, and that had no copy.
  std::vector<Transmission> take_deliveries() { return std::exchange(deliveries_, {}); }

  // Precondition: `range` starts find_unsent_range() or a flight, and lies within it.
  void record_transmission(Range range, const Transmission& transmission);
  void record_receipt(Range range, ConnectionId id, std::uint64_t end_position);
  // The connection will not deliver the flights that overlap `range`.
  void record_loss(Range range, ConnectionId id);

  // The lowest.
  [[nodiscard]] std::optional<Range> find_unsent_range() const;
  [[nodiscard]] std::uint64_t count_unsent_bytes() const { return count_unsent_below(size_); }
  // The unsent bytes that any connection may carry.
  [[nodiscard]] std::uint64_t count_assignable_bytes() const {
    return count_unsent_below(std::min(size_, limit_));
  }
  // The start of `range` that the receiver would keep if the connection sent it now; may be empty.
  // Beyond the credit, that needs every missing byte before it to arrive first on this connection.
  [[nodiscard]] Range fit_credit(Range range, ConnectionId id);

  [[nodiscard]] const Flights& get_flights() const { return flights_; }
  [[nodiscard]] std::uint64_t get_prefix_size() const { return prefix_size_; }

 private:
  [[nodiscard]] std::uint64_t count_unsent_below(std::uint64_t offset) const;
  [[nodiscard]] bool is_in_sequence(std::uint64_t offset, ConnectionId id) const;
  // Makes `offset` a boundary, if a flight contains it.
  void split_flight(std::uint64_t offset);

  Flights flights_;
  std::vector<Transmission> deliveries_;
  tcp::RangeSet lost_ranges_;      // Unsent again.
  std::uint64_t next_offset_ = 0;  // No byte from here on has been sent.
  std::uint64_t size_ = 0;
  std::uint64_t total_size_ = UINT64_MAX;
  std::uint64_t prefix_size_ = 0;
  std::uint64_t limit_ = kMaxSpeculativeSize;
  std::optional<ReassemblerId> reassembler_id_;
  ConnectionId sequential_id_ = 0;  // Caches is_in_sequence(next_offset_, id).
};

}  // namespace haul::upload
