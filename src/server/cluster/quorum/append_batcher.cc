#include "server/cluster/quorum/append_batcher.h"

#include <algorithm>
#include <bit>

namespace haul::cluster {
namespace {

constexpr std::size_t kMinBufferSize = 4 * kKibibyte;
// Below the size from which malloc maps each block, also as part of a peer frame.
constexpr std::size_t kMaxBufferSize = 112 * kKibibyte;
// A batch that fills up leaves between two ticks, and wakes about ten threads on three servers.
constexpr std::size_t kMaxBatchSize = kMebibyte;
constexpr Duration kDelayPerWriter = 4ms;
// More writers get more ticks, so that a small file waits behind no larger burst.
constexpr std::size_t kMinTicksPerDelay = 4;
constexpr std::size_t kMaxTicksPerDelay = 32;
constexpr std::size_t kWritersPerTick = 128;

}  // namespace

void AppendBatcher::handle_request(TimePoint now, ingest::IngestRequest request) {
  const ingest::WriterId id = request.writer_id;
  if (const auto* open = std::get_if<ingest::OpenRequest>(&request.body)) {
    writers_[id] = {.expected_size = open->expected_size,
                    .is_urgent = open->priority > 0,
                    .size_estimate = kMaxBufferSize};
  } else if (const auto entry = writers_.find(id); entry != writers_.end()) {
    if (const auto* append = std::get_if<ingest::AppendRequest>(&request.body)) {
      return add_append(now, id, entry->second, *append);
    }
    send_batch(id, entry->second, /*should_flush=*/false);
    writers_.erase(entry);
  }
  sink_(std::move(request));
}

void AppendBatcher::observe_reply(const ingest::IngestReply& reply) {
  if (!std::holds_alternative<ingest::FailedReply>(reply.body)) return;
  // The node releases the bytes.
  if (const auto entry = writers_.extract(reply.writer_id)) {
    send_batch(reply.writer_id, entry.mapped(), /*should_flush=*/false);
  }
}

void AppendBatcher::add_append(TimePoint now, ingest::WriterId id, Writer& writer,
                               const ingest::AppendRequest& append) {
  if (append.offset != writer.end_offset) {
    send_batch(id, writer, /*should_flush=*/true);
    writer.start_offset = writer.end_offset = append.offset;
  }
  for (Bytes data = append.data.view; !data.empty();) {
    if (writer.buffer_size == writer.buffer_capacity) {
      if (writer.end_offset - writer.start_offset >= compute_size_limit()) {
        send_batch(id, writer, /*should_flush=*/false);
      }
      allocate_buffer(writer, data.size());
    }
    const std::size_t size = std::min(data.size(), writer.buffer_capacity - writer.buffer_size);
    std::copy_n(data.data(), size, writer.buffer.get() + writer.buffer_size);
    data = data.subspan(size);
    writer.buffer_size += size;
    writer.end_offset += size;
  }
  const bool is_due = writer.is_urgent || writer.end_offset == writer.expected_size;
  if (is_due ? writer.due_time <= now : writer.due_time != kNever) return;
  writer.due_time = is_due ? now : compute_due_time(now);
  due_writers_[writer.due_time].push_back(id);
}

std::size_t AppendBatcher::compute_size_limit() const {
  return std::clamp(memory_limit_ / writers_.size(), kMinBufferSize, kMaxBatchSize);
}

void AppendBatcher::allocate_buffer(Writer& writer, std::size_t append_size) const {
  if (writer.buffer) {
    const Bytes view(writer.buffer.get(), std::exchange(writer.buffer_size, 0));
    writer.full_buffers.push_back({std::move(writer.buffer), view});
  }
  const std::uint64_t batch_size = writer.end_offset - writer.start_offset;
  const std::uint64_t estimate =
      batch_size < writer.size_estimate ? writer.size_estimate - batch_size : batch_size / 2;
  const bool is_expected = writer.end_offset + append_size <= writer.expected_size;
  writer.buffer_capacity = std::min<std::uint64_t>(
      {std::max<std::uint64_t>(estimate, append_size), kMaxBufferSize,
       compute_size_limit() - batch_size,
       is_expected ? writer.expected_size - writer.end_offset : UINT64_MAX});
  writer.buffer = std::make_shared_for_overwrite<std::uint8_t[]>(writer.buffer_capacity);
}

// Rounded down to a tick, so that all writers' batches share their frames and syncs.
TimePoint AppendBatcher::compute_due_time(TimePoint now) const {
  const std::size_t writer_count = std::bit_floor(writers_.size() * shard_count_);
  const Duration delay = std::clamp<Duration>(kDelayPerWriter * writer_count, kMinDelay, kMaxDelay);
  const Duration tick =
      delay / std::clamp(writer_count / kWritersPerTick, kMinTicksPerDelay, kMaxTicksPerDelay);
  const TimePoint time = now + delay;
  return time - time.time_since_epoch() % tick;
}

void AppendBatcher::send_batch(ingest::WriterId id, Writer& writer, bool should_flush) {
  if (!writer.buffer) return;
  writer.size_estimate = (writer.end_offset - writer.start_offset) * 5 / 4 + kMinBufferSize;
  const auto send_append = [&](SharedBytes data, bool is_last) {
    const std::uint64_t offset =
        std::exchange(writer.start_offset, writer.start_offset + data.size());
    sink_({id, ingest::AppendRequest{offset, std::move(data), should_flush && is_last}});
  };
  for (SharedBytes& data : std::exchange(writer.full_buffers, {}))
    send_append(std::move(data), false);
  const Bytes view(writer.buffer.get(), writer.buffer_size);
  writer.buffer_size = writer.buffer_capacity = 0;
  send_append({std::move(writer.buffer), view}, true);
}

void AppendBatcher::process(TimePoint now) {
  while (!due_writers_.empty() && due_writers_.begin()->first <= now) {
    const auto due = due_writers_.extract(due_writers_.begin());
    for (const ingest::WriterId id : due.mapped()) {
      const auto entry = writers_.find(id);
      if (entry == writers_.end() || entry->second.due_time != due.key()) continue;
      entry->second.due_time = kNever;
      send_batch(id, entry->second, /*should_flush=*/true);
    }
  }
}

}  // namespace haul::cluster
