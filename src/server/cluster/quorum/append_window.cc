#include "server/cluster/quorum/append_window.h"

#include <algorithm>

namespace haul::cluster {
namespace {

constexpr std::uint64_t kMaxChunkSize = kMebibyte;

SharedBytes slice_append(const ingest::AppendRequest& append, std::uint64_t offset) {
  const std::uint64_t index = offset - append.offset;
  return append.data.slice(index, std::min(append.data.size() - index, kMaxChunkSize));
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
    chunks_.push_back({end_offset_, slice_append(append, end_offset_)});
    end_offset_ += chunks_.back().data.size();
  }
}

void AppendWindow::restart_at(std::uint64_t offset) {
  release_chunks(end_offset_);
  retained_bytes_ -= end_offset_ - get_start();
  chunks_.clear();
  hash_states_.clear();
  released_offset_ = end_offset_ = offset;
}

void AppendWindow::add_hash_state(const Sha256State& state) {
  if (state.byte_count == 0 || state.byte_count < get_start() || state.byte_count > end_offset_)
    return;
  const auto next =
      std::ranges::lower_bound(hash_states_, state.byte_count, {}, &Sha256State::byte_count);
  if (next == hash_states_.end() || next->byte_count > state.byte_count) {
    hash_states_.insert(next, state);
  }
}

Sha256State AppendWindow::compute_hash_state(std::uint64_t offset) {
  const auto next = std::ranges::upper_bound(hash_states_, offset, {}, &Sha256State::byte_count);
  Sha256State state = next == hash_states_.begin() ? Sha256State() : *std::prev(next);
  while (state.byte_count < offset) {
    const SharedBytes chunk = get_chunk(state.byte_count);
    state.update(
        chunk.view.first(std::min<std::uint64_t>(chunk.size(), offset - state.byte_count)));
  }
  add_hash_state(state);
  return state;
}

void AppendWindow::release_chunks(std::uint64_t offset) {
  if (offset <= released_offset_) return;
  const std::uint64_t boundary = std::min(offset, end_offset_);
  released_bytes_ += boundary - released_offset_;
  retained_bytes_ += boundary - released_offset_;
  released_offset_ = boundary;
}

void AppendWindow::forget_chunks(std::uint64_t offset) {
  const auto next = std::ranges::upper_bound(hash_states_, std::min(offset, released_offset_), {},
                                             &Sha256State::byte_count);
  if (next == hash_states_.begin()) return;
  const std::uint64_t start = hash_states_.erase(hash_states_.begin(), std::prev(next))->byte_count;
  retained_bytes_ -= start - get_start();
  chunks_.erase(chunks_.begin(), find_chunk(start));
  if (chunks_.empty()) return;
  ingest::AppendRequest& first = chunks_.front();
  first.data.view = first.data.view.subspan(start - std::exchange(first.offset, start));
}

SharedBytes AppendWindow::get_chunk(std::uint64_t offset) const {
  HAUL_CHECK(offset >= get_start() && offset < end_offset_);
  return slice_append(*find_chunk(offset), offset);
}

AppendWindow::Chunks::const_iterator AppendWindow::find_chunk(std::uint64_t offset) const {
  return std::ranges::partition_point(chunks_, [&](const ingest::AppendRequest& chunk) {
    return chunk.offset + chunk.data.size() <= offset;
  });
}

}  // namespace haul::cluster
