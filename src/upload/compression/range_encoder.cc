#include "upload/compression/range_encoder.h"

#include <algorithm>

#include "upload/compression/zstd_codec.h"

namespace haul::upload {
namespace {

constexpr std::size_t kMinInputSize = 64;
// Longer ranges shrink engine logs by less than 4% more.
constexpr std::size_t kMaxInputSize = 64 * kKibibyte;
// No range is cut below this. A shorter one is all that was available, so its ratio predicts
// little.
constexpr std::size_t kMinPayloadSize = kKibibyte;
constexpr double kMaxExpansion = double{kMaxInputSize} / kMinPayloadSize;
constexpr double kMaxEncodedFraction = 0.95;
// Leaves room for the next range to compress less well.
constexpr double kExpansionMargin = 0.8;
// The distance to the next attempt doubles with each failed one.
constexpr std::uint64_t kMinSkipSize = 32 * kKibibyte;
constexpr std::uint64_t kMaxSkipSize = 2 * kMebibyte;

}  // namespace

EncodedRange RangeEncoder::encode_range(Bytes input, bool may_compress) {
  const std::size_t payload_size =
      std::max(kMinPayloadSize, static_cast<std::size_t>(input.size() / expansion_));
  const Bytes plain = input.first(std::min(input.size(), payload_size));
  if (may_compress && is_attempt_due() && input.size() >= kMinInputSize) {
    for (const Bytes part : {input.first(std::min(input.size(), kMaxInputSize)), plain}) {
      const auto frame = compress_range(
          part,
          std::min(2 * payload_size, static_cast<std::size_t>(part.size() * kMaxEncodedFraction)));
      if (frame && part.size() >= kMinPayloadSize) {
        expansion_ = std::clamp(kExpansionMargin * part.size() / frame->size(), 1.0, kMaxExpansion);
        skip_size_ = 0;
      }
      if (frame) return {part.size(), Codec::kZstd, *frame};
      if (part.size() == plain.size()) break;
    }
    if (plain.size() >= kMinPayloadSize) {
      skip_size_ = std::clamp(2 * skip_size_, kMinSkipSize, kMaxSkipSize);
      skipped_size_ = 0;
    }
  }
  expansion_ = 1;
  skipped_size_ += plain.size();
  return {plain.size(), Codec::kNone, plain};
}

}  // namespace haul::upload
