#include "transport/mptcp/send_buffer.h"

#include <algorithm>

namespace haul::mptcp {
namespace {

// No segment spans two blocks, so each block ends in a short segment: 0.03% of a large block.
constexpr std::size_t kMaxBlockSize = 120 * kKibibyte;
constexpr std::size_t kMinBlockSize = 256;

}  // namespace

void SendBuffer::append(Bytes data) {
  while (!data.empty()) {
    // A short message is not split, since it would take two segments.
    const std::size_t required_size = data.size() <= kMinBlockSize ? data.size() : 1;
    if (blocks_.empty() || blocks_.back().size + required_size > blocks_.back().capacity) {
      const std::size_t held_size = end_offset_ - std::min(discarded_offset_, end_offset_);
      const auto capacity = static_cast<std::uint32_t>(
          std::clamp(2 * std::max(held_size, data.size()), kMinBlockSize, kMaxBlockSize));
      blocks_.push_back({.data = std::shared_ptr<std::uint8_t[]>(new std::uint8_t[capacity]),
                         .offset = end_offset_,
                         .capacity = capacity});
    }
    Block& block = blocks_.back();
    const std::size_t size = std::min<std::size_t>(data.size(), block.capacity - block.size);
    std::memcpy(&block.data[block.size], data.data(), size);
    block.size += size;
    end_offset_ += size;
    data = data.subspan(size);
  }
}

SharedBytes SendBuffer::get_slice(std::uint64_t offset, std::size_t max_size) const {
  const std::size_t index = blocks_.find_partition_point(
      [&](const Block& block) { return block.offset + block.size <= offset; });
  if (index == blocks_.size() || blocks_[index].offset > offset) return {};
  const Block& block = blocks_[index];
  const Bytes rest = Bytes(block.data.get(), block.size).subspan(offset - block.offset);
  return {block.data, rest.first(std::min(rest.size(), max_size))};
}

void SendBuffer::discard_below(std::uint64_t offset) {
  discarded_offset_ = offset;
  while (!blocks_.empty() && blocks_.front().offset + blocks_.front().size <= offset) {
    blocks_.pop_front();
  }
  if (blocks_.empty()) blocks_.clear();
}

}  // namespace haul::mptcp
