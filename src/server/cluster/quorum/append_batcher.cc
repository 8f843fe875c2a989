#include "server/cluster/quorum/append_batcher.h"

#include <algorithm>
#include <bit>

#include "base/disk.h"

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
// A smaller batch makes its writer a slow one: each commit writes 24 KiB to the index's files.
constexpr std::size_t kMinPromptBatchSize = 64 * kKibibyte;
constexpr std::size_t kSlowTicksPerDelay = 2;
// From this size, a batch within a file ends with a disk block, so that no replica pads it.
constexpr std::size_t kMinAlignedBatchSize = 2 * kDiskBlockSize;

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
      if (writer.get_batch_size() >= compute_size_limit()) {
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
  if (writer.is_awaited() && writer.due_time > now) {
    schedule_batch(id, writer, now);
  } else if (writer.due_time == kNever) {
    writer.start_time = now;
    schedule_batch(id, writer, compute_due_time(now, /*is_slow=*/false));
  }
}

void AppendBatcher::schedule_batch(ingest::WriterId id, Writer& writer, TimePoint due_time) {
  writer.due_time = due_time;
  due_writers_[due_time].push_back(id);
}

std::size_t AppendBatcher::compute_size_limit() const {
  return std::clamp(memory_limit_ / writers_.size(), kMinBufferSize, kMaxBatchSize);
}

void AppendBatcher::allocate_buffer(Writer& writer, std::size_t append_size) const {
  if (writer.buffer) {
    const Bytes view(writer.buffer.get(), std::exchange(writer.buffer_size, 0));
    writer.full_buffers.push_back({std::move(writer.buffer), view});
  }
  const std::uint64_t batch_size = writer.get_batch_size();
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
TimePoint AppendBatcher::compute_due_time(TimePoint start_time, bool is_slow) const {
  const std::size_t writer_count = std::bit_floor(writers_.size() * shard_count_);
  Duration delay = std::clamp<Duration>(kDelayPerWriter * writer_count, kMinDelay, kMaxDelay);
  std::size_t tick_count =
      std::clamp(writer_count / kWritersPerTick, kMinTicksPerDelay, kMaxTicksPerDelay);
  if (is_slow && delay < kMaxDelay) {
    delay = kMaxDelay;
    tick_count = kSlowTicksPerDelay;
  }
  if (is_slow && is_overloaded_) delay = kOverloadDelay;
  const TimePoint time = start_time + delay;
  return time - time.time_since_epoch() % (delay / tick_count);
}

void AppendBatcher::handle_due_batch(TimePoint now, ingest::WriterId id, Writer& writer) {
  writer.due_time = kNever;
  const bool may_wait = now != kNever && !writer.is_awaited() &&
                        writers_.size() * shard_count_ >= kMinSharingWriterCount;
  if (may_wait && writer.has_flushed && writer.get_batch_size() < kMinPromptBatchSize) {
    const TimePoint due_time = compute_due_time(writer.start_time, /*is_slow=*/true);
    if (due_time > now) return schedule_batch(id, writer, due_time);
  }
  writer.has_flushed = true;
  const std::size_t tail_size = writer.end_offset % kDiskBlockSize;
  if (!may_wait || writer.end_offset > writer.expected_size ||
      writer.get_batch_size() < kMinAlignedBatchSize || tail_size == 0 ||
      tail_size >= writer.buffer_size) {
    return send_batch(id, writer, /*should_flush=*/true);
  }
  writer.buffer_size -= tail_size;
  writer.end_offset -= tail_size;
  const ingest::AppendRequest tail{
      writer.end_offset, {writer.buffer, {writer.buffer.get() + writer.buffer_size, tail_size}}};
  send_batch(id, writer, /*should_flush=*/true);
  add_append(now, id, writer, tail);
}

void AppendBatcher::send_batch(ingest::WriterId id, Writer& writer, bool should_flush) {
  if (!writer.buffer) return;
  writer.size_estimate = writer.get_batch_size() * 5 / 4 + kMinBufferSize;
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
      handle_due_batch(now, id, entry->second);
    }
  }
}

}  // namespace haul::cluster
