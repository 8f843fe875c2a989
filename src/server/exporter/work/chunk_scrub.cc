#include "server/exporter/work/chunk_scrub.h"

#include <algorithm>
#include <array>
#include <utility>

#include "server/exporter/chunks/chunk_format.h"
#include "server/exporter/work/chunk_deletion.h"

namespace haul::exporter {
namespace {

// Every server lists all chunks: 240 requests per pass for 12,000 uploading trucks.
constexpr Duration kMaxChunkScrubInterval = 1h;
constexpr std::array<Duration, 3> kSweepDelays{2s, 30s, 5min};
constexpr std::size_t kMaxScheduledSweepCount = 65536;

}  // namespace

ChunkScrub::ChunkScrub(Context& context)
    : context_(context), is_enabled_(context.config.commit_through_archive) {}

void ChunkScrub::schedule_sweeps(const upload::VersionKey& key) {
  if (sweep_counts_.size() < kMaxScheduledSweepCount && sweep_counts_.try_emplace(key).second)
    sweeps_.emplace(context_.jobs.get_time() + kSweepDelays.front(), key);
}

// A rebuild may yet restore the records of the chunks.
bool ChunkScrub::may_run() const {
  return is_enabled_ && !context_.is_export_paused() && context_.archive.is_index_complete() &&
         context_.coordinator.get_stable_map_version() != 0;
}

TimePoint ChunkScrub::get_next_deadline() const {
  if (!may_run()) return kNever;
  return std::min(timer_.time, sweeps_.empty() ? kNever : sweeps_.begin()->first);
}

void ChunkScrub::process(TimePoint now) {
  if (!may_run()) return;
  while (!sweeps_.empty() && sweeps_.begin()->first <= now) {
    const upload::VersionKey key = std::move(sweeps_.extract(sweeps_.begin()).mapped());
    if (const std::size_t count = ++sweep_counts_[key]; count < kSweepDelays.size()) {
      sweeps_.emplace(now + kSweepDelays[count], key);
    } else {
      sweep_counts_.erase(key);
    }
    sweep_chunks(context_, key, [](const Expected<>&) {});
  }
  if (now < timer_.time) return;
  timer_.time = kNever;
  if (!pending_keys_.empty()) return examine_chunk(pending_keys_.back());
  if (after_) return read_page();
  previous_directories_ = std::exchange(directories_, {});
  after_ = "";
  timer_.time = now + std::min(context_.config.scrub_interval, kMaxChunkScrubInterval);
}

void ChunkScrub::read_page() {
  context_.target->list_objects(
      make_chunk_root(context_.archive.get_layout()), after_.value_or(""),
      context_.defer_callback(std::bind_front(&ChunkScrub::handle_page, this)));
}

void ChunkScrub::handle_page(const Expected<KeyPage>& page) {
  const TimePoint now = context_.jobs.get_time();
  if (!page) return timer_.record_failure("the scrub of the chunks", page.error(), now);
  timer_.record_success();
  timer_.time = now;
  const std::size_t root_length = make_chunk_root(context_.archive.get_layout()).size();
  for (const std::string& key : page->keys) {
    const std::string directory = key.substr(0, key.find('/', root_length));
    if (directories_.insert(directory).second &&
        (!previous_directories_ || previous_directories_->contains(directory))) {
      pending_keys_.push_back(key);
    }
  }
  after_ = page->is_truncated ? std::optional(page->keys.back()) : std::nullopt;
}

void ChunkScrub::examine_chunk(const std::string& object_key) {
  const Callback<> end =
      context_.defer_callback(std::bind_front(&ChunkScrub::end_examination, this));
  context_.target->get_object(
      object_key, 0, kMaxChunkHeaderSize,
      [this, object_key, end](const Expected<ObjectRange>& object) {
        if (!object) return end(make_unexpected(object.error()));
        const std::optional<ChunkHeader> header = decode_chunk_header(object->bytes.view);
        if (!header || !object_key.starts_with(
                           make_chunk_directory(context_.archive.get_layout(), header->key)))
          return end(make_error(ErrorCause::kDamaged, "chunk {} has a damaged header", object_key));
        if (context_.coordinator.get_replica_rank(header->key.truck) != 0U) return end({});
        sweep_chunks(context_, header->key,
                     [this, key = header->key, end](const Expected<>& result) {
                       if (!result && result.error().is_temporary()) schedule_sweeps(key);
                       end(result);
                     });
      });
}

// The next pass repeats a version that fails, so it delays no other.
void ChunkScrub::end_examination(const Expected<>& result) {
  pending_keys_.pop_back();
  timer_.time = context_.jobs.get_time() + context_.config.get_scrub_request_time();
  if (!result && result.error().cause != ErrorCause::kNotFound)
    spdlog::warn("the scrub of the chunks skips a version: {}", result.error().message);
}

}  // namespace haul::exporter
