#include "truck/agent/spool/directory_pruner.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "truck/agent/core/spool_path.h"

namespace haul::agent {
namespace {

// Half of the smallest default of fs.inotify.max_user_watches.
constexpr std::uint64_t kMaxDirectoryCount = 4096;
constexpr std::uint64_t kInodesPerDirectory = 4;
// More than a truck has cameras or buses.
constexpr std::size_t kMinSeriesLength = 20;

}  // namespace

void DirectoryPruner::handle_directory(const std::string& directory, bool is_changed) {
  if (directory.empty() || directory.ends_with("lost+found/")) return;
  const auto [entry, is_new] = directories_.try_emplace(directory);
  entry->second = {is_new || is_changed ? context_.now : entry->second.use_time, context_.now};
}

void DirectoryPruner::handle_scan_end(TimePoint start_time) {
  std::erase_if(directories_,
                [&](const auto& entry) { return entry.second.observation_time < start_time; });
}

void DirectoryPruner::prune_directories(const SpoolSpace& space) {
  const std::optional<Duration> timeout = context_.config.spool.empty_directory_timeout;
  const bool has_too_many =
      directories_.size() > kMaxDirectoryCount ||
      (space.inode_count > 0 && directories_.size() > space.inode_count / kInodesPerDirectory);
  if (!timeout && !has_too_many) return;
  const std::set<std::string> series = has_too_many ? list_series_members() : decltype(series){};
  for (auto& [directory, entry] : directories_) {
    const Duration min_idle_time =
        series.contains(directory) ? kDefaultSettleTime : timeout.value_or(Duration::max());
    if (job_count_ >= kMaxDirectoryCount) return;
    if (entry.is_occupied || context_.now - entry.use_time < min_idle_time) continue;
    entry.is_occupied = true;
    ++job_count_;
    jobs_.submit_job([file_system = context_.config.file_system,
                      path = directory] { return file_system->remove_directory(path); },
                     [this, path = directory](const Expected<>& result) {
                       --job_count_;
                       if (result) directories_.erase(path);
                     });
  }
}

std::set<std::string> DirectoryPruner::list_series_members() const {
  std::map<std::string, std::set<std::pair<TimePoint, std::string>>> numbered_children;
  for (const auto& [directory, entry] : directories_) {
    if (std::ranges::any_of(get_base_name(remove_final_slash(directory)), absl::ascii_isdigit)) {
      numbered_children[get_parent_directory(directory)].emplace(entry.use_time, directory);
    }
  }
  std::set<std::string> members;
  for (auto& [parent, children] : numbered_children) {
    if (children.size() < kMinSeriesLength) continue;
    children.erase(std::prev(children.end()));
    for (const auto& [use_time, directory] : children) members.insert(directory);
  }
  return members;
}

}  // namespace haul::agent
