// The exporter's side of commits through chunks.
#pragma once

#include "base/recent_table.h"
#include "server/exporter/work/chunk_scrub.h"

namespace haul::exporter {

class ChunkStore final : public catalog::ChunkArchive, public Task {
 public:
  explicit ChunkStore(Context& context);

  // The store's observer.
  void handle_change(const storage::UploadRecord& record);
  [[nodiscard]] const RetryTimer& get_scrub_timer() const { return scrub_.get_timer(); }

  [[nodiscard]] catalog::ChunkSupport get_support() const override;
  [[nodiscard]] const catalog::ChunkLimits& get_limits() const override {
    return context_.config.chunk_limits;
  }
  void write_chunk(catalog::Chunk chunk, std::weak_ptr<const void> owner,
                   Callback<> callback) override;
  void check_chunks(upload::VersionKey key, storage::ChunkSet set, Callback<> callback) override;
  void read_chunks(upload::VersionKey key, storage::ChunkSet set, std::uint64_t offset,
                   Callback<storage::CopyRange> callback) override;

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  [[nodiscard]] TimePoint get_lock_check_time() const;

  Context& context_;
  // Trucks wait for chunks, so a backlog of exports must not take their memory.
  MemoryBudget memory_;
  ChunkScrub scrub_{context_};
  RecentTable<TimePoint> write_times_;  // By version.
  TimePoint lock_check_time_;
  bool are_objects_deletable_ = false;
};

}  // namespace haul::exporter
