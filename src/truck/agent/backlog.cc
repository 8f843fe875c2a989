#include "truck/agent/backlog.h"

#include "truck/agent/backoff.h"
#include "upload/client/source.h"

namespace haul::agent {
namespace {

constexpr Duration kMinWriterPollInterval = 1s;
constexpr std::uint8_t kMaxFailureCount = 16;

}  // namespace

void Backlog::observe_file(TimePoint now, const Observation& observation) {
  if (const auto file = entries_.find(observation.name); file != entries_.end()) {
    Entry& entry = file->second;
    // A failed removal moves the change time, which must not start another upload.
    const bool is_unchanged =
        observation.version &&
        (entry.state == State::kRetained ? has_same_content(*observation.version, entry.version)
                                         : observation.version == entry.version);
    if (is_unchanged) {
      entry.is_observed = true;
      // The writer may just have closed the file.
      const TimePoint settled_time = now + entry.rule->settle_time - observation.age;
      if (entry.state == State::kSettling && settled_time < entry.timer) {
        set_state(file, State::kSettling, settled_time);
      }
      return;
    }
    erase_file(file);
  }
  if (observation.version) add_file(now, observation);
}

void Backlog::add_file(TimePoint now, const Observation& observation) {
  const Rule& rule = rules_.find_rule(observation.name);
  if (!has_room() && rule.upload_class.priority == 0) {
    has_skipped_file_ = true;
    return;
  }
  Entry entry{.version = *observation.version, .rule = &rule};
  if (rule.deadline && rule.upload_class.link_policy != LinkPolicy::kAny) {
    entry.deadline = now + *rule.deadline - observation.age;
  }
  link_file(entries_.emplace(observation.name, entry).first, State::kSettling,
            now + std::max(rule.settle_time - observation.age, Duration{}));
}

Backlog::Entries::iterator Backlog::erase_file(Entries::iterator file) {
  if (file->second.state == State::kTaken) revoked_tickets_.push_back(file->second.ticket);
  unlink_file(file);
  return entries_.erase(file);
}

bool Backlog::finish_scan() {
  for (auto file = entries_.begin(); file != entries_.end();) {
    file = std::exchange(file->second.is_observed, false) ? std::next(file) : erase_file(file);
  }
  return std::exchange(has_skipped_file_, false);
}

void Backlog::expire_timers(TimePoint now) {
  while (get_next_deadline() <= now) {
    const auto file = timers_.begin()->second;
    Entry& entry = file->second;
    if (entry.state == State::kTaken) revoked_tickets_.push_back(entry.ticket);
    unlink_file(file);
    if (entry.deadline <= now) {
      entry.is_overdue = true;
      entry.deadline = kNever;
    }
    link_file(file, State::kReady, entry.deadline);
  }
}

TimePoint Backlog::get_next_deadline() const {
  return timers_.empty() ? kNever : timers_.begin()->first.first;
}

std::vector<UploadClass> Backlog::list_ready_classes() const {
  std::vector<UploadClass> classes;
  classes.reserve(queues_.size());
  for (const auto& [upload_class, queue] : queues_) classes.push_back(upload_class);
  return classes;
}

TakenFile Backlog::take_file(UploadClass upload_class) {
  const auto file = queues_.at(upload_class).begin()->second;
  set_state(file, State::kTaken, file->second.deadline);
  return {file->second.ticket, file->first, file->second.version};
}

void Backlog::postpone_file(TimePoint now, const TakenFile& taken) {
  const auto file = find_taken_file(taken);
  if (file == entries_.end()) return;
  set_state(file, State::kSettling,
            now + std::max(file->second.rule->settle_time, kMinWriterPollInterval));
}

std::optional<Duration> Backlog::fail_file(TimePoint now, const TakenFile& taken) {
  const auto file = find_taken_file(taken);
  if (file == entries_.end()) return std::nullopt;
  std::uint8_t& failure_count = file->second.failure_count;
  if (failure_count < kMaxFailureCount) ++failure_count;
  const Duration delay = draw_backoff(failure_count, random_);
  set_state(file, State::kFailed, now + delay);
  return delay;
}

void Backlog::retain_file(const TakenFile& taken) {
  const auto file = find_taken_file(taken);
  if (file != entries_.end()) set_state(file, State::kRetained, kNever);
}

BacklogTotals Backlog::get_totals() const {
  const auto get_count = [&](State state) {
    return state_counts_[static_cast<std::size_t>(state)];
  };
  return {.file_count = entries_.size() - get_count(State::kRetained),
          .byte_count = byte_count_,
          .settling_count = get_count(State::kSettling),
          .failed_count = get_count(State::kFailed),
          .retained_count = get_count(State::kRetained)};
}

UploadClass Backlog::get_class(const Entry& entry) {
  UploadClass upload_class = entry.rule->upload_class;
  if (entry.is_overdue) upload_class.link_policy = LinkPolicy::kAny;
  return upload_class;
}

Backlog::Entries::iterator Backlog::find_taken_file(const TakenFile& taken) {
  const auto file = entries_.find(taken.name);
  return file != entries_.end() && file->second.ticket == taken.ticket ? file : entries_.end();
}

void Backlog::link_file(Entries::iterator file, State state, TimePoint timer) {
  Entry& entry = file->second;
  entry.state = state;
  entry.timer = timer;
  entry.ticket = next_ticket_++;
  ++state_counts_[static_cast<std::size_t>(state)];
  if (state != State::kRetained) byte_count_ += entry.version.size;
  if (timer != kNever) timers_.emplace(std::pair(timer, entry.ticket), file);
  if (state != State::kReady) return;
  queues_[get_class(entry)].emplace(std::pair(entry.version.modification_time_ns, entry.ticket),
                                    file);
}

void Backlog::unlink_file(Entries::iterator file) {
  const Entry& entry = file->second;
  --state_counts_[static_cast<std::size_t>(entry.state)];
  if (entry.state != State::kRetained) byte_count_ -= entry.version.size;
  timers_.erase({entry.timer, entry.ticket});
  if (entry.state != State::kReady) return;
  const auto queue = queues_.find(get_class(entry));
  queue->second.erase({entry.version.modification_time_ns, entry.ticket});
  if (queue->second.empty()) queues_.erase(queue);
}

void Backlog::set_state(Entries::iterator file, State state, TimePoint timer) {
  unlink_file(file);
  link_file(file, state, timer);
}

}  // namespace haul::agent
