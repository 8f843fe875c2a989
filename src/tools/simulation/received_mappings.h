// Reassembles DSS mappings from the packets that reached one host, independently of its transport.
#pragma once

#include <span>
#include <vector>

#include "base/bytes.h"

namespace haul::simulation {

struct ReceivedMapping {
  std::uint64_t data_offset = 0;
  Buffer payload;
};

// The complete mappings in `packets`, which belong to one connection and are in order of arrival.
// Each byte of a subflow has the value that arrived first.
std::vector<ReceivedMapping> reassemble_mappings(std::span<const Buffer> packets);

// Whether `value` arrived for `offset` in a mapping whose payload has the same one's-complement sum
// as its range of `sent`. The DSS checksum cannot detect a rewrite of such a mapping.
bool is_in_valid_mapping(std::span<const ReceivedMapping> mappings, Bytes sent, std::size_t offset,
                         std::uint8_t value);

}  // namespace haul::simulation
