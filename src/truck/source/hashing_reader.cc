#include "truck/source/hashing_reader.h"

#include <algorithm>
#include <bit>
#include <utility>

namespace haul::upload {
namespace {

constexpr std::uint64_t kMinBlockSize = 256 * kKibibyte;
constexpr std::uint64_t kMaxBlockCount = 65'536;
constexpr std::uint64_t kReadAheadSize = 2 * kMebibyte;
constexpr std::uint64_t kMaxCachedSize = 16 * kMebibyte;
// One job; short enough that reads of other files get their turn.
constexpr std::uint64_t kHashStepSize = 4 * kMebibyte;
constexpr std::size_t kTailSize = 256;

tl::unexpected<Error> make_mismatch_error(const std::string& name, std::uint64_t offset,
                                          std::size_t size) {
  return make_error(ErrorCause::kContentMismatch,
                    "{} changed during its upload: the {} bytes at offset {} have another SHA-256",
                    name, size, offset);
}

Expected<SharedBytes> read_exactly(ReadableFile& file, const std::string& name,
                                   std::uint64_t offset, std::size_t size) {
  const auto buffer = std::make_shared_for_overwrite<std::uint8_t[]>(size);
  const Expected<std::size_t> read_size = file.read(offset, {buffer.get(), size});
  HAUL_TRY(read_size);
  if (*read_size == size) return SharedBytes{buffer, {buffer.get(), size}};
  return make_error(ErrorCause::kContentMismatch,
                    "{} changed during its upload: it ends before offset {}", name, offset + size);
}

}  // namespace

struct HashingReader::HashedRange {
  Sha256State end_state;
  std::vector<ChainingValue> chaining_values;
  std::vector<SharedBytes> extents;
  Buffer tail;
  FileStat stat;
};

Expected<> check_file_size(const std::string& name, std::uint64_t size) {
  if (size <= kMaxFileSize) return {};
  return make_error(ErrorCause::kLimitExceeded, "{} has size={}, above the limit of {}", name, size,
                    kMaxFileSize);
}

HashingReader::HashingReader(std::shared_ptr<ReadableFile> file, std::string name,
                             BlockingExecutor executor, std::uint64_t expected_size,
                             const Sha256State& start_state, std::function<void()> ready_handler)
    : file_(std::move(file)),
      name_(std::move(name)),
      block_size_(std::max(kMinBlockSize,
                           std::bit_ceil((expected_size + kMaxBlockCount - 1) / kMaxBlockCount))),
      start_state_(start_state),
      end_state_(start_state),
      chaining_values_{start_state.words},
      ready_handler_(std::move(ready_handler)),
      jobs_(std::move(executor)) {}

void HashingReader::hash_bytes(std::uint64_t end_offset, bool caches_bytes,
                               std::function<void(const Expected<FileStat>&)> handler) {
  const std::uint64_t start = get_hashed_size();
  auto job = [file = file_, name = name_, state = end_state_, old_tail = tail_, start, caches_bytes,
              end = std::min(end_offset, start + kHashStepSize), block_size = block_size_,
              block_start = get_block_state(start).byte_count]() -> Expected<HashedRange> {
    HashedRange range{.end_state = state, .tail = old_tail};
    for (std::uint64_t block_end = block_start + block_size; range.end_state.byte_count < end;
         block_end += block_size) {
      const std::uint64_t offset = range.end_state.byte_count;
      const auto bytes = read_exactly(*file, name, offset, std::min(end, block_end) - offset);
      HAUL_TRY(bytes);
      range.end_state.update(bytes->view);
      if (block_end <= end) range.chaining_values.push_back(range.end_state.words);
      if (caches_bytes) range.extents.push_back(*bytes);
      const Bytes tail = bytes->view.last(std::min(kTailSize, bytes->size()));
      range.tail.insert(range.tail.end(), tail.begin(), tail.end());
    }
    if (range.tail.size() > kTailSize) {
      range.tail.erase(range.tail.begin(), range.tail.end() - kTailSize);
    }
    // Detects a file that was truncated and has grown again, before its bytes join the stream.
    if (!old_tail.empty()) {
      const std::uint64_t offset = start - old_tail.size();
      const auto tail = read_exactly(*file, name, offset, old_tail.size());
      HAUL_TRY(tail);
      if (!std::ranges::equal(tail->view, old_tail)) {
        return make_mismatch_error(name, offset, old_tail.size());
      }
    }
    const Expected<FileStat> stat = file->read_stat();
    HAUL_TRY(stat);
    range.stat = *stat;
    return range;
  };
  jobs_.submit_job(std::move(job),
                   [this, handler = std::move(handler)](Expected<HashedRange> range) {
                     if (!range) return handler(make_unexpected(range.error()));
                     std::uint64_t offset = std::exchange(end_state_, range->end_state).byte_count;
                     chaining_values_.insert(chaining_values_.end(), range->chaining_values.begin(),
                                             range->chaining_values.end());
                     tail_ = std::move(range->tail);
                     for (const SharedBytes& bytes : range->extents) {
                       cache_bytes(offset, bytes);
                       offset += bytes.size();
                     }
                     handler(range->stat);
                   });
}

Expected<Bytes> HashingReader::read(std::uint64_t offset) {
  const std::uint64_t last_offset =
      std::min(offset + std::max(kReadAheadSize, block_size_), get_hashed_size() - 1);
  load_block(offset);
  for (std::uint64_t next = get_block_state(offset).byte_count + block_size_; next <= last_offset;
       next += block_size_) {
    load_block(next);
  }
  const Bytes bytes = find_bytes(offset);
  if (bytes.empty() && load_error_) return make_unexpected(*load_error_);
  is_reader_waiting_ |= bytes.empty();
  return bytes;
}

Expected<std::optional<Sha256State>> HashingReader::compute_state(std::uint64_t offset) {
  if (offset == get_hashed_size()) return end_state_;
  Sha256State state = get_block_state(offset);
  while (state.byte_count < offset) {
    const Expected<Bytes> bytes = read(state.byte_count);
    HAUL_TRY(bytes);
    if (bytes->empty()) return std::nullopt;
    state.update(bytes->first(std::min<std::uint64_t>(bytes->size(), offset - state.byte_count)));
  }
  return state;
}

void HashingReader::load_block(std::uint64_t offset) {
  if (load_error_ || !find_bytes(offset).empty()) return;
  const Sha256State start = get_block_state(offset);
  if (!loading_offsets_.insert(start.byte_count).second) return;
  const std::uint64_t block_end = start.byte_count + block_size_;
  const Sha256State end = block_end < get_hashed_size() ? get_block_state(block_end) : end_state_;
  jobs_.submit_job(
      [file = file_, name = name_, start, end]() -> Expected<SharedBytes> {
        auto bytes = read_exactly(*file, name, start.byte_count, end.byte_count - start.byte_count);
        HAUL_TRY(bytes);
        Sha256State state = start;
        state.update(bytes->view);
        if (state != end) return make_mismatch_error(name, start.byte_count, bytes->size());
        return bytes;
      },
      [this, block_start = start.byte_count](Expected<SharedBytes> bytes) {
        loading_offsets_.erase(block_start);
        if (bytes) {
          cache_bytes(block_start, std::move(*bytes));
        } else {
          load_error_ = bytes.error();
        }
        if (std::exchange(is_reader_waiting_, false)) ready_handler_();
      });
}

void HashingReader::release_before(std::uint64_t offset) {
  while (!extents_.empty()) {
    const auto& [start, extent] = *extents_.begin();
    if (start + extent.bytes.size() > offset) return;
    cached_size_ -= extent.bytes.size();
    extents_.erase(extents_.begin());
  }
}

Sha256State HashingReader::get_block_state(std::uint64_t offset) const {
  const std::uint64_t index = (offset - get_start_offset()) / block_size_;
  return {.words = chaining_values_.at(index),
          .byte_count = get_start_offset() + index * block_size_};
}

Bytes HashingReader::find_bytes(std::uint64_t offset) {
  const auto next = extents_.upper_bound(offset);
  if (next == extents_.begin()) return {};
  auto& [start, extent] = *std::prev(next);
  if (offset - start >= extent.bytes.size()) return {};
  extent.last_use = ++use_count_;
  return extent.bytes.view.subspan(offset - start);
}

void HashingReader::cache_bytes(std::uint64_t offset, SharedBytes bytes) {
  const auto erase_extent = [this](auto extent) {
    cached_size_ -= extent->second.bytes.size();
    return extents_.erase(extent);
  };
  for (auto extent = extents_.lower_bound(offset);
       extent != extents_.end() && extent->first < offset + bytes.size();) {
    extent = erase_extent(extent);
  }
  cached_size_ += bytes.size();
  extents_[offset] = {std::move(bytes), ++use_count_};
  while (cached_size_ > std::max(kMaxCachedSize, 4 * block_size_)) {
    erase_extent(std::ranges::min_element(
        extents_, {}, [](const auto& extent) { return extent.second.last_use; }));
  }
}

}  // namespace haul::upload
