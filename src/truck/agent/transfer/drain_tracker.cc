#include "truck/agent/transfer/drain_tracker.h"

#include <algorithm>
#include <set>

namespace haul::agent {
namespace {

// A further drain replaces the one that was polled least recently, which then starts again.
constexpr std::size_t kMaxDrainCount = 8;
constexpr std::size_t kMaxListedCount = 20;  // For each cause.
// They take up to 92 kB of a reply, and the listed paths about as much.
constexpr std::size_t kMaxFingerprintCount = 3072;
// Beyond its settle time: how long a drain waits for a file to be closed.
constexpr Duration kWriterWaitTime = 3s;
constexpr std::string_view kOnRequest = "on_request";

auto make_key(const FileStat& stat) {
  return std::tuple(stat.device, stat.inode, stat.birth_time_ns);
}

// Empty for a file whose writers have not been looked for.
std::optional<bool> is_settled(FileState state) {
  return state == FileState::kSettling ? std::optional(false) : std::nullopt;
}

control::FileFingerprint make_fingerprint(const std::string& path, const FileStat& stat,
                                          bool is_settled) {
  const auto compute_hash = [](std::int64_t time_ns, std::uint64_t size) {
    const std::string text = fmt::format("{} {}", time_ns, size);
    return static_cast<std::uint32_t>(std::hash<std::string>()(text)) | 1U;
  };
  return {control::hash_unsaved_path(path), compute_hash(stat.birth_time_ns, 0),
          compute_hash(stat.modification_time_ns, stat.size), is_settled, /*is_required=*/true};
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
  const auto [entry, is_new] =
      drains_.try_emplace(id, Drain{context_.now, context_.awaited_drop_count});
  entry->second.poll_time = context_.now;
  if (is_new) entry->second.append_probe = std::make_unique<AppendProbe>(context_);
  return is_new;
}

auto DrainTracker::Drain::add_file(const std::string& path, const AwaitedFile& file)
    -> AwaitedFiles::iterator {
  // A file that is renamed to `path` must not end the wait for the one that it has replaced.
  std::string key = path;
  while (files.contains(key)) key += '\0';
  paths.emplace(make_key(file.stat), key);
  return files.emplace(key, file).first;
}

// FAT renumbers an inode that has left the kernel's cache, which an open file's does not.
auto DrainTracker::Drain::find_file(const std::string& path, const FileStat& stat)
    -> AwaitedFiles::iterator {
  const auto has_inode = [&](AwaitedFiles::iterator entry) {
    return entry != files.end() &&
           (entry->second.is_settled ? is_unmodified(entry->second.stat, stat)
                                     : is_same_file(entry->second.stat, stat));
  };
  if (const auto entry = files.find(path); entry != files.end()) {
    FileStat renumbered = entry->second.stat;
    renumbered.device = stat.device;
    renumbered.inode = stat.inode;
    if (has_inode(entry) || is_unmodified(renumbered, stat)) return entry;
  }
  for (auto [key, end] = paths.equal_range(make_key(stat)); key != end; ++key) {
    if (const auto entry = files.find(key->second); has_inode(entry)) return entry;
  }
  return files.end();
}

bool DrainTracker::Drain::check_growth(const std::string& path, const FileStat& stat) {
  const auto entry = files.find(path);
  if (entry == files.end()) return false;
  AwaitedFile& file = entry->second;
  if (!file.is_settled || !is_same_file(file.stat, stat) || is_unmodified(file.stat, stat))
    return false;
  const control::FileGrowth growth = append_probe->find_growth(path, stat);
  const control::ContentVersion awaited_version{file.stat.size, file.stat.modification_time_ns};
  if (std::ranges::count(growth.prefixes, awaited_version) > 0) {
    file.stat = stat;
    file.has_grown = true;
  }
  file.is_present |= growth.is_pending;
  return growth.is_pending;
}

bool DrainTracker::Drain::update_file(const std::string& path, const QueuedFile& file,
                                      std::optional<bool> is_settled) {
  const bool is_pending = check_growth(path, file.stat);
  const auto entry = find_file(path, file.stat);
  if ((is_pending || entry != files.end()) && !file.is_optional())
    append_probe->add_file(path, file);
  if (entry == files.end()) return is_pending;
  const bool has_grown = entry->second.has_grown;
  if (!is_same_file(entry->second.stat, file.stat))
    paths.emplace(make_key(file.stat), entry->first);
  entry->second = {.stat = file.stat,
                   .is_optional = file.is_optional(),
                   .is_settled = has_grown || is_settled.value_or(entry->second.is_settled),
                   .has_grown = has_grown};
  return true;
}

bool DrainTracker::Drain::update_log(const Transfer& transfer, const Generation& log) {
  const CaptureHeader& header = log.get_header();
  // A file of the snapshot may have become a log, or a copy that continues one.
  if (const auto file = find_file(header.path, log.state.version.stat);
      file != files.end() && log.reader) {
    files.erase(file);
    logs.try_emplace(header.id);
  }
  const auto entry = logs.find(header.id);
  if (entry == logs.end()) return false;
  AwaitedLog& awaited = entry->second;
  awaited.path = header.path.empty() ? header.name : header.path;
  awaited.source = {log.state.version.stat, transfer.is_held()};
  if (!awaited.size && log.is_reread() && !log.awaits_source()) awaited.size = header.stat.size;
  awaited.is_committed = transfer.is_saved() || (awaited.size && !header.is_updated &&
                                                 transfer.get_committed_bytes() >= *awaited.size);
  return !awaited.is_committed;
}

void DrainTracker::Drain::release_ended_logs(const std::vector<Transfer*>& transfers) {
  std::set<std::uint64_t> ids;
  for (const Transfer* transfer : transfers) {
    if (const Generation* log = transfer->get_generation()) ids.insert(log->get_header().id);
  }
  std::erase_if(logs, [&](const auto& entry) {
    const auto& [id, log] = entry;
    if (ids.contains(id)) return false;
    if (!log.is_committed && (log.size || log.source.stat.size > 0)) add_file(log.path, log.source);
    return true;
  });
}

void DrainTracker::Drain::add_fingerprints(control::DrainStatus& status) const {
  status.has_all_fingerprints = true;
  const auto has_space = [&](bool is_required) {
    const bool is_full = status.fingerprints.size() == kMaxFingerprintCount;
    status.has_all_fingerprints &= !(is_full && is_required);
    return !is_full;
  };
  // A log that was unsaved before the restart may be committed at the first reply.
  for (const auto& [id, log] : logs) {
    const bool is_required = !log.is_committed && !log.source.is_optional;
    if (has_space(is_required)) {
      status.fingerprints.push_back(
          {.path_hash = control::hash_unsaved_path(log.path), .is_required = is_required});
    }
  }
  for (const auto& [key, file] : files) {
    if (file.is_present && !file.is_optional && has_space(/*is_required=*/true)) {
      status.fingerprints.push_back(
          make_fingerprint(key.substr(0, key.find('\0')), file.stat, file.is_settled));
    }
  }
}

void DrainTracker::take_snapshot(Drain& drain) const {
  drain.snapshot_time = context_.now;
  drain.drop_count = context_.awaited_drop_count - drain.drop_count;
  const auto add_file = [&](const std::string& path, const QueuedFile& file) {
    if (!context_.instances.is_saved(path, file.stat))
      drain.add_file(path,
                     {.stat = file.stat,
                      .is_optional = file.is_optional(),
                      .is_settled = !file.rule->follows &&
                                    context_.now >= file.modification_time + file.settle_time});
  };
  for (const auto& [path, entry] : backlog_.get_entries()) {
    if (entry.state != FileState::kRetained) add_file(path, entry.file);
  }
  for (const Transfer* transfer : dispatcher_.list_transfers()) {
    if (const Generation* log = transfer->get_generation()) {
      drain.logs.try_emplace(log->get_header().id);
    } else if (!transfer->is_saved()) {
      add_file(transfer->get_path(), transfer->get_file());
    }
  }
}

void DrainTracker::handle_saved_file(const Transfer& transfer) {
  for (auto& [id, drain] : drains_) {
    if (const Generation* log = transfer.get_generation()) {
      drain.update_log(transfer, *log);
      continue;
    }
    drain.check_growth(transfer.get_path(), transfer.get_file().stat);
    const auto file = drain.find_file(transfer.get_path(), transfer.get_file().stat);
    if (file != drain.files.end()) drain.files.erase(file);
  }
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
  const auto list_file = [&](const std::string& path, std::string_view cause) {
    if (++counts[cause] <= kMaxListedCount)
      status.files.push_back({path.substr(0, control::kMaxListedPathSize), std::string(cause)});
  };
  const auto add_file = [&](const std::string& path, const QueuedFile& file, FileState state) {
    const std::string_view cause = find_obstacle(drain, file, state);
    ++(cause.empty()         ? status.pending_count
       : cause == kOnRequest ? status.on_request_count
                             : status.blocked_count);
    list_file(path, !cause.empty() ? cause : state == FileState::kFailed ? "failed" : "waiting");
  };
  const std::vector<Transfer*> transfers = dispatcher_.list_transfers();
  drain.release_ended_logs(transfers);
  for (auto& [path, file] : drain.files) file.is_present = false;
  for (const auto& [path, entry] : backlog_.get_entries()) {
    if (entry.state != FileState::kRetained &&
        drain.update_file(path, entry.file, is_settled(entry.state)))
      add_file(path, entry.file, entry.state);
  }
  for (const Transfer* transfer : transfers) {
    const Generation* log = transfer->get_generation();
    if (log != nullptr
            ? drain.update_log(*transfer, *log)
            : !transfer->is_saved() &&
                  drain.update_file(transfer->get_path(), transfer->get_file(),
                                    transfer->is_finished() ? std::optional(true) : std::nullopt))
      add_file(transfer->get_name(), transfer->get_file(), get_state(*transfer));
  }
  for (const auto& [key, file] : drain.files) {
    if (file.is_present || file.is_optional) continue;
    ++status.deleted_count;
    list_file(key.substr(0, key.find('\0')), control::kDeletedCause);
  }
  if (drain.drop_count > 0) {
    status.deleted_count += drain.drop_count;
    list_file("(expendable files that the agent's log names)", control::kDeletedCause);
  }
  status.blocked_count += status.deleted_count;
  drain.add_fingerprints(status);
  drain.append_probe->start_round();
  // A file may be between two of its observations, as during a rename.
  if (!is_complete && status.pending_count == 0) status.pending_count = 1;
  return status;
}

}  // namespace haul::agent
