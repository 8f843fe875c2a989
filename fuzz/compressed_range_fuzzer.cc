// Expands arbitrary zstd frames into an arbitrary range, and checks the round trip of any content.
#include <algorithm>

#include "upload/compression/zstd_codec.h"
#include "upload/protocol/ranges.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace haul;
  using namespace haul::upload;
  if (size < 4) return 0;
  const std::size_t range_size = 1 + load_big_endian<std::uint32_t>(data) % kMaxRangeSize;
  Buffer frame{0x28, 0xb5, 0x2f, 0xfd};
  frame.insert(frame.end(), data + 4, data + size);
  const Expected<SharedBytes> range = decompress_range(frame, range_size);
  HAUL_CHECK(!range || range->size() == range_size);

  if (const auto compressed = compress_range({data, size}, kMaxEncodedRangeSize)) {
    HAUL_CHECK(
        std::ranges::equal(decompress_range(*compressed, size).value().view, Bytes(data, size)));
    HAUL_CHECK(range_size == size || !decompress_range(*compressed, range_size));
  }
  return 0;
}
