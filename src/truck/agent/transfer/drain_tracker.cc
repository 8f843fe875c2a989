#include "truck/agent/transfer/drain_tracker.h"

#include <algorithm>

namespace haul::agent {
namespace {

// A further drain replaces the one that was polled least recently, which then starts again.
constexpr std::size_t kMaxDrainCount = 8;
constexpr std::size_t kMaxListedCount = 20;  // For each cause.
constexpr std::size_t kMaxListedPathSize = 1024;
// Beyond its settle time: how long a drain waits for a file to be closed.
constexpr Duration kWriterWaitTime = 3s;
constexpr std::string_view kOnRequest = "on_request";

auto make_key(const FileStat& stat) {
  return std::tuple(stat.device, stat.inode, stat.birth_time_ns);
}

FileState get_state(const Transfer& transfer) {
  if (transfer.is_held()) return FileState::kHeld;
  if (transfer.is_backing_off()) return FileState::kFailed;
  const Generation* log = transfer.get_generation();
  // A log that is updated in place is uploaded when it ends.
  const bool is_open = log != nullptr && log->get_header().is_updated && !log->is_finished();
  return is_open ? FileState::kSettling : FileState::kReady;
}

}  // namespace

bool DrainTracker::start_drain(std::uint64_t id) {
  if (!drains_.contains(id) && drains_.size() == kMaxDrainCount)
    drains_.erase(std::ranges::min_element(
        drains_, {}, [](const auto& entry) { return entry.second.poll_time; }));
  const auto [entry, is_new] = drains_.try_emplace(id, Drain{context_.now});
  entry->second.poll_time = context_.now;
  return is_new;
}

void DrainTracker::take_snapshot(Drain& drain) const {
  drain.snapshot_time = context_.now;
  for (const auto& [path, entry] : backlog_.get_entries())
    drain.files.insert(make_key(entry.file.stat));
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    const Generation* log = transfer->get_generation();
    log != nullptr ? void(drain.log_sizes[log->get_header().id])
                   : void(drain.files.insert(make_key(transfer->get_file().stat)));
  }
}

bool DrainTracker::has_unsaved_bytes(Drain& drain, const Transfer& transfer) const {
  const Generation* log = transfer.get_generation();
  if (transfer.is_saved()) return false;
  if (log == nullptr) return drain.files.contains(make_key(transfer.get_file().stat));
  // A file of the snapshot may have become a log, or a copy that continues one.
  if (drain.files.contains(make_key(log->state.version.stat)))
    drain.log_sizes.try_emplace(log->get_header().id);
  const auto entry = drain.log_sizes.find(log->get_header().id);
  if (entry == drain.log_sizes.end()) return false;
  std::optional<std::uint64_t>& size = entry->second;
  if (!size && log->is_reread()) size = log->get_header().stat.size;
  return !size || log->get_header().is_updated || transfer.get_committed_bytes() < *size;
}

std::string_view DrainTracker::find_obstacle(const Drain& drain, const QueuedFile& file,
                                             FileState state) const {
  if (state == FileState::kHeld || file.is_held()) return kOnRequest;
  if (state == FileState::kTemporary) return "temporary_name";
  if (context_.store.get_state().truck.is_paused) return "paused";
  const UploadClass upload_class = file.get_class(context_.now);
  const auto [has_link, is_new] = has_links_.try_emplace(upload_class);
  if (is_new) {
    const bool uses_reserve = upload_class.priority == kMaxPriority && !upload_class.is_raised;
    has_link->second =
        !budget_.make_policy(upload_class.link_policy, endpoint_.get_interfaces(), uses_reserve)
             .overrides.empty();
  }
  if (!has_link->second && upload_class.link_policy == LinkPolicy::kUnmeteredOnly)
    return "no_unmetered_link";
  if (!has_link->second && !endpoint_.get_interfaces().empty()) return "quota";
  const Duration settle_time = file.rule->follows ? Duration{} : file.settle_time;
  const bool is_open = state == FileState::kSettling &&
                       context_.now >= drain.snapshot_time.value() + settle_time + kWriterWaitTime;
  return is_open ? "open" : "";
}

control::DrainStatus DrainTracker::update_drain(std::uint64_t id,
                                                std::optional<TimePoint> scan_start_time) {
  Drain& drain = drains_.at(id);
  const bool is_complete = scan_start_time >= drain.start_time;
  if (!drain.snapshot_time && !is_complete) return {};
  if (!drain.snapshot_time) take_snapshot(drain);
  has_links_.clear();
  control::DrainStatus status{.is_scanned = true};
  std::map<std::string_view, std::size_t> counts;
  const auto add_file = [&](const std::string& path, const QueuedFile& file, FileState state) {
    std::string_view cause = find_obstacle(drain, file, state);
    ++(cause.empty()         ? status.pending_count
       : cause == kOnRequest ? status.on_request_count
                             : status.blocked_count);
    if (cause.empty()) cause = state == FileState::kFailed ? "failed" : "waiting";
    if (++counts[cause] <= kMaxListedCount)
      status.files.push_back({path.substr(0, kMaxListedPathSize), std::string(cause)});
  };
  for (const auto& [path, entry] : backlog_.get_entries()) {
    if (entry.state != FileState::kRetained && drain.files.contains(make_key(entry.file.stat)))
      add_file(path, entry.file, entry.state);
  }
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    if (has_unsaved_bytes(drain, *transfer))
      add_file(transfer->get_name(), transfer->get_file(), get_state(*transfer));
  }
  // A file may be between two of its observations, as during a rename.
  if (!is_complete && status.pending_count == 0) status.pending_count = 1;
  return status;
}

}  // namespace haul::agent
