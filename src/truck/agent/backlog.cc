#include "truck/agent/backlog.h"

#include <limits>
#include <utility>

namespace haul::agent {
namespace {

std::uint64_t count_unsaved_bytes(const Backlog::Entry& entry) {
  const bool is_counted =
      entry.state != FileState::kRetained && entry.state != FileState::kTemporary;
  return is_counted ? entry.file.stat.size : 0;
}

auto get_queue_position(const Backlog::Entry& entry) {
  return std::tuple(unsigned{entry.file.failure_count}, entry.file.stat.modification_time_ns,
                    entry.sequence);
}

}  // namespace

void Backlog::put_file(const std::string& path, const QueuedFile& file, FileState state,
                       TimePoint ready_time) {
  const auto [position, is_new] = entries_.try_emplace(path);
  if (!is_new) unlink_entry(position->second);
  position->second = {.file = file, .timer = ready_time, .state = state};
  link_entry(position);
}

void Backlog::erase_file(const std::string& path) {
  if (const auto node = entries_.extract(path)) unlink_entry(node.mapped());
}

void Backlog::erase_unobserved_files() {
  for (auto position = entries_.begin(); position != entries_.end();) {
    auto& [path, entry] = *position++;
    if (!std::exchange(entry.is_observed, false)) erase_file(path);
  }
}

void Backlog::expire_timers(TimePoint now) {
  while (get_next_deadline() <= now) {
    const auto position = timers_.begin()->second;
    Entry& entry = position->second;
    unlink_entry(entry);
    entry.state = FileState::kReady;
    entry.upload_class = entry.file.get_class(now);
    entry.timer = now < entry.file.deadline ? entry.file.deadline : kNever;
    link_entry(position);
  }
}

TimePoint Backlog::get_next_deadline() const {
  return timers_.empty() ? kNever : timers_.begin()->first.first;
}

std::vector<QueueKey> Backlog::list_queues() const {
  std::vector<QueueKey> keys;
  keys.reserve(queues_.size());
  for (const auto& [key, queue] : queues_) keys.push_back(key);
  return keys;
}

std::pair<std::string, QueuedFile> Backlog::take_file(QueueKey key, bool takes_newest) {
  const auto& queue = queues_.at(key);
  auto position = queue.begin();
  if (takes_newest) {
    position = std::prev(queue.lower_bound(
        {std::get<0>(position->first) + 1, std::numeric_limits<std::int64_t>::min(), 0}));
  }
  auto node = entries_.extract(position->second);
  unlink_entry(node.mapped());
  return {std::move(node.key()), node.mapped().file};
}

const Backlog::Entry* Backlog::find_entry(const std::string& path) const {
  const auto position = entries_.find(path);
  return position == entries_.end() ? nullptr : &position->second;
}

void Backlog::link_entry(Entries::iterator position) {
  Entry& entry = position->second;
  entry.sequence = next_sequence_++;
  ++state_counts_.at(static_cast<std::size_t>(entry.state));
  unsaved_bytes_ += count_unsaved_bytes(entry);
  if (entry.timer != kNever) timers_.emplace(std::pair(entry.timer, entry.sequence), position);
  if (entry.state != FileState::kReady) return;
  queues_[{entry.upload_class, entry.file.is_bulk()}].emplace(get_queue_position(entry), position);
}

void Backlog::unlink_entry(const Entry& entry) {
  --state_counts_.at(static_cast<std::size_t>(entry.state));
  unsaved_bytes_ -= count_unsaved_bytes(entry);
  timers_.erase({entry.timer, entry.sequence});
  if (entry.state != FileState::kReady) return;
  const auto queue = queues_.find({entry.upload_class, entry.file.is_bulk()});
  queue->second.erase(get_queue_position(entry));
  if (queue->second.empty()) queues_.erase(queue);
}

}  // namespace haul::agent
