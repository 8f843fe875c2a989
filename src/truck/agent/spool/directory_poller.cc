#include "truck/agent/spool/directory_poller.h"

#include <algorithm>
#include <utility>

#include "truck/agent/core/spool_path.h"

namespace haul::agent {
namespace {

// The pause between two polls of a volume. It grows with their cost; see
// journal/directory-polls.md.
constexpr Duration kMinPollInterval = 200ms;
constexpr Duration kIntervalPerDirectory = 500us;
constexpr Duration kIntervalPerEntry = 10us;

std::size_t hash_name(const DirectoryEntry& entry) {
  return std::hash<std::string>()(entry.base_name) + (entry.is_directory ? 1 : 0);
}

std::vector<std::size_t> hash_names(const std::vector<DirectoryEntry>& entries) {
  std::vector<std::size_t> hashes(entries.size());
  std::ranges::transform(entries, hashes.begin(), hash_name);
  std::ranges::sort(hashes);
  return hashes;
}

}  // namespace

DirectoryPoller::DirectoryPoller(SpoolContext& context, ChangeHandler change_handler)
    : context_(context),
      change_handler_(std::move(change_handler)),
      jobs_(context.jobs.make_unlimited_executor()) {}

void DirectoryPoller::add_directory(const std::string& directory, std::uint64_t volume_id,
                                    const std::vector<DirectoryEntry>& entries) {
  const auto [position, is_new] = directories_.try_emplace(directory);
  position->second.volume_id = volume_id;
  poll_times_.try_emplace(volume_id, context_.now + kMinPollInterval);
  if (!is_new) return;
  position->second.name_hashes = hash_names(entries);
  for (const DirectoryEntry& entry : entries) add_log(directory, position->second, entry);
}

void DirectoryPoller::add_log(const std::string& path, Directory& directory,
                              const DirectoryEntry& entry) const {
  if (!entry.is_directory && context_.config.spool.rules.find_rule(path + entry.base_name).follows)
    directory.logs.try_emplace(entry.base_name);
}

void DirectoryPoller::process(TimePoint now) {
  for (auto position = poll_times_.begin(); position != poll_times_.end();) {
    const auto [volume_id, time] = *position++;
    if (now >= time) start_polls(volume_id);
  }
}

TimePoint DirectoryPoller::get_next_deadline() const {
  TimePoint deadline = kNever;
  for (const auto& [volume_id, time] : poll_times_) deadline = std::min(deadline, time);
  return deadline;
}

void DirectoryPoller::start_polls(std::uint64_t volume_id) {
  std::vector<Poll> polls;
  Duration interval = kMinPollInterval;
  for (const auto& [path, directory] : directories_) {
    if (directory.volume_id != volume_id) continue;
    polls.push_back({path, directory});
    interval += kIntervalPerDirectory + kIntervalPerEntry * std::ssize(directory.name_hashes);
  }
  if (polls.empty()) return void(poll_times_.erase(volume_id));
  poll_times_[volume_id] = kNever;
  jobs_.submit_job(
      [file_system = context_.config.file_system, polls = std::move(polls)]() mutable {
        for (Poll& poll : polls) poll.read_directory(*file_system);
        return std::move(polls);
      },
      [this, volume_id, interval](std::vector<Poll> results) {
        poll_times_[volume_id] = context_.now + interval;
        for (Poll& poll : results) apply_poll(std::move(poll));
      });
}

void DirectoryPoller::Poll::read_directory(SpoolFileSystem& file_system) {
  const Expected<std::vector<DirectoryEntry>> entries = file_system.list_directory(path);
  is_missing = !entries && entries.error().cause == ErrorCause::kNotFound;
  if (!entries) return;
  const std::vector<std::size_t> old_hashes =
      std::exchange(directory.name_hashes, hash_names(*entries));
  const LogStats old_logs = std::exchange(directory.logs, {});
  for (const DirectoryEntry& entry : *entries) {
    if (!std::ranges::binary_search(old_hashes, hash_name(entry))) new_entries.push_back(entry);
    if (!old_logs.contains(entry.base_name)) continue;
    const Expected<FileStat> stat = file_system.read_stat(path + entry.base_name);
    directory.logs[entry.base_name] = stat ? std::optional(*stat) : std::nullopt;
  }
}

void DirectoryPoller::apply_poll(Poll poll) {
  const auto position = directories_.find(poll.path);
  if (position == directories_.end()) return;
  if (poll.is_missing) {
    directories_.erase(position);
    // It may be created again before the next poll of its parent.
    const auto parent =
        poll.path.empty() ? directories_.end() : directories_.find(get_parent_directory(poll.path));
    if (parent != directories_.end())
      std::erase(parent->second.name_hashes,
                 hash_name({get_base_name(remove_final_slash(poll.path)), true}));
    return;
  }
  Directory& directory = position->second;
  directory.name_hashes = std::move(poll.directory.name_hashes);
  for (const auto& [name, old_stat] : std::exchange(directory.logs, poll.directory.logs)) {
    const auto log = directory.logs.find(name);
    if (log == directory.logs.end() || log->second != old_stat)
      change_handler_(poll.path + name, /*is_directory=*/false);
  }
  for (const DirectoryEntry& entry : poll.new_entries) {
    change_handler_(poll.path + entry.base_name, entry.is_directory);
    add_log(poll.path, directory, entry);
  }
}

}  // namespace haul::agent
