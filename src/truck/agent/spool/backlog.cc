#include "truck/agent/spool/backlog.h"

#include <utility>

#include "truck/agent/core/file_version.h"
#include "upload/protocol/recording.h"

namespace haul::agent {
namespace {

std::uint64_t count_unsaved_bytes(const Backlog::Entry& entry) {
  const bool is_counted = entry.state != FileState::kRetained &&
                          entry.state != FileState::kTemporary && entry.state != FileState::kHeld;
  return is_counted ? entry.file.stat.size : 0;
}

}  // namespace

// A file is read only once if its stat has lasted for a timestamp granularity before the first
// read. An urgent file does not wait for a coarse one.
std::int64_t QueuedFile::find_recording_start_ns() const {
  return upload::find_recording_start(
      {source_birth_time_ns != 0 ? source_birth_time_ns : stat.birth_time_ns,
       stat.modification_time_ns, rule->segment_duration, rule->follows});
}

TimePoint compute_ready_time(const QueuedFile& file) {
  const Duration granularity =
      std::min(get_timestamp_granularity(file.stat), file.settle_time + kFineGranularity);
  return std::max(file.modification_time + file.settle_time, file.observation_time + granularity);
}

bool Backlog::QueueOrder::operator()(Entries::iterator left, Entries::iterator right) const {
  const auto get_key = [](Entries::iterator position) {
    const QueuedFile& file = position->second.file;
    return std::tie(file.failure_count, file.stat.modification_time_ns, position->first);
  };
  return get_key(left) < get_key(right);
}

void Backlog::put_file(const std::string& path, const QueuedFile& file, FileState state,
                       TimePoint ready_time) {
  const auto [position, is_new] = entries_.try_emplace(path);
  if (!is_new) unlink_entry(position);
  const bool is_held =
      file.is_held() && state != FileState::kRetained && state != FileState::kTemporary;
  position->second = {.file = file,
                      .state = is_held ? FileState::kHeld : state,
                      .timer = is_held ? kNever : ready_time};
  link_entry(position);
}

void Backlog::erase_file(const std::string& path) {
  const auto position = entries_.find(path);
  if (position == entries_.end()) return;
  unlink_entry(position);
  entries_.erase(position);
}

void Backlog::erase_unobserved_files() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    auto& [path, entry] = *position++;
    if (!std::exchange(entry.is_observed, false)) erase_file(path);
  }
}

void Backlog::expire_timers(TimePoint now) {
  while (get_next_deadline() <= now) {
    const auto position = *timers_.begin();
    Entry& entry = position->second;
    if (entry.state == FileState::kTemporary && entry.file.is_held()) {
      put_file(position->first, QueuedFile(entry.file), FileState::kHeld, kNever);
      continue;
    }
    unlink_entry(position);
    entry.state = FileState::kReady;
    entry.upload_class = entry.file.get_class(now);
    entry.timer = now < entry.file.deadline ? entry.file.deadline : kNever;
    link_entry(position);
  }
}

TimePoint Backlog::get_next_deadline() const {
  return timers_.empty() ? kNever : (*timers_.begin())->second.timer;
}

std::vector<QueueKey> Backlog::list_queues() const {
  std::vector<QueueKey> keys;
  keys.reserve(queues_.size());
  for (const auto& [key, queue] : queues_) keys.push_back(key);
  return keys;
}

std::pair<std::string, QueuedFile> Backlog::take_file(QueueKey key, bool takes_newest) {
  const auto& queue = queues_.at(key);
  auto position = *queue.begin();
  if (takes_newest)
    position = *std::prev(queue.lower_bound(position->second.file.failure_count + 1U));
  unlink_entry(position);
  auto node = entries_.extract(position);
  return {std::move(node.key()), node.mapped().file};
}

const Backlog::Entry* Backlog::find_entry(const std::string& path) const {
  const auto position = entries_.find(path);
  return position == entries_.end() ? nullptr : &position->second;
}

void Backlog::link_entry(Entries::iterator position) {
  Entry& entry = position->second;
  ++state_counts_.at(static_cast<std::size_t>(entry.state));
  unsaved_bytes_ += count_unsaved_bytes(entry);
  if (entry.timer != kNever) timers_.insert(position);
  if (entry.state != FileState::kReady) return;
  ready_bytes_ += entry.file.stat.size;
  queues_[{entry.upload_class, entry.file.is_bulk()}].insert(position);
}

void Backlog::unlink_entry(Entries::iterator position) {
  const Entry& entry = position->second;
  --state_counts_.at(static_cast<std::size_t>(entry.state));
  unsaved_bytes_ -= count_unsaved_bytes(entry);
  timers_.erase(position);
  if (entry.state != FileState::kReady) return;
  ready_bytes_ -= entry.file.stat.size;
  const auto queue = queues_.find({entry.upload_class, entry.file.is_bulk()});
  queue->second.erase(position);
  if (queue->second.empty()) queues_.erase(queue);
}

}  // namespace haul::agent
