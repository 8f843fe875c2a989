// Memory for O_DIRECT transfers.
#pragma once

#include <cstdlib>
#include <memory>

#include "base/disk.h"

namespace haul::storage {

constexpr std::uint64_t round_up(std::uint64_t size, std::uint64_t unit = kDiskBlockSize) {
  return (size + unit - 1) / unit * unit;
}

// Uninitialized, with its address and size rounded up to `alignment`.
class AlignedBuffer {
 public:
  AlignedBuffer() = default;
  explicit AlignedBuffer(std::size_t size, std::size_t alignment = kDiskBlockSize)
      : size_(round_up(size, alignment)),
        data_(static_cast<std::uint8_t*>(std::aligned_alloc(alignment, size_))) {
    HAUL_CHECK(data_ != nullptr || size_ == 0);
  }

  [[nodiscard]] MutableBytes get_bytes() const { return {data_.get(), size_}; }

 private:
  struct Deleter {
    void operator()(std::uint8_t* data) const { std::free(data); }
  };

  std::size_t size_ = 0;
  std::unique_ptr<std::uint8_t, Deleter> data_;
};

}  // namespace haul::storage
