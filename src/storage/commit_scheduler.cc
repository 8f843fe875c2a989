#include "storage/commit_scheduler.h"

#include <algorithm>

namespace haul::storage {
namespace {

constexpr std::uint64_t kMaxBatchSize = 12 * kMebibyte;
// A piece of this size has a negligible fixed cost, so waiting gains nothing.
constexpr std::uint64_t kFullPieceSize = kMebibyte;
// A smaller piece wastes much of its last block, so it waits for the longest interval.
constexpr std::uint64_t kSmallPieceSize = 32 * kKibibyte;
constexpr Duration kIntervalPerWriter = 1ms;
// Due times are rounded to this fraction of the interval, so that uploads share batches.
constexpr int kBatchesPerInterval = 8;

}  // namespace

TimePoint CommitScheduler::compute_due_time(const ActiveUpload& upload,
                                            std::size_t writer_count) const {
  if (upload.is_busy || upload.pending_size == 0) return kNever;
  if (upload.received_size == upload.get_identity().size || !upload.operations.empty()) {
    return TimePoint{};
  }
  if (upload.pending_size >= kFullPieceSize) return upload.first_pending_time;
  Duration interval = config_.max_commit_interval;
  if (upload.pending_size >= kSmallPieceSize) {
    const Duration scaled = kIntervalPerWriter * std::bit_floor(writer_count);
    interval = std::min(interval, std::max(scaled, config_.min_commit_interval));
  }
  const TimePoint due_time = upload.first_pending_time + interval;
  return due_time - due_time.time_since_epoch() % (interval / kBatchesPerInterval + 1ns);
}

void CommitScheduler::update_upload(ActiveUpload& upload, std::size_t writer_count) {
  const TimePoint due_time = compute_due_time(upload, writer_count);
  if (due_time == upload.due_time) return;
  if (upload.due_time != kNever) queue_.erase({upload.due_time, upload.serial_number});
  upload.due_time = due_time;
  if (due_time != kNever) queue_.insert({{due_time, upload.serial_number}, &upload});
}

std::vector<ActiveUpload*> CommitScheduler::take_batch(TimePoint now,
                                                       std::uint64_t buffered_bytes) {
  std::vector<ActiveUpload*> batch;
  std::uint64_t batch_size = 0;
  while (batch_size < kMaxBatchSize && get_next_deadline(buffered_bytes) <= now) {
    ActiveUpload* upload = queue_.begin()->second;
    queue_.erase(queue_.begin());
    upload->due_time = kNever;
    batch_size += std::min(upload->pending_size, kMaxPieceSize);
    batch.push_back(upload);
  }
  return batch;
}

TimePoint CommitScheduler::get_next_deadline(std::uint64_t buffered_bytes) const {
  if (queue_.empty()) return kNever;
  return buffered_bytes > config_.max_buffered_bytes ? TimePoint{} : queue_.begin()->first.first;
}

}  // namespace haul::storage
