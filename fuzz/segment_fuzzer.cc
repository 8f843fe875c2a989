// Parses arbitrary packets, and checks that an accepted one survives encoding and parsing.
#include <algorithm>

#include "base/error.h"
#include "transport/wire/segment.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul::wire;
  Segment first;
  if (parse_packet({data, size}, ChecksumMode::kSkip, first) != ParseStatus::kOk) return 0;
  HAUL_CHECK(get_unpadded_size(first.options) <= kMaxOptionsSize);
  const haul::Buffer packet = build_packet(first);
  Segment second;
  HAUL_CHECK(parse_packet(packet, ChecksumMode::kVerify, second) == ParseStatus::kOk);
  HAUL_CHECK(second.source == first.source && second.destination == first.destination);
  HAUL_CHECK(second.options == first.options && std::ranges::equal(second.payload, first.payload));
  return 0;
}
