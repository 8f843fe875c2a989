// Joins each writer's appends before they reach the node. Every later step, on each of the three
// replicas, has a cost per append, and a slow truck's ranges are 1 KiB. See
// journal/ingest-shards.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include "base/task.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

// Keeps the order of each writer's requests, and no reference to the bytes that it is given. The
// last bytes of a file, and those of an urgent one, wait only for the next process().
class AppendBatcher final : public Task {
 public:
  // The wait grows from the first to the second with the number of writers. From
  // kMinSharingWriterCount on, a slow writer's batches after its first one wait for kMaxDelay.
  static constexpr std::size_t kMinSharingWriterCount = 4;
  static constexpr Duration kMinDelay = 100ms;
  static constexpr Duration kMaxDelay = 500ms;
  static constexpr Duration kOverloadDelay = 1s;

  // The buffers take at most `memory_limit`, or 4 KiB for each writer. The server has `shard_count`
  // batchers.
  AppendBatcher(std::size_t memory_limit, std::size_t shard_count, ingest::IngestRequestSink sink)
      : memory_limit_(memory_limit), shard_count_(shard_count), sink_(std::move(sink)) {}

  void handle_request(TimePoint now, ingest::IngestRequest request);
  // Call it with each reply, to end the writers that are not closed.
  void observe_reply(const ingest::IngestReply& reply);
  // A slow writer's later batches then wait for kOverloadDelay, which halves its commits.
  void set_overloaded(bool is_overloaded) { is_overloaded_ = is_overloaded; }

  // With kNever, it sends every batch.
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return due_writers_.empty() ? kNever : due_writers_.begin()->first;
  }

 private:
  struct Writer {
    std::uint64_t expected_size = 0;
    bool is_urgent = false;
    // The batch consists of `full_buffers` and the first `buffer_size` bytes of `buffer`.
    std::uint64_t start_offset = 0;
    std::uint64_t end_offset = 0;
    std::vector<SharedBytes> full_buffers;
    std::shared_ptr<std::uint8_t[]> buffer;  // NOLINT(*-avoid-c-arrays)
    std::size_t buffer_capacity = 0;
    std::size_t buffer_size = 0;
    std::size_t size_estimate = 0;  // Of the batch, from the previous one.
    TimePoint start_time;           // Of the batch.
    TimePoint due_time = kNever;
    bool has_flushed = false;

    [[nodiscard]] std::uint64_t get_batch_size() const { return end_offset - start_offset; }
    [[nodiscard]] bool is_awaited() const { return is_urgent || end_offset == expected_size; }
  };

  void add_append(TimePoint now, ingest::WriterId id, Writer& writer,
                  const ingest::AppendRequest& append);
  [[nodiscard]] std::size_t compute_size_limit() const;
  void allocate_buffer(Writer& writer, std::size_t append_size) const;
  [[nodiscard]] TimePoint compute_due_time(TimePoint start_time, bool is_slow) const;
  void schedule_batch(ingest::WriterId id, Writer& writer, TimePoint due_time);
  void handle_due_batch(TimePoint now, ingest::WriterId id, Writer& writer);
  void send_batch(ingest::WriterId id, Writer& writer, bool should_flush);

  const std::size_t memory_limit_;
  const std::size_t shard_count_;
  const ingest::IngestRequestSink sink_;
  absl::flat_hash_map<ingest::WriterId, Writer> writers_;
  // An entry counts only while it has the writer's due_time.
  absl::btree_map<TimePoint, std::vector<ingest::WriterId>> due_writers_;
  bool is_overloaded_ = false;
};

}  // namespace haul::cluster
