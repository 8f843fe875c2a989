#include "transport/wire/checksum.h"

#include <algorithm>

namespace haul::wire {
namespace {

template <typename Integer>
Integer load_native(const std::uint8_t* source) {
  Integer value;
  std::memcpy(&value, source, sizeof(value));
  return value;
}

// The add_* functions add words in host byte order, which RFC 1071 section 2(B) permits.
std::uint64_t add_scalar_words(Bytes data) {
  std::uint64_t total = 0;
  for (; data.size() >= 8; data = data.subspan(8)) {
    const auto words = load_native<std::uint64_t>(data.data());
    total += (words & 0xffff'ffff) + (words >> 32);
  }
  for (; data.size() >= 2; data = data.subspan(2)) total += load_native<std::uint16_t>(data.data());
  if (!data.empty()) total += convert_big_endian(static_cast<std::uint16_t>(data[0] << 8));
  return total;
}

// Each 32-bit lane accumulates its whole value with wrap-around, and separately its high half. The
// difference gives the sum of the low halves, so one vector costs two additions and one shift.
template <typename Vector>
[[gnu::always_inline]] inline std::uint64_t add_vector_words(Bytes data) {
  constexpr std::size_t kStride = 2 * sizeof(Vector);
  // Keeps the sum of a lane's low and high halves below 2^32.
  constexpr std::size_t kMaxBlockSize = 16384 * kStride;
  std::uint64_t total = 0;
  while (data.size() >= kStride) {
    const std::size_t block_size = std::min(kMaxBlockSize, data.size() / kStride * kStride);
    Vector wrapped{};
    Vector high{};
    for (std::size_t offset = 0; offset < block_size; offset += kStride) {
      Vector first;
      Vector second;
      std::memcpy(&first, &data[offset], sizeof(Vector));
      std::memcpy(&second, &data[offset + sizeof(Vector)], sizeof(Vector));
      wrapped += first + second;
      high += (first >> 16) + (second >> 16);
    }
    const Vector lanes = wrapped - (high << 16) + high;
    for (std::size_t index = 0; index < sizeof(Vector) / 4; ++index) total += lanes[index];
    data = data.subspan(block_size);
  }
  return total + add_scalar_words(data);
}

using Vector128 [[gnu::vector_size(16)]] = std::uint32_t;

#ifdef __x86_64__
using Vector256 [[gnu::vector_size(32)]] = std::uint32_t;

[[gnu::target("avx2")]] std::uint64_t add_words_with_avx2(Bytes data) {
  return add_vector_words<Vector256>(data);
}
#endif

std::uint64_t add_words(Bytes data) {
  if (data.size() < 64) return add_scalar_words(data);
#ifdef __x86_64__
  if (data.size() >= 256 && __builtin_cpu_supports("avx2")) return add_words_with_avx2(data);
#endif
  return add_vector_words<Vector128>(data);
}

}  // namespace

std::uint16_t compute_sum(Bytes data) { return convert_big_endian(fold_sum(add_words(data))); }

std::uint16_t compute_dss_checksum(std::uint64_t data_sequence, std::uint32_t subflow_sequence,
                                   std::uint16_t data_level_length, std::uint16_t payload_sum) {
  const std::uint64_t total = (data_sequence >> 32) + (data_sequence & 0xffff'ffff) +
                              subflow_sequence + data_level_length + payload_sum;
  return static_cast<std::uint16_t>(~fold_sum(total));
}

}  // namespace haul::wire
