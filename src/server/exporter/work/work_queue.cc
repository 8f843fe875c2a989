#include "server/exporter/work/work_queue.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/backoff.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxWaitingCount = 2048;  // Of each class.
// A truck with fewer waiting entries is admitted even if others have filled the class.
constexpr std::size_t kMinWaitingCountPerTruck = 8;
constexpr std::size_t kQuarantineSlotCount = 64;
constexpr std::size_t kQuarantineSlotCountPerTruck = 4;
constexpr std::size_t kMaxQuarantinedCountPerTruck = 64;
constexpr Duration kQuarantineInterval = 150ms;  // Between starts, until one succeeds.
// So the rate doubles with each round of successes, even if they arrive together with one manifest.
constexpr std::size_t kQuarantineStartsPerSuccess = 2;
constexpr ExponentialBackoff kTemporaryBackoff{.first_delay = 500ms, .max_delay = 30s};
constexpr ExponentialBackoff kPermanentBackoff{.first_delay = 5s, .max_delay = 5min};
// While work is deferred, a scan follows at least this often, and refreshes its age.
constexpr Duration kMaxScanInterval = 30s;
constexpr Duration kStallCheckInterval = 10s;
constexpr std::size_t kMaxStalledCount = 64;  // Of each class.
constexpr Duration kLogInterval = 10s;

std::int64_t select_older(std::int64_t left, std::int64_t right) {
  return left == 0 || right == 0 ? left + right : std::min(left, right);
}

}  // namespace

WorkQueue::WorkQueue(std::string name, const std::vector<std::size_t>& slot_counts,
                     Handlers handlers)
    : name_(std::move(name)),
      handlers_(std::move(handlers)),
      quarantine_{
          FairQueue<Entries::iterator>(kQuarantineSlotCount, kQuarantineSlotCountPerTruck)} {
  for (const std::size_t slot_count : slot_counts) {
    classes_.push_back({FairQueue<Entries::iterator>(slot_count)});
  }
}

void WorkQueue::handle_change(const storage::UploadRecord& record, TimePoint now) {
  const auto entry = entries_.find(record.key);
  if (entry == entries_.end()) return handle_record(record, now);
  entry->second.has_changed |= std::exchange(entry->second.record, record) != record;
}

bool WorkQueue::has_room(std::size_t record_count) const {
  return std::ranges::all_of(classes_, [&](const WorkClass& work_class) {
    return work_class.slots.get_waiting_count() + record_count <= kMaxWaitingCount;
  });
}

void WorkQueue::handle_record(const storage::UploadRecord& record, TimePoint now) {
  for (TimerTable* timers : {&delay_starts_, &retries_}) timers->find_timer(record.key);
  if (entries_.contains(record.key)) return;
  const std::optional<Work> work = handlers_.find_work(record);
  if (!work) {
    delay_starts_.erase_timer(record.key);
    retries_.erase_timer(record.key);
    return;
  }
  const TimePoint due_time = work->postponement > Duration()
                                 ? now + work->postponement
                                 : find_due_time(record.key, *work, now);
  if (due_time > now) return defer_work(*work, due_time, now);
  enqueue_entry(entries_.emplace(record.key, Entry{record, *work}).first, now);
}

TimePoint WorkQueue::find_due_time(const upload::VersionKey& key, const Work& work, TimePoint now) {
  TimePoint due_time;
  if (work.delay > Duration()) {
    const TimerTable::Timer* start = delay_starts_.add_timer(key, {now});
    if (start == nullptr) start = &delay_starts_.add_shared_timer(key.truck, {now});
    due_time = start->time + work.delay;
  }
  const TimerTable::Timer* retry = retries_.find_timer(key);
  return retry == nullptr ? due_time : std::max(due_time, retry->time);
}

void WorkQueue::defer_work(const Work& work, TimePoint due_time, TimePoint now) {
  scan_time_ =
      std::min({scan_time_, due_time, now + std::max(kMaxScanInterval, work.postponement)});
  oldest_deferred_ = select_older(oldest_deferred_, work.start_unix_seconds);
}

