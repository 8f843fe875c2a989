#include "server/exporter/work/work_planner.h"

#include "server/exporter/core/operation.h"
#include "server/exporter/core/version_rules.h"
#include "server/exporter/work/chunk_deletion.h"
#include "server/exporter/work/event_delivery.h"
#include "server/exporter/work/object_check.h"
#include "server/exporter/work/version_export.h"
#include "server/exporter/work/version_purge.h"

namespace haul::exporter {
namespace {

// Each size has its own slots, so that huge files delay no small one. The smaller a file is, the
// more of its time goes to round trips and commits. An eviction that waited behind exports would
// have to download its object.
enum SlotClass : std::size_t { kSmall, kSinglePart, kMultipart, kPromptEviction };
constexpr std::uint64_t kMaxSmallSize = kMebibyte;
constexpr std::size_t kSmallSlotFactor = 128;
constexpr std::size_t kSinglePartSlotFactor = 16;
constexpr std::size_t kMaxSlotCount = 1024;
constexpr std::size_t kPromptEvictionSlotCount = 256;
constexpr std::size_t kEventSlotCount = 32;

// A replica waits for the one before it as if that exported at this rate.
constexpr std::uint64_t kAssumedBytesPerSecond = 16 * kMebibyte;
// The server that commits a tombstone purges it itself.
constexpr Duration kPurgeDelay = 1s;
// A request cannot be recalled, so a purge is repeated for this long if a write may be in progress.
constexpr Duration kLateWritePeriod = 5min;
constexpr Duration kCatchUpPollInterval = 1s;
// For a truck that reaches its quota meanwhile. The end of the yield starts a scan at once.
constexpr Duration kYieldPollInterval = 10s;
// A prefix is examined again after this long, since the clock may have been set or the disk filled.
constexpr Duration kMaxIdleWait = 10min;
// Replaces partial_idle_time while uploads are refused, so that abandoned prefixes do not block
// them.
constexpr Duration kShortageIdleTime = 5min;

// A migrated completion has no time.
std::int64_t get_completion_seconds(const storage::UploadRecord& record,
                                    const storage::Completion& completion) {
  return completion.unix_seconds != 0 ? completion.unix_seconds : record.update_unix_seconds;
}

}  // namespace

WorkQueue WorkPlanner::make_export_queue() {
  const std::size_t concurrency = context_.config.concurrency;
  return {"an export",
          {std::min(concurrency * kSmallSlotFactor, kMaxSlotCount),
           std::min(concurrency * kSinglePartSlotFactor, kMaxSlotCount), concurrency,
           kPromptEvictionSlotCount},
          {std::bind_front(&WorkPlanner::find_export_work, this),
           std::bind_front(&WorkPlanner::run_export_work, this), [this](std::size_t class_index) {
             return class_index == kMultipart ? context_.sent_part_count : 0;
           }}};
}

WorkQueue WorkPlanner::make_event_queue() {
  return {"an event",
          {kEventSlotCount},
          {std::bind_front(&WorkPlanner::find_event_work, this),
           [this](const storage::UploadRecord& record, Callback<> callback) {
             deliver_events(context_, manifests_, record.key, std::move(callback));
           }}};
}

std::optional<Work> WorkPlanner::find_export_work(const storage::UploadRecord& record) {
  // It awaits its first byte, or has returned from a catalog segment.
  const bool has_had_no_copy =
      record.update_unix_seconds == 0 &&
      (record.state.seal ? record.state.seal->size > 0 : !record.state.is_removed());
  const bool is_inherited = !has_had_no_copy &&
                            record.update_unix_seconds <= max_inherited_unix_seconds_ &&
                            context_.jobs.get_time() - start_time_ < kLateWritePeriod;
  if (is_inherited && !has_recent_write(record.key)) {
    write_end_times_.set_value(hash_key(record.key), start_time_);
  }
  std::optional<Work> work = plan_export(record);
  // The replicas' delays start afterwards, so that they do not all export at its end.
  if (work && should_yield(record, *work)) work->postponement = kYieldPollInterval;
  if (!work && has_deletable_chunks(record.state))
    work = add_replica_delay({}, record.key.truck, 0);
  if (!work) work = plan_delete_check(record);
  const bool has_events =
      context_.event_sender != nullptr &&
      (!std::ranges::all_of(record.state.completions, &storage::Completion::is_notified) ||
       needs_removal_event(context_, record.state));
  if (!work && !has_events) context_.store.mark_processed(record, [](const Expected<>&) {});
  return work;
}

// A prompt eviction spares a download. A version with chunks may have no second copy.
bool WorkPlanner::should_yield(const storage::UploadRecord& record, const Work& work) const {
  return context_.coordinator.should_exports_yield() && work.postponement == Duration() &&
         work.class_index != kPromptEviction && record.state.is_live() &&
         !needs_purge(record.state) && record.state.find_chunks() == nullptr &&
         !context_.store.needs_space(record.key.truck) &&
         !context_.coordinator.is_urgent_version(record.key);
}

std::optional<Work> WorkPlanner::plan_export(const storage::UploadRecord& record) const {
  const storage::UploadState& state = record.state;
  const std::string& truck = record.key.truck;
  // The record stays unprocessed, which is how the coordinator finds it after a restart.
  if (state.has_pending_intent()) return Work{.postponement = kMaxIdleWait};
  if (state.is_removed() && context_.purged_keys.contains(record.key)) {
    return Work{.postponement = kPurgeDelay};
  }
  const std::int64_t age_seconds = context_.store.get_unix_seconds() - record.update_unix_seconds;
  const bool is_recent = std::abs(age_seconds) < kLateWritePeriod / 1s;
  // The state cannot show such a write if another replica's export has overtaken it.
  const bool has_late_write = state.is_removed() && state.kept_attempt < state.removed_attempt &&
                              has_recent_write(record.key);
  const bool may_get_object = is_recent && may_get_late_object(state);
  // An unread manifest may record that other hosts have written the same key again.
  if ((has_late_write || may_get_object) && !needs_purge(state) &&
      !context_.archive.is_index_complete()) {
    return Work{.postponement = kCatchUpPollInterval};
  }
  if (has_late_write) {
    Work work = add_replica_delay({}, truck, 0);
    work.delay = kPurgeDelay;
    return work;
  }
  if (needs_purge(state) || may_get_object) {
    return add_replica_delay({.delay = kPurgeDelay}, truck, 0);
  }
  const std::uint64_t size = record.copy.get_stored_size();
  if (!state.is_live() || (!state.is_complete() && size == 0)) return std::nullopt;

  Work work;
  if (!state.is_complete()) {
    Duration idle_time = context_.config.partial_idle_time;
    // A stream ends for good if its truck times out while the prefix is read back.
    const bool is_stream = state.expected_size == 0 && state.modification_time_ns == 0;
    if (!is_stream && context_.may_evict() && context_.store.needs_space(truck)) {
      idle_time = std::min(idle_time, kShortageIdleTime);
    }
    const std::int64_t wait_seconds = idle_time / 1s - age_seconds;
    if (wait_seconds > idle_time / 1s) {
      work.delay = idle_time;  // The clock was set back.
    } else if (wait_seconds > 0) {
      return Work{.postponement = std::min(wait_seconds, kMaxIdleWait / 1s) * 1s};
    }
  }
  const bool must_write = needs_object(state, record.copy);
  if ((must_write || !context_.target->has_reliable_tags()) && size > kMaxSmallSize) {
    work.class_index = size > context_.config.part_bytes ? kMultipart : kSinglePart;
  }
  const storage::ExportRecord* object = find_covering_object(state, record.copy);
  if (must_write || (object != nullptr && needs_manifest(state))) {
    if (state.is_complete()) {
      work.start_unix_seconds = get_completion_seconds(record, state.completions.back());
    }
    work = add_replica_delay(work, truck, must_write ? size : 0);
    // No other replica has a copy.
    if (state.is_complete() && record.staging_attempt.is_set() && state.find_chunks() != nullptr &&
        state.find_chunks()->get_size() == size)
      work.delay = {};
    return work;
  }
  // The scrub requeues skipped evictions only if it has run while the target was not external.
  // Until it can, the queue is paused and keeps them.
  const bool is_undecided = context_.config.evict && context_.is_export_paused();
  if (object == nullptr || state.is_retained(*object) || size == 0 ||
      !(context_.may_evict() || is_undecided))
    return std::nullopt;
  work = add_replica_delay(work, truck, 0);
  work.delay = {};  // Every replica evicts its own copy.
  if (context_.target->has_reliable_tags() && is_recently_exported(context_, state)) {
    work.class_index = kPromptEviction;
  }
  return work;
}

void WorkPlanner::run_export_work(const storage::UploadRecord& record, Callback<> callback) {
  if (has_deletable_chunks(record.state) && !plan_export(record))
    return sweep_chunks(context_, record.key, std::move(callback));
  if (const storage::ExportRecord* object = record.state.find_object_with_pending_delete();
      object != nullptr && !plan_export(record)) {
    return check_recorded_object(
        context_, record.key, *object, CheckDepth::kTag,
        [callback = std::move(callback)](const Expected<storage::ExportRecord>& current) {
          callback(current || current.error().cause == ErrorCause::kDamaged ? Expected<>()
                                                                            : get_outcome(current));
        });
  }
  if (!needs_purge(record.state) && !record.state.is_removed()) {
    return run_export(record, std::move(callback));
  }
  purge_version(
      context_, manifests_, record.key, record.state.seal,
      [callback = std::move(callback)](const auto& result) { callback(get_outcome(result)); });
}

// If the DELETE takes effect after all, the committed loss resumes the removal.
std::optional<Work> WorkPlanner::plan_delete_check(const storage::UploadRecord& record) {
  if (record.state.find_object_with_pending_delete() == nullptr) return std::nullopt;
  const std::uint64_t ballot = record.state.removal_intent.accepted.ballot;
  const TimePoint now = context_.jobs.get_time();
  const TimePoint refusal_time = refusal_times_.find_value(ballot).value_or(now);
  refusal_times_.set_value(ballot, refusal_time);
  return now - refusal_time < kLateWritePeriod ? std::optional(Work{}) : std::nullopt;
}

// A write precedes every purge if each request was answered, and a quorum then has no tombstone.
void WorkPlanner::run_export(const storage::UploadRecord& record, Callback<> callback) {
  if (!needs_object(record.state, record.copy)) {
    return export_version(context_, manifests_, checker_, record, std::move(callback));
  }
  auto check_write = [this, key = record.key, removed_attempt = record.state.removed_attempt,
                      retry_count = context_.target->get_retry_count(),
                      callback = std::move(callback)](const Expected<>& result) {
    const auto finish_export = [this, key, callback, result](bool may_be_late) {
      if (may_be_late) write_end_times_.set_value(hash_key(key), context_.jobs.get_time());
      callback(result);
    };
    if (!result || context_.target->get_retry_count() != retry_count) return finish_export(true);
    context_.coordinator.read_version(
        key, context_.defer_callback([finish_export, removed_attempt](
                                         const Expected<catalog::SizedVersion>& committed) {
          finish_export(!committed || committed->state.removed_attempt > removed_attempt);
        }));
  };
  export_version(context_, manifests_, checker_, record,
                 context_.defer_callback(std::move(check_write)));
}

bool WorkPlanner::has_recent_write(const upload::VersionKey& key) const {
  const std::optional<TimePoint> end_time = write_end_times_.find_value(hash_key(key));
  return end_time && context_.jobs.get_time() - *end_time < kLateWritePeriod;
}

std::optional<Work> WorkPlanner::find_event_work(const storage::UploadRecord& record) const {
  for (const storage::Completion& completion : record.state.completions) {
    if (!is_event_ready(context_, record.state, completion)) continue;
    return add_replica_delay({.start_unix_seconds = get_completion_seconds(record, completion)},
                             record.key.truck, 0);
  }
  if (!is_removal_event_ready(context_, record.state)) return std::nullopt;
  return add_replica_delay({}, record.key.truck, 0);
}

// A server that is not a current replica may have missed a tombstone, so it does nothing.
Work WorkPlanner::add_replica_delay(Work work, const std::string& truck,
                                    std::uint64_t byte_count) const {
  const std::optional<std::size_t> rank = context_.coordinator.get_replica_rank(truck);
  if (!rank) work.postponement = kCatchUpPollInterval;
  work.delay += rank.value_or(0) * (export_delay_ + byte_count / kAssumedBytesPerSecond * 1s);
  return work;
}

}  // namespace haul::exporter
