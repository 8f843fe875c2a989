#include "server/cluster/repair.h"

#include "base/backoff.h"
#include "server/cluster/quorum.h"
#include "server/cluster/read_operation.h"

namespace haul::cluster {
namespace {

constexpr std::size_t kMaxPendingCount = 32768;
// By urgency. Reads share their connections with appends, which wait behind them.
constexpr std::array<std::uint64_t, 2> kMaxRunningBytes{16 * kMebibyte, 32 * kMebibyte};
constexpr std::uint64_t kMinStepBytes = 512 * kKibibyte;
constexpr Duration kRepairDelay = 1s;
constexpr ExponentialBackoff kRepairBackoff{.first_delay = 50ms, .max_delay = 6400ms};
// Each of these reads repeats its request for NodeConfig::operation_timeout.
constexpr std::uint32_t kPersistentErrorReadCount = 5;
constexpr Duration kMaxRateBurst = 100ms;

// What a running repair counts against kMaxRunningBytes.
std::uint64_t get_step_bytes(const storage::UploadIdentity& identity) {
  return std::clamp<std::uint64_t>(identity.size, kMinStepBytes, storage::kMaxReadSize);
}

// For the store, which replaces unreadable extents by itself.
void fetch_for_store(Context& context, const storage::UploadIdentity& identity,
                     std::uint64_t generation, std::uint64_t offset,
                     storage::Callback<SharedBytes> callback) {
  context.post_event([&context, request = ReadRequest{identity, generation, offset},
                      callback = std::move(callback)] {
    read_from_replicas(context, request, ReadSources::kOtherReplicas,
                       [&context, callback](const Expected<SharedBytes>& data) {
                         if (data) context.counters.repaired_byte_count += data->size();
                         callback(data);
                       });
  });
}

}  // namespace

RepairQueue::RepairQueue(Context& context, LocalCopies& copies)
    : context_(context), copies_(copies) {
  context.store.set_replica_reader(std::bind_front(fetch_for_store, std::ref(context)),
                                   context.config.repair_bytes_per_second);
}

void RepairQueue::request_repair(const storage::UploadIdentity& identity, Priority priority,
                                 std::uint64_t generation, std::uint64_t size) {
  const bool is_urgent = priority == Priority::kUrgent;
  if (repairs_.size() >= kMaxPendingCount && priority == Priority::kDelayed) {
    has_overflowed_ = true;
    return;
  }
  const auto [position, is_new] = repairs_.try_emplace(identity);
  Repair& repair = position->second;
  std::tie(repair.generation, repair.size) =
      std::max(std::pair(repair.generation, repair.size), std::pair(generation, size));
  repair.is_from_audit |= priority == Priority::kAudit;
  if (!is_new && !is_urgent) return;
  if (repair.is_running) {
    lanes_[repair.is_urgent].running_bytes -= get_step_bytes(identity);
    repair.is_urgent = true;
    lanes_[true].running_bytes += get_step_bytes(identity);
    return;
  }
  lanes_[repair.is_urgent].waiting.erase(position);
  repair.is_urgent = is_urgent;
  repair.retry_count = 0;
  const bool is_delayed = priority == Priority::kDelayed && generation == 0;
  schedule_repair(position, context_.now + (is_delayed ? kRepairDelay : 0s));
}

void RepairQueue::handle_record(const storage::UploadRecord& record) {
  if (needs_repair(record)) {
    request_repair(record.identity, Priority::kDelayed);
    return;
  }
  const auto position = repairs_.find(record.identity);
  if (position == repairs_.end()) return;
  const Repair& repair = position->second;
  if (!repair.is_running && record.stored_size >= repair.size) {
    lanes_[repair.is_urgent].waiting.erase(position);
    repairs_.erase(position);
  }
}

void RepairQueue::start_due_repairs() {
  for (const bool is_urgent : {true, false}) {
    Lane& lane = lanes_[is_urgent];
    while (get_start_time(is_urgent) <= context_.now) {
      const Position repair = lane.waiting.extract(lane.waiting.begin()).value();
      repair->second.is_running = true;
      lane.running_bytes += get_step_bytes(repair->first);
      copies_.use_copy(
          repair->first, [this, repair](LocalCopy& copy) { run_step(repair, copy); },
          [this, repair] { retry_repair(repair); });
    }
  }
}

TimePoint RepairQueue::get_start_time(bool is_urgent) const {
  const Lane& lane = lanes_[is_urgent];
  if (!context_.placement || lane.waiting.empty() ||
      lane.running_bytes >= kMaxRunningBytes[is_urgent]) {
    return kNever;
  }
  const TimePoint due_time = (*lane.waiting.begin())->second.due_time;
  return is_urgent ? due_time : std::max(due_time, next_background_time_);
}

TimePoint RepairQueue::get_next_deadline() const {
  return std::min(get_start_time(true), get_start_time(false));
}

bool RepairQueue::has_room_for_page() const { return repairs_.size() < kMaxPendingCount / 2; }

bool RepairQueue::has_pending_handoff_repair() const {
  return std::ranges::any_of(repairs_, [&](const auto& entry) {
    return entry.second.is_from_audit &&
           context_.placement->get_replicas(entry.first.truck).gaining == context_.self;
  });
}

void RepairQueue::schedule_repair(Position repair, TimePoint due_time) {
  repair->second.due_time = due_time;
  lanes_[repair->second.is_urgent].waiting.insert(repair);
}

void RepairQueue::run_step(Position repair, LocalCopy& copy) {
  const storage::UploadRecord& record = copy.record;
  const std::uint64_t generation = std::max(copy.write_generation, repair->second.generation);
  const bool is_record_open = get_open_generation(record.state) == generation;
  const bool is_incomplete = is_record_open && needs_repair(record);
  const bool is_requested = repair->second.generation == generation;
  const std::uint64_t target_size = std::max(is_incomplete ? get_expected_size(record) : 0,
                                             is_requested ? repair->second.size : 0);
  const std::uint64_t offset = generation == copy.write_generation ? copy.accepted_size : 0;
  const CopyStatus status = copies_.describe_copy(record, copy.is_unrepairable);
  const bool is_target_durable = is_record_open && status.held_size >= target_size &&
                                 (status.is_verified || target_size < record.identity.size);
  const bool has_work = is_incomplete || (is_requested && !is_target_durable);

  if (!context_.placement->get_replicas(record.identity.truck).contains(context_.self) ||
      (!has_work && offset >= target_size)) {
    finish_repair(repair);
  } else if (offset >= target_size) {
    // Opening a writer verifies a copy that has all its bytes.
    copies_.append_data(copy, generation, offset, {});
    commit_data(repair, /*has_advanced=*/false);
  } else if (copy.refusal) {
    retry_repair(repair);
  } else {
    repair->second.read_state = record.state;
    read_from_replicas(context_, {record.identity, generation, offset}, ReadSources::kOtherReplicas,
                       [this, repair, generation, offset](const Expected<SharedBytes>& data) {
                         store_data(repair, generation, offset, data);
                       });
  }
}

void RepairQueue::store_data(Position repair, std::uint64_t generation, std::uint64_t offset,
                             const Expected<SharedBytes>& data) {
  LocalCopy* copy = copies_.find_copy(repair->first);
  if (copy != nullptr && !data && data.error().cause == ErrorCause::kFailed &&
      !expects_more(copy->record.state, repair->second.read_state)) {
    return handle_unreadable_source(repair, *copy);
  }
  repair->second.unreadable_count = 0;
  if (copy == nullptr || (!data && (data.error().cause != ErrorCause::kNotFound ||
                                    expects_more(copy->record.state, repair->second.read_state)))) {
    retry_repair(repair);
  } else if (data) {
    context_.counters.repaired_byte_count += data->size();
    if (!repair->second.is_urgent) {
      next_background_time_ =
          std::max(next_background_time_, context_.now - kMaxRateBurst) +
          from_seconds(static_cast<double>(data->size()) /
                       static_cast<double>(context_.config.repair_bytes_per_second));
    }
    copies_.append_data(*copy, generation, offset, *data);
    commit_data(repair, /*has_advanced=*/copy->accepted_size > offset);
  } else if (copy->write_generation != generation || get_append_offset(copy->record) != offset) {
    // The answer concerned another state of this copy than its durable one.
    repair->second.size = std::min(repair->second.size, offset);
    repair->second.generation = std::min(repair->second.generation, copy->write_generation);
    commit_data(repair, /*has_advanced=*/false);
  } else {
    // A truck cannot continue an evicted prefix whose exported object is missing or altered.
    if (needs_repair(copy->record) || offset < copy->record.get_committed_offset()) {
      copies_.set_unrepairable(*copy);
    }
    finish_repair(repair);
  }
}

// Bytes that only one disk holds were normally never committed. If it cannot read them, queries and
// the truck stop waiting for them, and the truck sends them again. That disk keeps its copy, and
// the repair continues, since the error may end. An export target that is down fails reads too, but
// its bytes are certainly committed, as are those of a complete upload.
void RepairQueue::handle_unreadable_source(Position repair, LocalCopy& copy) {
  const bool is_committed =
      copy.record.state.is_complete() || get_export_only_size(copy.record) > 0;
  if (++repair->second.unreadable_count >= kPersistentErrorReadCount && !is_committed &&
      needs_repair(copy.record)) {
    copies_.set_unrepairable(copy);
  }
  retry_repair(repair);
}

void RepairQueue::commit_data(Position repair, bool has_advanced) {
  copies_.merge_state(repair->first, {}, [this, repair, has_advanced](const Expected<>& result) {
    const LocalCopy* copy = copies_.find_copy(repair->first);
    if (!result || !has_advanced || copy == nullptr || copy->record.has_hash_mismatch) {
      retry_repair(repair);
      return;
    }
    end_step(repair);
    repair->second.retry_count = 0;
    // The earlier due time lets a started upload finish before others start.
    schedule_repair(repair, repair->second.due_time);
  });
}

void RepairQueue::end_step(Position repair) {
  repair->second.is_running = false;
  lanes_[repair->second.is_urgent].running_bytes -= get_step_bytes(repair->first);
}

void RepairQueue::retry_repair(Position repair) {
  end_step(repair);
  // A client that still waits repeats its request.
  repair->second.is_urgent = false;
  schedule_repair(repair, context_.now + kRepairBackoff.get_delay(repair->second.retry_count++));
}

void RepairQueue::finish_repair(Position repair) {
  end_step(repair);
  repairs_.erase(repair);
}

}  // namespace haul::cluster
