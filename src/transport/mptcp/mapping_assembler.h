// Holds a subflow's bytes until their mapping is known and complete (RFC 8684 section 3.3.1).
#pragma once

#include <cstdint>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/range_set.h"
#include "transport/mptcp/keys.h"
#include "transport/mptcp/receive_buffer.h"

namespace haul::mptcp {

struct Mapping {
  tcp::Range subflow_range;
  DataOffset data_offset;
  std::uint16_t checksum = 0;
  bool has_data_fin = false;

  [[nodiscard]] bool matches_checksum(const Key& sender_key, std::uint16_t payload_sum) const;
};

struct AssembledMapping {
  Mapping mapping;
  Buffer data;
};

// Needed only when segments and mappings differ: after splitting or merging, and for mappings
// longer than a segment.
class MappingAssembler {
 public:
  explicit MappingAssembler(MemoryBudget& budget) : budget_(budget) {}
  MappingAssembler(const MappingAssembler&) = delete;
  MappingAssembler& operator=(const MappingAssembler&) = delete;
  ~MappingAssembler() { budget_.used -= charged_size_; }

  [[nodiscard]] bool empty() const { return pieces_.empty() && mappings_.empty(); }
  [[nodiscard]] std::size_t get_charged_size() const { return charged_size_; }
  [[nodiscard]] const std::map<std::uint64_t, Buffer>& get_pieces() const { return pieces_; }
  [[nodiscard]] bool holds_byte(std::uint64_t subflow_offset) const {
    return held_.find(subflow_offset).has_value();
  }

  // Returns false if `mapping` overlaps a different one. A repeated mapping is ignored.
  [[nodiscard]] bool add_mapping(const Mapping& mapping);
  // Precondition: no byte of the range was added before.
  void add_data(std::uint64_t subflow_offset, Bytes data);
  // Removes and returns a mapping that overlaps `range` and whose bytes are all held.
  std::optional<AssembledMapping> take_complete_mapping(tcp::Range range);
  // Discards the bytes below `subflow_offset`, for which no mapping can arrive any more.
  void discard_below(std::uint64_t subflow_offset);

 private:
  using MappingIterator = std::map<std::uint64_t, Mapping>::iterator;

  MappingIterator find_first_mapping_after(std::uint64_t subflow_offset);
  // Removes the held bytes of `range`, appending them to `output` unless it is null.
  void remove_data(tcp::Range range, Buffer* output);
  void insert_piece(std::uint64_t subflow_offset, Bytes data);
  void add_charge(std::ptrdiff_t size);

  MemoryBudget& budget_;
  std::map<std::uint64_t, Mapping> mappings_;  // By the end of their subflow range.
  std::map<std::uint64_t, Buffer> pieces_;     // By subflow offset.
  tcp::RangeSet held_;
  std::size_t charged_size_ = 0;
};

}  // namespace haul::mptcp
