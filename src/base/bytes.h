// Byte views, byte buffers and big-endian integer access.
#pragma once

#include <endian.h>

#include <concepts>
#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

namespace haul {

using Bytes = std::span<const std::uint8_t>;
using MutableBytes = std::span<std::uint8_t>;
using Buffer = std::vector<std::uint8_t>;

inline constexpr std::size_t kKibibyte = 1024;
inline constexpr std::size_t kMebibyte = 1024 * kKibibyte;
inline constexpr std::size_t kGibibyte = 1024 * kMebibyte;

// An immutable view that keeps its memory alive. Copies are cheap and may cross threads.
struct SharedBytes {
  std::shared_ptr<const void> owner;
  Bytes view;

  static SharedBytes take(Buffer buffer) {
    auto shared = std::make_shared<const Buffer>(std::move(buffer));
    return {shared, *shared};
  }
  [[nodiscard]] std::size_t size() const { return view.size(); }
  [[nodiscard]] SharedBytes slice(std::size_t offset,
                                  std::size_t length = std::dynamic_extent) const {
    return {owner, view.subspan(offset, length)};
  }
};

inline Bytes to_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

inline std::string_view to_string_view(Bytes bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

template <std::unsigned_integral Integer>
Integer convert_big_endian(Integer value) {
  if constexpr (sizeof(Integer) == 2) return htobe16(value);
  if constexpr (sizeof(Integer) == 4) return htobe32(value);
  if constexpr (sizeof(Integer) == 8) return htobe64(value);
  return value;
}

template <std::unsigned_integral Integer>
Integer load_big_endian(const std::uint8_t* source) {
  Integer value;
  std::memcpy(&value, source, sizeof(value));
  return convert_big_endian(value);
}

template <std::unsigned_integral Integer>
void store_big_endian(std::uint8_t* destination, Integer value) {
  value = convert_big_endian(value);
  std::memcpy(destination, &value, sizeof(value));
}

}  // namespace haul
