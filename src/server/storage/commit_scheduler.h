// Decides when received bytes are written, and which uploads share a batch.
#pragma once

#include <absl/container/btree_map.h>

#include "server/storage/active_upload.h"

namespace haul::storage {

// The most that one upload adds to a batch, apart from the chunk that crosses the limit.
inline constexpr std::uint64_t kMaxPieceSize = 8 * kMebibyte;

class CommitScheduler {
 public:
  explicit CommitScheduler(const StoreConfig& config) : config_(config) {}

  // Call whenever the upload's pending bytes, operations or is_busy change.
  void update_upload(ActiveUpload& upload, std::size_t writer_count);
  // Unschedules and returns the uploads of the next batch; empty if none is due.
  std::vector<ActiveUpload*> take_batch(Lane lane, TimePoint now, std::uint64_t buffered_bytes);
  [[nodiscard]] TimePoint get_next_deadline(Lane lane, std::uint64_t buffered_bytes) const;

 private:
  [[nodiscard]] TimePoint compute_due_time(const ActiveUpload& upload,
                                           std::size_t writer_count) const;

  using Queue = absl::btree_map<std::pair<TimePoint, std::uint64_t>, ActiveUpload*>;

  Queue& get_queue(Lane lane) { return lane == Lane::kExpress ? express_queue_ : bulk_queue_; }

  const StoreConfig& config_;
  Queue bulk_queue_;
  Queue express_queue_;
};

}  // namespace haul::storage
