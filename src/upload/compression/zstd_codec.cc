#include "upload/compression/zstd_codec.h"

#include <zstd.h>

#include <algorithm>

#include "upload/protocol/ranges.h"

namespace haul::upload {
namespace {

constexpr int kCompressionLevel = 3;  // See journal/compression.md.
// RFC 8878 section 3.1.1. The library would also accept the formats before that standard.
constexpr std::string_view kMagicNumber = "\x28\xb5\x2f\xfd";

}  // namespace

std::optional<Bytes> compress_range(Bytes input, std::size_t max_size) {
  thread_local const std::shared_ptr<ZSTD_CCtx> context(ZSTD_createCCtx(), ZSTD_freeCCtx);
  thread_local Buffer output(kMaxEncodedRangeSize);
  const std::size_t size =
      ZSTD_compressCCtx(context.get(), output.data(), std::min(max_size, output.size()),
                        input.data(), input.size(), kCompressionLevel);
  if (ZSTD_isError(size) != 0) return std::nullopt;
  return Bytes(output).first(size);
}

Buffer compress_document(Bytes input) {
  // Uninitialized, so that only the pages of the frame become resident.
  const std::size_t capacity = ZSTD_compressBound(input.size());
  const auto output = std::make_unique_for_overwrite<std::uint8_t[]>(capacity);
  const std::size_t size =
      ZSTD_compress(output.get(), capacity, input.data(), input.size(), kCompressionLevel);
  HAUL_CHECK(ZSTD_isError(size) == 0);
  return {output.get(), output.get() + size};
}

Expected<SharedBytes> decompress_range(Bytes frame, std::size_t size) {
  thread_local const std::shared_ptr<ZSTD_DCtx> context(ZSTD_createDCtx(), ZSTD_freeDCtx);
  if (!to_string_view(frame).starts_with(kMagicNumber) ||
      ZSTD_findFrameCompressedSize(frame.data(), frame.size()) != frame.size()) {
    return make_error(ErrorCause::kProtocolViolation,
                      "a range of encoded_size={} is not one zstd frame", frame.size());
  }
  const auto output = std::make_shared_for_overwrite<std::uint8_t[]>(size);
  const std::size_t result =
      ZSTD_decompressDCtx(context.get(), output.get(), size, frame.data(), frame.size());
  if (result == size) return SharedBytes{output, {output.get(), size}};
  return make_error(ErrorCause::kProtocolViolation,
                    "a zstd frame does not expand to its range of size={}: {}", size,
                    ZSTD_isError(result) != 0 ? ZSTD_getErrorName(result) : "it is shorter");
}

Expected<SharedBytes> decompress_frame(Bytes frame, std::size_t max_size) {
  const std::uint64_t size = ZSTD_getFrameContentSize(frame.data(), frame.size());
  if (size <= max_size) return decompress_range(frame, size);
  return make_error(ErrorCause::kProtocolViolation, "a zstd frame states no size of at most {}",
                    max_size);
}

}  // namespace haul::upload
