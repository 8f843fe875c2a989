// Joins each writer's consecutive appends, so that a slow upload costs few messages and wake-ups.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "base/time.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

// Never delays the last byte of an upload, and keeps each writer's order.
class AppendBatcher {
 public:
  // Must not call the batcher.
  using Sink = std::function<void(storage::WriterId, storage::AppendRequest)>;

  AppendBatcher(Duration max_delay, Sink sink) : max_delay_(max_delay), sink_(std::move(sink)) {}

  void add_append(TimePoint now, storage::WriterId writer_id, storage::AppendRequest append,
                  std::uint64_t upload_size);
  void flush_writer(storage::WriterId writer_id);
  void flush_due_writers(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const {
    return deadlines_.empty() ? kNever : deadlines_.begin()->first;
  }

 private:
  struct Batch {
    std::uint64_t offset = 0;
    std::uint64_t size = 0;
    TimePoint deadline;
    std::vector<SharedBytes> chunks;
  };

  Duration max_delay_;
  Sink sink_;
  std::map<storage::WriterId, Batch> batches_;
  std::set<std::pair<TimePoint, storage::WriterId>> deadlines_;
};

}  // namespace haul::cluster