WorkQueue::WorkClass& WorkQueue::select_class(const Entry& entry) {
  return failing_trucks_.contains(entry.record.key.truck) ? quarantine_
                                                          : classes_[entry.work.class_index];
}

void WorkQueue::enqueue_entry(Entries::iterator entry, TimePoint now) {
  WorkClass& work_class = select_class(entry->second);
  const bool is_quarantined = &work_class == &quarantine_;
  const bool is_first_try = retries_.find_timer(entry->first) == nullptr;
  // Retries leave half of a truck's share to the versions that have not failed themselves.
  const std::size_t truck_count = work_class.slots.get_waiting_count(entry->first.truck);
  const bool is_share_used =
      is_quarantined && truck_count >= kMaxQuarantinedCountPerTruck / (is_first_try ? 1 : 2);
  const std::size_t max_count = kMaxWaitingCount * (truck_count < kMinWaitingCountPerTruck ? 2 : 1);
  if (is_share_used || work_class.slots.get_waiting_count() >= max_count) {
    work_class.has_overflowed = true;
    defer_work(entry->second.work, kNever, now);
    entries_.erase(entry);
    return;
  }
  work_class.slots.push_request(entry->first.truck, {entry}, is_quarantined && is_first_try);
}

void WorkQueue::begin_scan() {
  delay_starts_.begin_scan();
  retries_.begin_scan();
  scan_time_ = kNever;
  previous_oldest_deferred_ = std::exchange(oldest_deferred_, 0);
}

void WorkQueue::end_scan() {
  previous_oldest_deferred_ = 0;
  delay_starts_.end_scan();
  retries_.end_scan();
}

TimePoint WorkQueue::get_start_time(const WorkClass& work_class) const {
  if (is_paused_ || !work_class.slots.has_ready_request()) return kNever;
  return &work_class == &quarantine_ && earned_start_count_ == 0 ? quarantine_start_time_
                                                                 : TimePoint{};
}

TimePoint WorkQueue::get_next_deadline() const {
  TimePoint deadline = results_.empty() ? get_start_time(quarantine_) : TimePoint{};
  for (const WorkClass& work_class : classes_) {
    deadline = std::min({deadline, get_start_time(work_class), work_class.stall_check_time});
  }
  return deadline;
}

void WorkQueue::process(TimePoint now) {
  for (; !results_.empty(); results_.pop_front()) handle_result(results_.front(), now);
  for (std::size_t index = 0; index < classes_.size(); ++index) {
    while (get_start_time(classes_[index]) <= now) start_next(classes_[index], now);
    if (handlers_.get_step_count) release_stalled_slots(index, now);
  }
  while (get_start_time(quarantine_) <= now) start_next(quarantine_, now);
}

void WorkQueue::start_next(WorkClass& work_class, TimePoint now) {
  const auto [truck, request] = work_class.slots.pop_request();
  const auto entry = request.item;
  const bool is_quarantined = &work_class == &quarantine_;
  const std::size_t refill_count = is_quarantined ? 0 : kMaxWaitingCount / 2;
  // A truck whose work stalls never lets the quarantine become empty.
  const std::size_t waiting_count = is_quarantined ? work_class.slots.get_waiting_count(truck)
                                                   : work_class.slots.get_waiting_count();
  if (waiting_count <= refill_count && std::exchange(work_class.has_overflowed, false)) {
    scan_time_ = std::min(scan_time_, now);
    needs_refill_ |= !is_quarantined;
  }
  const bool has_work = handlers_.find_work(entry->second.record).has_value();
  if (!has_work || &select_class(entry->second) != &work_class) {
    work_class.slots.release_capacity(truck);
    if (has_work) return enqueue_entry(entry, now);
    return handle_record(entries_.extract(entry).mapped().record, now);
  }
  if (is_quarantined) {
    quarantine_start_time_ = now + kQuarantineInterval;
    earned_start_count_ -= std::min<std::size_t>(earned_start_count_, 1);
  }
  entry->second.has_changed = false;
  entry->second.slot_class = &work_class;
  handlers_.run_work(entry->second.record, [this, entry, &work_class](Expected<> outcome) {
    results_.push_back({entry, &work_class, std::move(outcome)});
  });
}

