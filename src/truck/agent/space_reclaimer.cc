#include "truck/agent/space_reclaimer.h"

#include <spdlog/spdlog.h>

namespace haul::agent {
namespace {

constexpr std::size_t kMaxRemovalCount = 4096;

}  // namespace

void SpaceReclaimer::check_space() {
  if (!removals_.empty() || std::exchange(is_measuring_, true)) return;
  jobs_.submit_job(
      [file_system = context_.config.file_system] { return file_system->read_space(); },
      [this](const Expected<SpoolSpace>& space) {
        is_measuring_ = false;
        space_ = space.value_or(SpoolSpace{});
        const std::uint64_t minimum = context_.config.spool.min_free_bytes;
        if (space && has_scanned_spool_ && space_.free_bytes < minimum) {
          drop_oldest_files(minimum - space_.free_bytes);
        }
      });
}

void SpaceReclaimer::handle_scan_end() {
  has_scanned_spool_ = true;
  skipped_paths_.clear();
}

void SpaceReclaimer::drop_oldest_files(std::uint64_t byte_count) {
  std::map<std::pair<std::int64_t, std::string>, FileStat> oldest_files;
  const auto add_candidate = [&](const std::string& path, const QueuedFile& file) {
    if (!file.rule->is_expendable || file.is_requested || file.stat.device != space_.device ||
        skipped_paths_.contains(path)) {
      return;
    }
    oldest_files[{file.stat.modification_time_ns, path}] = file.stat;
    if (oldest_files.size() > kMaxRemovalCount) oldest_files.erase(std::prev(oldest_files.end()));
  };
  for (const auto& [path, entry] : backlog_.get_entries()) {
    const bool is_finished =
        entry.state != FileState::kSettling && entry.state != FileState::kTemporary &&
        (entry.state != FileState::kHeld || context_.now >= compute_ready_time(entry.file));
    if (is_finished) add_candidate(path, entry.file);
  }
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    if (transfer->is_finished() && transfer->is_in_spool() && !transfer->is_saved()) {
      add_candidate(transfer->get_path(), transfer->get_file());
    }
  }
  for (const auto& [key, stat] : oldest_files) {
    if (byte_count == 0) return;
    byte_count -= std::min(byte_count, stat.size);
    drop_file(key.second, stat);
  }
}

void SpaceReclaimer::drop_file(const std::string& path, const FileStat& stat) {
  backlog_.erase_file(path);
  dispatcher_.cancel_transfer(path);
  removals_[path] = context_.remover.remove_file(
      {.path = path, .version = {stat}}, [this, path, stat](const Expected<bool>& result) {
        if (result == true) {
          spdlog::warn("deleted the unsaved file {:?} size={} to keep spool.min_free_space={}",
                       path, stat.size, context_.config.spool.min_free_bytes);
          TruckState& truck = context_.store.edit_truck_state();
          ++truck.dropped_file_count;
          truck.dropped_bytes += stat.size;
          truck.last_drop_unix_seconds = 0;
        } else {
          skipped_paths_.insert(path);
        }
        removals_.erase(path);
      });
}

}  // namespace haul::agent
