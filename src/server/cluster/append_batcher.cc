#include "server/cluster/append_batcher.h"

namespace haul::cluster {
namespace {

// Below glibc's threshold for mmap(), even with one more TLS record.
constexpr std::uint64_t kBatchSize = 96 * kKibibyte;

SharedBytes join_chunks(const std::vector<SharedBytes>& chunks, std::size_t size) {
  if (chunks.size() == 1) return chunks.front();
  Buffer joined;
  joined.reserve(size);
  for (const SharedBytes& chunk : chunks)
    joined.insert(joined.end(), chunk.view.begin(), chunk.view.end());
  return SharedBytes::take(std::move(joined));
}

}  // namespace

void AppendBatcher::add_append(TimePoint now, storage::WriterId writer_id,
                               storage::AppendRequest append, std::uint64_t upload_size) {
  if (const auto pending = batches_.find(writer_id);
      pending != batches_.end() &&
      (pending->second.offset + pending->second.size != append.offset ||
       append.data.size() >= kBatchSize)) {
    flush_writer(writer_id);
  }
  const auto [position, is_new] =
      batches_.try_emplace(writer_id, Batch{append.offset, 0, now + max_delay_});
  Batch& batch = position->second;
  if (is_new) deadlines_.emplace(batch.deadline, writer_id);
  batch.size += append.data.size();
  batch.chunks.push_back(std::move(append.data));
  if (batch.size >= kBatchSize || batch.offset + batch.size >= upload_size) flush_writer(writer_id);
}

void AppendBatcher::flush_writer(storage::WriterId writer_id) {
  const auto entry = batches_.extract(writer_id);
  if (!entry) return;
  const Batch& batch = entry.mapped();
  deadlines_.erase({batch.deadline, writer_id});
  sink_(writer_id, {batch.offset, join_chunks(batch.chunks, batch.size)});
}

void AppendBatcher::flush_due_writers(TimePoint now) {
  while (get_next_deadline() <= now) flush_writer(deadlines_.begin()->second);
}

}  // namespace haul::cluster