void WorkQueue::release_stalled_slots(std::size_t class_index, TimePoint now) {
  WorkClass& work_class = classes_[class_index];
  if (is_paused_ || work_class.slots.get_waiting_count() == 0) {
    work_class.stall_check_time = kNever;
    return;
  }
  const bool is_due = now >= work_class.stall_check_time;
  if (!is_due && work_class.stall_check_time != kNever) return;
  work_class.stall_check_time = now + kStallCheckInterval;
  const std::uint64_t progress = work_class.finished_count + handlers_.get_step_count(class_index);
  if (std::exchange(work_class.checked_progress, progress) != progress || !is_due ||
      !work_class.slots.has_unserved_truck())
    return;
  for (auto& [key, entry] : entries_) {
    if (entry.slot_class != &work_class || work_class.stalled_count == kMaxStalledCount) continue;
    entry.slot_class = nullptr;
    work_class.slots.release_capacity(key.truck);
    ++work_class.stalled_count;
  }
}

void WorkQueue::handle_result(const Result& result, TimePoint now) {
  ++result.work_class->finished_count;
  if (result.entry->second.slot_class != nullptr) {
    result.work_class->slots.release_capacity(result.entry->first.truck);
  } else {
    --result.work_class->stalled_count;
  }
  const Entry entry = std::move(entries_.extract(result.entry).mapped());
  const upload::VersionKey& key = entry.record.key;
  const Expected<>& outcome = result.outcome;
  if (outcome) release_truck(key.truck, now);
  if (outcome && entry.has_changed) {
    retries_.erase_timer(key);
    return handle_record(entry.record, now);
  }
  if (!outcome) record_failure(key, outcome.error(), now);
  const ExponentialBackoff& backoff =
      outcome || outcome.error().is_temporary() ? kTemporaryBackoff : kPermanentBackoff;
  TimerTable::Timer* retry = retries_.add_timer(key, {});
  if (retry == nullptr) return defer_work(entry.work, kNever, now);
  *retry = {now + backoff.get_delay(retry->try_count), retry->try_count + 1, !outcome};
  handle_record(entry.record, now);
}

void WorkQueue::record_failure(const upload::VersionKey& key, const Error& error, TimePoint now) {
  failing_trucks_.insert(key.truck);
  earned_start_count_ /= 2;
  ++failure_count_;
  failure_ = fmt::format("{}: {}", storage::describe_upload(key), error.message);
  if (now < next_log_time_) return;
  next_log_time_ = now + kLogInterval;
  spdlog::warn("{} will be retried: {}", name_, failure_);
}

void WorkQueue::release_truck(const std::string& truck, TimePoint now) {
  if (failing_trucks_.erase(truck) == 0) return;
  earned_start_count_ =
      std::min(earned_start_count_ + kQuarantineStartsPerSuccess, kQuarantineSlotCount);
  if (quarantine_.has_overflowed) scan_time_ = std::min(scan_time_, now);
  for (const auto& request : quarantine_.slots.extract_requests(truck)) {
    enqueue_entry(request.item, now);
  }
}

std::int64_t WorkQueue::get_oldest_unix_seconds() const {
  std::int64_t oldest = select_older(oldest_deferred_, previous_oldest_deferred_);
  for (const auto& [key, entry] : entries_) {
    oldest = select_older(oldest, entry.work.start_unix_seconds);
  }
  return oldest;
}

std::string WorkQueue::get_failure() const { return retries_.has_failure() ? failure_ : ""; }

}  // namespace haul::exporter
