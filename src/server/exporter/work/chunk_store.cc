#include "server/exporter/work/chunk_store.h"

#include <algorithm>
#include <utility>

#include "server/exporter/chunks/chunk_listing.h"
#include "server/exporter/chunks/chunk_transfer.h"
#include "server/exporter/core/operation.h"
#include "server/exporter/work/work_queue.h"

namespace haul::exporter {
namespace {

constexpr Duration kLockCheckInterval = 1min;
constexpr Duration kLockCheckRetryDelay = 1s;
constexpr Duration kRecentWritePeriod = 5min;

}  // namespace

ChunkStore::ChunkStore(Context& context)
    : context_(context),
      memory_(context.config.get_buffer_bytes(), context.config.chunk_limits.chunk_size) {}

// A removal on another server may have listed the chunks before this server's last PUT.
void ChunkStore::handle_change(const storage::UploadRecord& record) {
  const storage::UploadState& state = record.state;
  if (state.chunk_sets.empty()) return;
  scrub_.enable_passes();
  if (!state.is_covered(state.chunk_sets.front().attempt)) return;
  const std::optional<TimePoint> write_time = write_times_.find_value(hash_key(record.key));
  if (write_time && context_.jobs.get_time() - *write_time < kRecentWritePeriod)
    scrub_.schedule_sweeps(record.key);
}

catalog::ChunkSupport ChunkStore::get_support() const {
  if (!context_.config.commit_through_archive || context_.is_single_server)
    return catalog::ChunkSupport::kDisabled;
  return are_objects_deletable_ && context_.may_evict() && !context_.is_export_paused() &&
                 context_.archive.is_location_confirmed()
             ? catalog::ChunkSupport::kReady
             : catalog::ChunkSupport::kUnusable;
}

void ChunkStore::write_chunk(catalog::Chunk chunk, std::weak_ptr<const void> owner,
                             Callback<> callback) {
  context_.jobs.post(
      [this, key = chunk.key] { write_times_.set_value(hash_key(key), context_.jobs.get_time()); });
  auto handle_result = context_.defer_callback(
      [this, key = chunk.key, owner, retry_count = context_.target->get_retry_count(),
       callback = std::move(callback)](const Expected<>& result) {
        const bool was_sent = result || result.error().cause != ErrorCause::kCancelled;
        if (was_sent &&
            (!result || owner.expired() || context_.target->get_retry_count() != retry_count))
          scrub_.schedule_sweeps(key);
        callback(result);
      });
  put_chunk(context_, memory_, std::move(chunk), std::move(owner), std::move(handle_result));
}

void ChunkStore::check_chunks(upload::VersionKey key, storage::ChunkSet set, Callback<> callback) {
  list_chunk_chain(context_, key, set, 0,
                   [callback = std::move(callback)](const Expected<std::vector<ChunkName>>& chain) {
                     callback(get_outcome(chain));
                   });
}

void ChunkStore::read_chunks(upload::VersionKey key, storage::ChunkSet set, std::uint64_t offset,
                             Callback<storage::CopyRange> callback) {
  get_chunks(context_, std::move(key), set, offset, std::move(callback));
}

TimePoint ChunkStore::get_lock_check_time() const {
  return get_support() != catalog::ChunkSupport::kDisabled && context_.archive.is_writable()
             ? lock_check_time_
             : kNever;
}

// Under a default retention, every chunk would stay for its period.
void ChunkStore::process(TimePoint now) {
  memory_.process(now);
  scrub_.process(now);
  if (now < get_lock_check_time()) return;
  lock_check_time_ = kNever;
  context_.target->check_lock(
      "", context_.defer_callback([this](const Expected<catalog::LockStatus>& status) {
        lock_check_time_ =
            context_.jobs.get_time() + (status ? kLockCheckInterval : kLockCheckRetryDelay);
        if (status) are_objects_deletable_ = *status <= catalog::LockStatus::kUnlocked;
      }));
}

TimePoint ChunkStore::get_next_deadline() const {
  return std::min({memory_.get_next_deadline(), scrub_.get_next_deadline(), get_lock_check_time()});
}

}  // namespace haul::exporter
