// Memory for O_DIRECT transfers.
#pragma once

#include <memory>

#include "base/disk.h"

namespace haul::storage {

constexpr std::uint64_t round_up(std::uint64_t size, std::uint64_t unit = kDiskBlockSize) {
  return (size + unit - 1) / unit * unit;
}

// Uninitialized, with its address and size rounded up to `alignment`. It avoids aligned_alloc(),
// since glibc 2.36 does not reuse a freed block for an aligned request of the same size.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(std::size_t size, std::size_t alignment = kDiskBlockSize)
      : size_(round_up(size, alignment)), memory_(new std::uint8_t[size_ + alignment]) {
    const auto address = reinterpret_cast<std::uintptr_t>(memory_.get());
    padding_size_ = round_up(address, alignment) - address;
  }

  [[nodiscard]] MutableBytes get_bytes() const { return {memory_.get() + padding_size_, size_}; }

 private:
  std::size_t size_ = 0;
  std::size_t padding_size_ = 0;
  std::unique_ptr<std::uint8_t[]> memory_;
};

inline AlignedBuffer make_zero_buffer(std::size_t size) {
  AlignedBuffer buffer(size);
  std::memset(buffer.get_bytes().data(), 0, buffer.get_bytes().size());
  return buffer;
}

}  // namespace haul::storage
