#include "server/cluster/append_batcher.h"

#include <algorithm>
#include <bit>

namespace haul::cluster {
namespace {

constexpr std::size_t kMinCapacity = 4 * kKibibyte;
constexpr std::size_t kMaxCapacity = 112 * kKibibyte;
constexpr Duration kDelayPerWriter = 4ms;
constexpr int kTicksPerDelay = 4;

}  // namespace

void AppendBatcher::handle_request(TimePoint now, ingest::IngestRequest request) {
  const ingest::WriterId id = request.writer_id;
  if (const auto* open = std::get_if<ingest::OpenRequest>(&request.body)) {
    writers_[id] = {.expected_size = open->expected_size,
                    .is_urgent = open->priority > 0,
                    .capacity = kMaxCapacity};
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
  if (append.offset != writer.end_offset) send_batch(id, writer, /*should_flush=*/true);
  writer.end_offset = append.offset;
  for (Bytes data = append.data.view; !data.empty();) {
    if (writer.size == writer.capacity) send_batch(id, writer, /*should_flush=*/false);
    if (!writer.buffer) allocate_buffer(writer, data.size());
    const std::size_t size = std::min(data.size(), writer.capacity - writer.size);
    std::copy_n(data.data(), size, writer.buffer.get() + writer.size);
    data = data.subspan(size);
    writer.size += size;
    writer.end_offset += size;
  }
  const bool is_due = writer.is_urgent || writer.end_offset == writer.expected_size;
  if (is_due ? writer.due_time <= now : writer.due_time != kNever) return;
  writer.due_time = is_due ? now : compute_due_time(now);
  due_writers_[writer.due_time].push_back(id);
}

void AppendBatcher::allocate_buffer(Writer& writer, std::size_t append_size) const {
  const std::size_t limit = std::clamp(memory_limit_ / writers_.size(), kMinCapacity, kMaxCapacity);
  writer.capacity = std::min(std::max(writer.capacity, append_size), limit);
  if (writer.end_offset + append_size <= writer.expected_size) {
    writer.capacity =
        std::min<std::uint64_t>(writer.capacity, writer.expected_size - writer.end_offset);
  }
  writer.buffer = std::make_shared_for_overwrite<std::uint8_t[]>(writer.capacity);
}

// Rounded down to a tick, so that all writers' batches share their frames and syncs.
TimePoint AppendBatcher::compute_due_time(TimePoint now) const {
  const Duration delay = std::clamp<Duration>(
      kDelayPerWriter * std::bit_floor(writers_.size() * shard_count_), kMinDelay, kMaxDelay);
  const TimePoint time = now + delay;
  return time - time.time_since_epoch() % (delay / kTicksPerDelay);
}

void AppendBatcher::send_batch(ingest::WriterId id, Writer& writer, bool should_flush) {
  if (writer.size == 0) return;
  const Bytes view(writer.buffer.get(), std::exchange(writer.size, 0));
  writer.capacity =
      view.size() + (view.size() == writer.capacity ? view.size() : view.size() / 4) + kMinCapacity;
  sink_({id, ingest::AppendRequest{
                 writer.end_offset - view.size(), {std::move(writer.buffer), view}, should_flush}});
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
