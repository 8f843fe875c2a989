// The segment files that hold upload data. Each writer appends batches to a segment of its own, so
// a failed sync affects exactly one batch. The space of dropped copies is freed in the background.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <deque>

#include "server/storage/data_batch.h"
#include "server/storage/schema.h"
#include "server/storage/store_config.h"

namespace haul::storage {

// Consecutive extents of one copy.
struct ExtentRange {
  std::uint64_t offset = 0;  // In the upload.
  std::vector<Extent> extents;

  [[nodiscard]] std::uint64_t get_end_offset() const;
};

// Pairs of a segment's number and its size.
using SegmentSizes = std::vector<std::pair<std::uint64_t, std::uint64_t>>;

// kExpress is for the short pieces that a truck waits for: small files, last bytes and urgent
// files. They have batches of their own, and a writer that no bulk batch occupies.
enum class Lane : std::uint8_t { kBulk, kExpress };

class DataLog {
 public:
  DataLog(JobQueue& jobs, FileSystem& file_system, Index& index, const StoreConfig& config);
  // Blocks; call it once, first. Frees the segments and tails that no extent refers to.
  Expected<> load();

  [[nodiscard]] bool has_free_writer(Lane lane) const;
  // Precondition: has_free_writer(). `callback` calls add_extents() for the pieces that it keeps.
  // A small batch of kExpress prefers preallocated space.
  void write(std::vector<BatchPiece> pieces, Lane lane, std::function<void(BatchResult)> callback);
  // Puts the extents, which start at `offset` of the copy, in the index.
  void add_extents(std::uint64_t copy_id, std::uint64_t offset, const std::vector<Extent>& extents);

  // Returns between 1 and kMaxReadSize bytes at `offset`. Damage is ErrorCause::kDamaged, but so
  // is a copy that was dropped meanwhile. Fails only if the extent at `offset` does.
  // Reads no extent that starts `needed_size` or more bytes after `offset`.
  void read(std::uint64_t copy_id, std::uint64_t offset, Callback<CopyRange> callback,
            std::size_t needed_size = kMaxReadSize);

  // `callback` receives false if one of the segments is missing or shorter.
  void check_segments(SegmentSizes sizes, std::function<void(bool)> callback);

  // The extents that read() would read.
  void find_extents(std::uint64_t copy_id, std::uint64_t offset, Callback<ExtentRange> callback);

  [[nodiscard]] std::uint64_t get_next_segment_number() const { return next_segment_number_; }
  // For a segment that the caller writes, and then passes to one of the next two functions.
  std::uint64_t allocate_segment_number() { return next_segment_number_++; }
  void discard_segment(std::uint64_t segment_number) { set_usage(segment_number, {}); }
  // Both ranges hold the same bytes. The old extents become the dropped copy `unused_copy_id`.
  void replace_extents(std::uint64_t copy_id, const ExtentRange& old_range,
                       const ExtentRange& new_range, std::uint64_t unused_copy_id);

  // Call when the record that dropped the copy is durable.
  void reclaim_copy(std::uint64_t copy_id) { garbage_copy_ids_.insert(copy_id); }

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

 private:
  struct SegmentWriter {
    std::shared_ptr<AppendFile> segment;
    std::shared_ptr<AlignedBuffer> buffer = std::make_shared<AlignedBuffer>();
    bool is_busy = false;
    // When the segment's unused zeros are freed; kNever while is_busy or without zeros.
    TimePoint preallocation_expiry_time = kNever;

    [[nodiscard]] std::uint64_t get_preallocated_size() const {
      return segment ? segment->get_preallocated_size() : 0;
    }
  };
  // A dropped copy, and the keys to erase once its space is durably free.
  struct GarbageCopy {
    std::uint64_t copy_id = 0;
    std::vector<Extent> extents;
    std::vector<std::string> keys;
    std::optional<std::uint64_t> open_segment;  // One that holds some of the extents.
  };
  struct Garbage {
    std::vector<GarbageCopy> copies;
    std::size_t key_count = 0;
  };
  struct WaitingRead {
    std::function<Expected<CopyRange>()> job;
    Callback<CopyRange> callback;
  };

  void submit_waiting_read();
  [[nodiscard]] bool is_available(const SegmentWriter& writer, Lane lane) const;
  SegmentWriter& acquire_writer(Lane lane, bool prefers_preallocated);
  void mark_writer_busy(SegmentWriter& writer);
  void release_writer(SegmentWriter& writer, bool has_failed);
  void preallocate_segment(SegmentWriter& writer);
  void free_preallocated_space(SegmentWriter& writer);
  void seal_segment(SegmentWriter& writer, bool has_failed);
  void set_usage(std::uint64_t segment_number, SegmentUsage usage);
  [[nodiscard]] bool is_segment_open(std::uint64_t segment_number) const;
  void collect_garbage(const std::shared_ptr<Garbage>& garbage);
  void free_garbage(const std::shared_ptr<Garbage>& garbage);
  void erase_garbage(const Garbage& garbage, const absl::btree_set<std::uint64_t>& failed_segments);
  void finish_reclaim(Duration delay);

  JobQueue& jobs_;
  FileSystem& file_system_;
  Index& index_;
  std::uint64_t max_segment_bytes_;
  std::vector<SegmentWriter> writers_;  // The last of several is only for Lane::kExpress.
  std::size_t busy_writer_count_ = 0;
  std::deque<WaitingRead> waiting_reads_;
  std::size_t submitted_read_count_ = 0;
  std::uint64_t next_segment_number_ = 1;
  TimePoint next_preallocation_time_;
  absl::btree_map<std::uint64_t, SegmentUsage> usages_;  // Of the segments with extents.
  absl::btree_set<std::uint64_t> garbage_copy_ids_;
  // By open segment. Only its writer may sync a segment, since a sync can consume a write error, so
  // the holes of these copies are not durable yet and are punched again after it is sealed.
  absl::btree_map<std::uint64_t, std::vector<std::uint64_t>> deferred_copy_ids_;
  // Copies in a segment that could not be freed. They wait apart, so that they delay no others.
  absl::btree_set<std::uint64_t> failed_copy_ids_;
  TimePoint failed_retry_time_ = kNever;
  std::uint64_t replacement_count_ = 0;  // Durable calls of replace_extents().
  bool is_reclaiming_ = false;
  TimePoint reclaim_time_;
  TimePoint slow_reclaim_end_time_;  // A reclaim that ends now is followed by none before this.
};

}  // namespace haul::storage
