#include "transport/mptcp/receive_buffer.h"

#include <algorithm>
#include <utility>

#include "base/error.h"
#include "base/prefetch.h"

namespace haul::mptcp {
namespace {

constexpr std::size_t kMaxOutOfOrderRangeCount = 16384;
constexpr std::size_t kMaxFreeChunkCount = 256;
// A reader can always progress with this much: it exceeds a TLS record.
constexpr std::size_t kMinWindowSize = 32 * kKibibyte;
// One connection is offered at most this fraction of the free budget.
constexpr std::size_t kFreeMemoryDivisor = 8;

}  // namespace

ReceiveBuffer::ReceiveBuffer(std::size_t capacity, MemoryBudget& budget)
    : budget_(budget),
      capacity_(capacity),
      window_end_(std::min<std::size_t>(capacity, UINT16_MAX)) {
  ++budget_.buffer_count;
  progress_number_ = ++budget_.progress_count;
}

ReceiveBuffer::~ReceiveBuffer() {
  while (!chunks_.empty()) release_first_chunk();
  set_empty(true);
  --budget_.buffer_count;
}

void ReceiveBuffer::set_empty(bool is_empty) {
  if (std::exchange(is_empty_, is_empty) == is_empty) return;
  progress_number_ = ++budget_.progress_count;
  is_empty ? --budget_.nonempty_buffer_count : ++budget_.nonempty_buffer_count;
}

bool ReceiveBuffer::has_memory(bool is_in_order) const {
  const std::size_t required = budget_.used + 2 * kChunkSize;
  if (!is_in_order || get_readable_size() >= kMinWindowSize) {
    return required <= budget_.limit / 2 &&
           out_of_order_.get_ranges().size() < kMaxOutOfOrderRangeCount;
  }
  // A connection that holds part of a record frees memory by completing it, so it goes first.
  if (required <= (get_readable_size() > 0 ? budget_.limit : budget_.limit / 8 * 7)) return true;
  budget_.is_exhausted = true;
  return false;
}

void ReceiveBuffer::insert(std::uint64_t offset, Bytes data) {
  const tcp::Range range{std::max(offset, received_offset_), offset + data.size()};
  if (range.begin >= range.end) return;
  for (auto gap = out_of_order_.find_gap(range); gap;
       gap = out_of_order_.find_gap({gap->end, range.end})) {
    store(gap->begin, data.subspan(gap->begin - offset, gap->size()));
  }
  if (range.begin > received_offset_) {
    out_of_order_.add(range);
    return;
  }
  received_offset_ = out_of_order_.find(range.end).value_or(range).end;
  out_of_order_.remove_below(received_offset_);
}

void ReceiveBuffer::store(std::uint64_t offset, Bytes data) {
  set_empty(false);
  while (!data.empty()) {
    const std::size_t position = offset % kChunkSize;
    const std::size_t size = std::min(data.size(), kChunkSize - position);
    const Chunk& chunk =
        extend_chunk(offset / kChunkSize - read_offset_ / kChunkSize, position, position + size);
    // g++ inlines memcpy here as a slow rep movsq.
    std::memmove(&chunk.bytes[position - chunk.begin], data.data(), size);
    offset += size;
    data = data.subspan(size);
  }
}

ReceiveBuffer::Chunk& ReceiveBuffer::extend_chunk(std::size_t index, std::uint32_t begin,
                                                  std::uint32_t end) {
  while (chunks_.size() <= index) chunks_.push_back({});
  Chunk& chunk = chunks_[index];
  if (chunk.begin <= begin && end <= chunk.end) return chunk;
  if (!budget_.is_under_pressure()) {
    resize_chunk(chunk, 0, kChunkSize);
  } else if (chunk.bytes) {
    resize_chunk(chunk, std::min(begin, chunk.begin), std::max(end, chunk.end));
  } else {
    resize_chunk(chunk, begin, end);
  }
  return chunk;
}

void ReceiveBuffer::resize_chunk(Chunk& chunk, std::uint32_t begin, std::uint32_t end) {
  Chunk previous = std::exchange(chunk, {nullptr, begin, end});
  auto& free_chunks = budget_.free_chunks;
  if (chunk.get_size() == kChunkSize && !free_chunks.empty()) {
    chunk.bytes = std::move(free_chunks.back());
    free_chunks.pop_back();
  } else if (chunk.get_size() > 0) {
    chunk.bytes = std::make_unique_for_overwrite<std::uint8_t[]>(chunk.get_size());
  }
  const std::uint32_t kept_begin = std::max(begin, previous.begin);
  if (const std::uint32_t kept_end = std::min(end, previous.end); kept_begin < kept_end) {
    std::memmove(&chunk.bytes[kept_begin - begin], &previous.bytes[kept_begin - previous.begin],
                 kept_end - kept_begin);
  }
  held_size_ += chunk.get_size() - previous.get_size();
  budget_.used += chunk.get_size() - previous.get_size();
  if (previous.get_size() == kChunkSize && free_chunks.size() < kMaxFreeChunkCount) {
    free_chunks.push_back(std::move(previous.bytes));
  }
}

void ReceiveBuffer::prefetch_tables() const {
  if (!chunks_.empty()) prefetch_object(chunks_.back());
  if (!out_of_order_.empty()) prefetch_object(out_of_order_.get_ranges().back());
}

Bytes ReceiveBuffer::peek(std::size_t offset) const {
  if (offset >= get_readable_size()) return {};
  const Bytes rest = get_chunk_bytes(read_offset_ + offset);
  return rest.first(std::min(rest.size(), get_readable_size() - offset));
}

Bytes ReceiveBuffer::get_chunk_bytes(std::uint64_t offset) const {
  const Chunk& chunk = chunks_[offset / kChunkSize - read_offset_ / kChunkSize];
  return Bytes(chunk.bytes.get(), chunk.get_size()).subspan(offset % kChunkSize - chunk.begin);
}

bool ReceiveBuffer::has_different_copy(std::uint64_t offset, Bytes data) const {
  const std::vector<tcp::Range>& ranges = out_of_order_.get_ranges();
  const std::uint64_t end_offset = offset + data.size();
  for (auto range = std::ranges::upper_bound(ranges, offset, {}, &tcp::Range::end);
       range != ranges.end() && range->begin < end_offset; ++range) {
    const std::uint64_t overlap_end = std::min(range->end, end_offset);
    for (std::uint64_t position = std::max(range->begin, offset); position < overlap_end;) {
      const Bytes held = get_chunk_bytes(position);
      const std::size_t size = std::min<std::uint64_t>(held.size(), overlap_end - position);
      if (!std::ranges::equal(held.first(size), data.subspan(position - offset, size))) return true;
      position += size;
    }
  }
  return false;
}

void ReceiveBuffer::consume(std::size_t size) {
  HAUL_CHECK(size <= get_readable_size());
  for (std::size_t count = (read_offset_ % kChunkSize + size) / kChunkSize; count > 0; --count) {
    release_first_chunk();
  }
  read_offset_ += size;
  if (size > 0) progress_number_ = ++budget_.progress_count;
  if (get_readable_size() == 0 && out_of_order_.empty()) {
    if (!chunks_.empty()) release_first_chunk();
    chunks_.clear();
    set_empty(true);
  } else if (budget_.is_under_pressure()) {
    trim_first_chunk();
  }
}

void ReceiveBuffer::trim_first_chunk() {
  Chunk& chunk = chunks_.front();
  const std::uint64_t end_offset =
      out_of_order_.empty() ? received_offset_ : out_of_order_.get_ranges().back().end;
  const std::uint32_t read_position = read_offset_ % kChunkSize;
  const std::uint32_t end =
      std::min<std::uint64_t>(chunk.end, read_position + end_offset - read_offset_);
  const std::uint32_t begin = std::min(std::max(chunk.begin, read_position), end);
  if (4 * (end - begin) < 3 * chunk.get_size()) resize_chunk(chunk, begin, end);
}

void ReceiveBuffer::release_first_chunk() {
  resize_chunk(chunks_.front(), 0, 0);
  chunks_.pop_front();
}

// A window cannot be taken back, and segments that are dropped for lack of memory are all sent
// again. Half of the budget is therefore divided among the connections that hold data, and one that
// has received little gets only its share among all connections. See journal/receive-memory.md.
std::uint64_t ReceiveBuffer::get_possible_window_end() const {
  const std::size_t free_size = budget_.limit - std::min(budget_.limit, budget_.used);
  const std::size_t shared_size = budget_.limit / 2;
  const std::size_t share = std::min<std::uint64_t>(
      {free_size / kFreeMemoryDivisor,
       shared_size / std::max<std::size_t>(budget_.nonempty_buffer_count, 1),
       std::max<std::uint64_t>(shared_size / budget_.buffer_count,
                               UINT16_MAX + 2 * received_offset_)});
  const std::size_t size = std::min(capacity_, std::max(kMinWindowSize, share));
  return std::max(window_end_, read_offset_ + size);
}

std::uint64_t ReceiveBuffer::apply_receive_limit(std::uint64_t window_end) const {
  const std::uint64_t limit = std::max<std::uint64_t>(receive_limit_, kMinWindowSize);
  return std::clamp(read_offset_ + limit, received_offset_, window_end);
}

std::uint64_t ReceiveBuffer::advertise_window() {
  window_end_ = get_possible_window_end();
  limited_window_end_ = apply_receive_limit(window_end_);
  // The window scale would round a smaller limit down to zero.
  const std::size_t limit = std::max(budget_.max_window_size, capacity_ / (UINT16_MAX / 2));
  return std::min<std::uint64_t>(limited_window_end_ - received_offset_, limit);
}

bool ReceiveBuffer::is_window_update_due() const {
  const std::uint64_t end = std::max(limited_window_end_, received_offset_);
  const std::uint64_t min_growth =
      std::max(end - received_offset_, std::min(capacity_, kMinWindowSize) / 4);
  return apply_receive_limit(get_possible_window_end()) >= end + min_growth;
}

}  // namespace haul::mptcp
