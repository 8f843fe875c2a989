#include "server/storage/commit_scheduler.h"

#include <algorithm>

namespace haul::storage {
namespace {

constexpr std::uint64_t kMaxBatchSize = 12 * kMebibyte;
// With one further piece, such a batch fits in a buffer of 2 MiB.
constexpr std::uint64_t kMaxExpressBatchSize = 1280 * kKibibyte;
constexpr std::uint64_t kMaxExpressPieceSize = 512 * kKibibyte;
// A piece of this size does not wait. Four fit in one batch.
constexpr std::uint64_t kFullPieceSize = 3 * kMebibyte;
// A smaller piece wastes much of its last block, so it waits for the longest interval.
constexpr std::uint64_t kSmallPieceSize = 32 * kKibibyte;
constexpr Duration kIntervalPerWriter = 2ms;
// Due times are rounded to this fraction of the interval, so that uploads share batches.
constexpr int kBatchesPerInterval = 8;
// A piece of this size is worth hashing beside others, up to the lane count of update_hashes().
constexpr std::uint64_t kMinParallelHashSize = 128 * kKibibyte;
constexpr std::size_t kHashLaneCount = 16;
// From this many writers on, a flush within a file waits for a multiple of the interval. The pieces
// of all entry servers then share their syncs and the lanes of the hash.
constexpr std::size_t kMinSharingWriterCount = 32;
constexpr Duration kSharedFlushInterval = 32ms;

std::uint64_t get_piece_size(const ActiveUpload& upload) {
  return std::min(upload.pending_size, kMaxPieceSize);
}

bool is_awaited(const ActiveUpload& upload) {
  return upload.has_urgent_writer || !upload.operations.empty() ||
         upload.received_size == upload.expected_size ||
         upload.received_size == upload.get_seal_size();
}

Lane select_lane(const ActiveUpload& upload) {
  return is_awaited(upload) && upload.is_urgent() && upload.pending_size <= kMaxExpressPieceSize
             ? Lane::kExpress
             : Lane::kBulk;
}

}  // namespace

TimePoint CommitScheduler::compute_due_time(const ActiveUpload& upload,
                                            std::size_t writer_count) const {
  if (upload.is_busy || upload.pending_size == 0 || upload.get_copy().is_damaged()) return kNever;
  if (upload.is_urgent()) {
    if (is_awaited(upload) || writer_count < kMinSharingWriterCount ||
        upload.pending_size >= kFullPieceSize) {
      return TimePoint{};
    }
    const TimePoint time = upload.first_pending_time + kSharedFlushInterval;
    return time - time.time_since_epoch() % kSharedFlushInterval;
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
  const Lane lane = select_lane(upload);
  if (due_time == upload.due_time && lane == upload.lane) return;
  if (upload.due_time != kNever)
    get_queue(upload.lane).erase({upload.due_time, upload.serial_number});
  upload.due_time = due_time;
  upload.lane = lane;
  if (due_time != kNever) get_queue(lane).insert({{due_time, upload.serial_number}, &upload});
}

std::vector<ActiveUpload*> CommitScheduler::take_batch(Lane lane, TimePoint now,
                                                       std::uint64_t buffered_bytes) {
  Queue& queue = get_queue(lane);
  const std::uint64_t max_size = lane == Lane::kExpress ? kMaxExpressBatchSize : kMaxBatchSize;
  std::vector<ActiveUpload*> batch;
  std::uint64_t batch_size = 0;
  std::uint64_t largest_size = 0;
  const auto take_upload = [&](auto entry) {
    ActiveUpload& upload = *entry->second;
    upload.due_time = kNever;
    batch_size += round_up(get_piece_size(upload));
    largest_size = std::max(largest_size, get_piece_size(upload));
    batch.push_back(&upload);
    return queue.erase(entry);
  };
  while (batch_size < max_size && get_next_deadline(lane, buffered_bytes) <= now) {
    take_upload(queue.begin());
  }
  if (lane == Lane::kExpress || largest_size < kMinParallelHashSize) return batch;

  // Pieces of a similar size are committed early, to fill the lanes of the hash.
  auto entry = queue.begin();
  for (std::size_t count = 0; count < 2 * kHashLaneCount && entry != queue.end() &&
                              batch.size() < kHashLaneCount && batch_size < kMaxBatchSize;
       ++count) {
    entry = 4 * entry->second->pending_size >= largest_size ? take_upload(entry) : std::next(entry);
  }
  return batch;
}

TimePoint CommitScheduler::get_next_deadline(Lane lane, std::uint64_t buffered_bytes) const {
  if (lane == Lane::kExpress) return express_queue_.empty() ? kNever : TimePoint{};
  if (bulk_queue_.empty()) return kNever;
  return buffered_bytes > config_.max_buffered_bytes ? TimePoint{}
                                                     : bulk_queue_.begin()->first.first;
}

}  // namespace haul::storage
