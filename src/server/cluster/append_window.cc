#include "server/cluster/append_window.h"

#include <algorithm>

namespace haul::cluster {
namespace {

constexpr std::uint64_t kMaxChunkSize = kMebibyte;
constexpr std::uint64_t kMaxCoalescedChunkSize = 8 * kKibibyte;

ingest::AppendRequest slice_append(const ingest::AppendRequest& append, std::uint64_t offset) {
  const std::uint64_t index = offset - append.offset;
  return {offset, append.data.slice(index, std::min(append.data.size() - index, kMaxChunkSize)),
          index == 0 ? append.base_state : std::nullopt};
}

}  // namespace

void AppendWindow::add_append(const ingest::AppendRequest& append) {
  const std::uint64_t append_end = append.offset + append.data.size();
  if (append.offset > end_offset_ || append_end <= end_offset_) {
    released_bytes_ += append.data.size();
    return;
  }
  released_bytes_ += end_offset_ - append.offset;
  while (end_offset_ < append_end) {
    chunks_.push_back(slice_append(append, end_offset_));
    end_offset_ += chunks_.back().data.size();
  }
}

void AppendWindow::coalesce_chunks(std::uint64_t offset) {
  const auto is_small = [](const auto& chunk) {
    return chunk.data.size() <= kMaxCoalescedChunkSize;
  };
  auto output =
      chunks_.begin() + (find_chunk(std::max(offset, released_offset_)) - chunks_.begin());
  for (auto first = output; first != chunks_.end(); ++output) {
    auto end = std::next(first);
    std::uint64_t size = first->data.size();
    for (; is_small(*first) && end != chunks_.end() && is_small(*end) && !end->base_state &&
           size + end->data.size() <= kMaxChunkSize;
         ++end) {
      size += end->data.size();
    }
    if (size > first->data.size()) {
      Buffer bytes;
      bytes.reserve(size);
      for (auto chunk = first; chunk != end; ++chunk) Encoder(bytes).write_raw(chunk->data.view);
      first->data = SharedBytes::take(std::move(bytes));
    }
    if (output != first) *output = std::move(*first);
    first = end;
  }
  chunks_.erase(output, chunks_.end());
}

void AppendWindow::restart_at(std::uint64_t offset) {
  release_chunks(end_offset_);
  forget_chunks(end_offset_);
  released_offset_ = end_offset_ = offset;
}

void AppendWindow::release_chunks(std::uint64_t offset) {
  if (offset <= released_offset_) return;
  const std::uint64_t boundary = offset >= end_offset_ ? end_offset_ : find_chunk(offset)->offset;
  released_bytes_ += boundary - released_offset_;
  retained_bytes_ += boundary - released_offset_;
  released_offset_ = boundary;
}

void AppendWindow::forget_chunks(std::uint64_t offset) {
  const std::uint64_t start = get_start();
  chunks_.erase(chunks_.begin(), find_chunk(std::min(offset, released_offset_)));
  retained_bytes_ -= get_start() - start;
}

ingest::AppendRequest AppendWindow::get_chunk(std::uint64_t offset) const {
  HAUL_CHECK(offset >= get_start() && offset < end_offset_);
  return slice_append(*find_chunk(offset), offset);
}

AppendWindow::Chunks::const_iterator AppendWindow::find_chunk(std::uint64_t offset) const {
  return std::ranges::partition_point(chunks_, [&](const ingest::AppendRequest& chunk) {
    return chunk.offset + chunk.data.size() <= offset;
  });
}

}  // namespace haul::cluster
