#include "server/cluster/replica/repair.h"

#include "base/backoff.h"

namespace haul::cluster {
namespace {

constexpr std::size_t kMaxPendingCount = 32768;
// By urgency. Reads share their channel with appends, which wait behind them.
constexpr std::array<std::uint64_t, 2> kMaxRunningBytes{16 * kMebibyte, 32 * kMebibyte};
// For background repair, while it would take its capacity from uploads.
constexpr std::uint64_t kMaxYieldingBytes = 2 * kMebibyte;
constexpr Duration kTargetReadDuration = 300ms;
constexpr std::uint64_t kMinStepBytes = 512 * kKibibyte;
constexpr Duration kRepairDelay = 1s;
constexpr ExponentialBackoff kRepairBackoff{.first_delay = 50ms, .max_delay = 6400ms};
// Read errors that last this long raise the alert and may end a handoff's wait. The repair goes on.
constexpr std::uint32_t kPersistentErrorRetryCount = 12;
// For about 15 s, a background repair waits for a slow source. Its disk may hang.
constexpr std::uint32_t kSlowSourceRetryCount = 6;
constexpr Duration kMaxRateBurst = 100ms;

// Each checkpoint writes an unrepairable version to a new manifest.
bool differs_only_in_manifest(storage::UploadRecord left, const storage::UploadRecord& right) {
  left.state.manifest = right.state.manifest;
  return left == right;
}

}  // namespace

void RepairQueue::request_repair(const VersionKey& key, Priority priority, std::uint64_t size,
                                 Callback<> callback) {
  const bool is_optional = priority == Priority::kDelayed || priority == Priority::kThirdCopy;
  if (repairs_.size() >= kMaxPendingCount && is_optional) {
    has_overflowed_ = true;
    if (callback) callback(make_error(ErrorCause::kOverloaded, "the repair queue is full"));
    return;
  }
  const auto [position, is_new] = repairs_.try_emplace(key);
  Repair& repair = position->second;
  repair.has_new_request |= size > repair.size;
  repair.size = std::max(repair.size, size);
  repair.is_from_audit |= priority == Priority::kAudit;
  if (priority == Priority::kThirdCopy && is_new) {
    repair.yield_end_time = context_.now + BacklogDetector::kMaxDuration;
  } else if (priority == Priority::kUrgent || priority == Priority::kDelayed) {
    repair.yield_end_time = {};
  }
  if (callback) repair.callbacks.push_back(std::move(callback));
  const bool is_urgent = priority == Priority::kUrgent;
  if (!is_new && !is_urgent) return;
  if (!repair.is_running) queues_[repair.is_urgent].waiting.erase(position);
  repair.is_urgent = is_urgent;
  if (repair.is_running) return;
  const bool is_delayed = is_optional && size == 0;
  schedule_repair(position, context_.now + (is_delayed ? kRepairDelay : 0s));
}

void RepairQueue::handle_record(const storage::UploadRecord& record) {
  const auto position = repairs_.find(record.key);
  const auto concluded = concluded_records_.extract(record.key);
  if (copies_.needs_repair(record)) {
    // A replica that has lost its copy does not yield, so the others need not know of the loss.
    const bool has_lost_copy = record.copy.is_damaged() || record.copy.is_mismatched() ||
                               !record.state.exports.empty() || !record.state.chunk_sets.empty();
    if (position != repairs_.end()) {
      position->second.has_new_request = true;
      if (has_lost_copy) position->second.yield_end_time = {};
    } else if (concluded && differs_only_in_manifest(concluded.mapped(), record)) {
      concluded_records_.emplace(record.key, record);
    } else {
      const bool is_third_copy = !has_lost_copy && !(context_.config.may_be_restored &&
                                                     copies_.may_have_lost_bytes(record));
      request_repair(record.key, is_third_copy ? Priority::kThirdCopy : Priority::kDelayed);
    }
    return;
  }
  if (position == repairs_.end() || position->second.is_running ||
      record.copy.get_intact_size() < position->second.size) {
    return;
  }
  queues_[position->second.is_urgent].waiting.erase(position);
  notify_callbacks(position, {});
  repairs_.erase(position);
}

void RepairQueue::start_due_repairs() {
  for (const bool is_urgent : {true, false}) {
    WaitQueue& queue = queues_[is_urgent];
    while (get_start_time(is_urgent) <= context_.now) {
      const Position repair = queue.waiting.extract(queue.waiting.begin()).value();
      const auto& [key, state] = *repair;
      if (!is_urgent &&
          ((state.size == 0 && is_being_written_(key)) ||
           (context_.now < state.yield_end_time && context_.should_defer_third_copy(key.truck)))) {
        schedule_repair(repair, context_.now + kRepairDelay);
      } else {
        run_step(repair);
      }
    }
  }
}

TimePoint RepairQueue::get_start_time(bool is_urgent) const {
  const WaitQueue& queue = queues_[is_urgent];
  const ServerHealth& health = context_.condition.health;
  const bool yields = !is_urgent && (context_.backlog.has_backlog() ||
                                     (health.busy_session_count > 0 && health.is_saturated()));
  const std::uint64_t window_size =
      is_urgent ? kMaxRunningBytes[true] : std::max(background_window_size_, kMaxYieldingBytes);
  const std::uint64_t max_bytes = std::min(yields ? kMaxYieldingBytes : window_size,
                                           context_.config.max_replica_buffered_bytes / 2);
  if (!context_.placement || queue.waiting.empty() ||
      queue.running_count * std::max(step_bytes_, kMinStepBytes) >= max_bytes) {
    return kNever;
  }
  const TimePoint due_time = (*queue.waiting.begin())->second.due_time;
  return is_urgent ? due_time : std::max(due_time, next_background_time_);
}

TimePoint RepairQueue::get_next_deadline() const {
  return std::min(get_start_time(true), get_start_time(false));
}

std::size_t RepairQueue::get_pending_count() const {
  return static_cast<std::size_t>(
      std::ranges::count_if(repairs_, [](const auto& entry) { return !entry.second.is_counted; }));
}

std::string RepairQueue::describe_failure() const {
  std::string first_failure;
  for (const auto& [key, repair] : repairs_) {
    if (repair.failure.empty()) continue;
    if (blocks_handoff(key, repair)) return "the handoff waits: " + repair.failure;
    if (first_failure.empty()) first_failure = repair.failure;
  }
  return first_failure;
}

bool RepairQueue::blocks_handoff(const VersionKey& key, const Repair& repair) const {
  return repair.is_from_audit &&
         context_.placement->get_replicas(key.truck).is_gaining(context_.self);
}

bool RepairQueue::has_room_for_page() const { return repairs_.size() < kMaxPendingCount / 2; }

bool RepairQueue::has_pending_handoff_repair() const {
  return std::ranges::any_of(
      repairs_, [&](const auto& entry) { return blocks_handoff(entry.first, entry.second); });
}

bool RepairQueue::does_handoff_lack_space() const {
  return std::ranges::any_of(repairs_, [&](const auto& entry) {
    return entry.second.lacks_space &&
           context_.placement->get_replicas(entry.first.truck).is_gaining(context_.self);
  });
}

void RepairQueue::schedule_repair(Position repair, TimePoint due_time) {
  HAUL_CHECK(!repair->second.is_running);
  repair->second.due_time = due_time;
  queues_[repair->second.is_urgent].waiting.insert(repair);
}

RepairAttempt::SourcePolicy RepairQueue::select_source_policy(const Repair& repair) {
  using Policy = RepairAttempt::SourcePolicy;
  // The store accepts only this copy's content, which the comparison might never select.
  if (repair.has_forked) return Policy::kFirstReply;
  return repair.size == 0 && repair.retry_count < kSlowSourceRetryCount ? Policy::kCompareAll
                                                                        : Policy::kComparePrompt;
}

void RepairQueue::run_step(Position repair) {
  Repair& state = repair->second;
  state.is_running = true;
  state.has_new_request = false;
  if (!state.attempt)
    state.attempt = std::make_shared<RepairAttempt>(context_, copies_, repair->first);
  WaitQueue& queue = queues_[state.is_urgent];
  ++queue.running_count;
  state.attempt->run_step(state.size, select_source_policy(state),
                          [this, repair, &queue](const Expected<RepairAttempt::Step>& step) {
                            --queue.running_count;
                            repair->second.is_running = false;
                            if (step) return handle_step(repair, *step);
                            handle_failure(repair, step.error());
                          });
}

// On a slow link, the appends of other servers' trucks would wait for seconds behind the reads.
void RepairQueue::adjust_background_window(Duration read_duration, std::uint64_t fetched_bytes) {
  const auto has_waiting_trucks = [this](const ServerEntry& server) {
    const PeerLink* link = context_.links.find_link(compute_server_id(server.name));
    const ServerCondition& condition = link != nullptr ? link->get_condition() : context_.condition;
    return condition.health.backlog_session_count > 0;
  };
  const bool is_delaying =
      read_duration > kTargetReadDuration &&
      std::ranges::any_of(context_.placement->get_map().servers, has_waiting_trucks);
  const std::uint64_t size = std::max(background_window_size_, kMaxYieldingBytes);
  background_window_size_ = is_delaying ? size - std::min(size, fetched_bytes)
                                        : std::min(size + fetched_bytes, kMaxRunningBytes[false]);
}

void RepairQueue::handle_step(Position repair, const RepairAttempt::Step& step) {
  context_.counters.repaired_byte_count += step.fetched_bytes;
  adjust_background_window(step.read_duration, step.fetched_bytes);
  repair->second.lacks_space = false;
  repair->second.read_error_count = 0;
  repair->second.is_counted &= step.fetched_bytes == 0;
  if (step.fetched_bytes > 0) step_bytes_ = (3 * step_bytes_ + step.fetched_bytes) / 4;
  if (!repair->second.is_urgent) {
    next_background_time_ =
        std::max(next_background_time_, context_.now - kMaxRateBurst) +
        from_seconds(static_cast<double>(step.fetched_bytes) /
                     static_cast<double>(context_.config.repair_bytes_per_second));
  }
  // Appends can continue from the requested size. A repair that followed the growing upload would
  // fetch the same bytes again, and never catch up under load.
  Repair& state = repair->second;
  const storage::Copy& copy = state.attempt->get_record().copy;
  if (!step.is_finished && state.size > 0 && get_usable_size(copy) >= state.size &&
      !copy.is_damaged()) {
    state.attempt.reset();
    state.size = 0;
    state.is_urgent = false;
    notify_callbacks(repair, {});
    return schedule_repair(repair, context_.now + kRepairDelay);
  }
  // The earlier due time lets a started copy finish before others start.
  if (!step.is_finished || repair->second.has_new_request) {
    return schedule_repair(repair, repair->second.due_time);
  }
  notify_callbacks(repair, {});
  repairs_.erase(repair);
}

void RepairQueue::handle_failure(Position repair, const Error& error) {
  Repair& state = repair->second;
  state.lacks_space = state.attempt->lacks_space();
  const bool is_forked = state.attempt->is_forked();
  state.has_forked |= is_forked;
  state.read_error_count = error.cause == ErrorCause::kIo ? state.read_error_count + 1 : 0;
  storage::UploadRecord record = std::exchange(state.attempt, nullptr)->get_record();
  if (state.retry_count >= kPersistentErrorRetryCount) state.failure = error.message;
  notify_callbacks(repair, make_unexpected(error));
  // Whoever still waits repeats the request. A requested size may not have been synced anywhere.
  state.is_urgent = false;
  const bool was_requested = std::exchange(state.size, 0) > 0;
  const bool is_conclusive = !was_requested && !state.has_new_request;
  const bool is_absent = error.cause == ErrorCause::kNotFound;
  const bool is_damaged =
      error.cause == ErrorCause::kDamaged ||
      (error.cause == ErrorCause::kIo && state.retry_count >= kPersistentErrorRetryCount);
  const bool is_missing = is_damaged || error.cause == ErrorCause::kTimeout;
  if (is_conclusive && (is_absent || is_damaged) && !std::exchange(state.is_counted, true)) {
    ++context_.counters.unrepairable_count;
  }
  // A damaged source may become readable again. Absent bytes return only with a change of state.
  if (is_conclusive && is_absent) {
    if (concluded_records_.size() < kMaxPendingCount) {
      concluded_records_[repair->first] = std::move(record);
    }
    copies_.request_size_check(repair->first);
    repairs_.erase(repair);
  } else if ((is_missing || error.cause == ErrorCause::kUnavailable) &&
             blocks_handoff(repair->first, state)) {
    const bool is_persistent = (error.cause == ErrorCause::kDamaged && !is_forked) ||
                               state.read_error_count > kPersistentErrorRetryCount;
    SourceFault fault = SourceFault::kUnavailable;
    if (is_missing) fault = is_forked ? SourceFault::kFork : SourceFault::kMissing;
    check_handoff_need(repair, is_persistent ? SourceFault::kUnreadable : fault);
  } else if (was_requested && (is_absent || is_damaged) && !state.is_counted) {
    // The next request could otherwise precede the end of every backoff, and no attempt conclude.
    schedule_repair(repair, context_.now + kRepairBackoff.first_delay);
  } else {
    retry_repair(repair);
  }
}

void RepairQueue::check_handoff_need(Position repair, SourceFault fault) {
  try_exempt_from_handoff(
      context_, copies_, repair->first, fault,
      [this, key = repair->first, map_version = context_.get_map_version()] {
        const auto position = repairs_.find(key);
        if (position != repairs_.end() && map_version == context_.get_map_version()) {
          position->second.is_from_audit = false;
        }
      });
  retry_repair(repair);
}

void RepairQueue::notify_callbacks(Position repair, const Expected<>& result) {
  for (Callback<>& callback : std::exchange(repair->second.callbacks, {})) {
    context_.defer_callback(std::move(callback))(result);
  }
}

void RepairQueue::retry_repair(Position repair) {
  schedule_repair(repair, context_.now + kRepairBackoff.get_delay(repair->second.retry_count++));
}

}  // namespace haul::cluster
