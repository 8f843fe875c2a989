#include "truck/control/request_table.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "base/tagged_codec.h"
#include "upload/protocol/recording.h"

namespace haul::control {
namespace {

// A server that is behind may omit a request for a while, so unlisted ones keep their progress.
constexpr std::size_t kMaxRecordCount = 2 * upload::kMaxOpenRequestCount;
constexpr Duration kServerTimeTolerance = 2s;
// FAT rounds a modification time down to 2 s, and other file systems to the kernel's tick.
constexpr Duration kMaxTimestampLag = 2s;
// Per request. Bounds the state, since a file also counts as open until its first inspection.
constexpr std::size_t kMaxOpenFileCount = 256;

struct UnsavedFiles {
  std::uint64_t file_count = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t caught_up_count = 0;
  bool has_waiting_file = false;
  bool exceeds_selection = false;
  std::set<std::pair<std::uint64_t, std::int64_t>> inodes;
  std::set<std::uint64_t> log_numbers;
  std::set<std::uint64_t> path_hashes;                        // See FileSelection::update_file().
  std::map<std::uint64_t, std::uint64_t> volume_file_counts;  // By volume id.
  std::multimap<std::int64_t, FileIdentity> open_files;       // By modification time.

  void add_file(const SpoolFileView& file, bool is_caught_up) {
    // After the rename of its directory, a file is known under both paths for a while.
    if (file.log_number || file.inode == 0 ||
        inodes
            .emplace(file.inode,
                     file.birth_time_ns != 0 ? file.birth_time_ns : file.modification_time_ns)
            .second) {
      ++file_count;
      byte_count += file.size;
    }
    if (is_caught_up) {
      ++caught_up_count;
    } else if (!file.keeps_failing) {
      has_waiting_file = true;
    }
  }
};

// Compares only the fields that release 0.2 stores too.
bool is_same_request(const upload::FileRequest& left, const upload::FileRequest& right) {
  return std::tie(left.id, left.pattern, left.since_ns, left.until_ns) ==
         std::tie(right.id, right.pattern, right.since_ns, right.until_ns);
}

std::optional<std::int64_t> compute_arrival_bound(const Clocks& clocks) {
  if (!clocks.server_time) return std::nullopt;
  const bool is_slow = *clocks.server_time > clocks.system_time + kServerTimeTolerance;
  return (is_slow ? *clocks.server_time + kServerTimeTolerance : clocks.system_time).count();
}

FileIdentity get_identity(const SpoolFileView& file) { return {file.inode, file.birth_time_ns}; }

bool has_open_file(const RequestRecord& record, const SpoolFileView& file) {
  return std::ranges::count(record.open_files, get_identity(file)) > 0;
}

// A copy may keep an older modification time. But the agent dates the start of a log's generation
// by the precise clock, which is ahead of the time that a file system gives to a later write.
std::int64_t find_creation_time_ns(const SpoolFileView& file) {
  if (file.birth_time_ns == 0) return file.modification_time_ns;
  const bool is_copy = Duration(file.modification_time_ns) <
                       Duration(file.birth_time_ns) - (file.log_number ? kMaxTimestampLag : 0s);
  return is_copy ? file.modification_time_ns : file.birth_time_ns;
}

bool has_matching_dates(const RequestRecord& record, const SpoolFileView& file,
                        const Clocks& clocks) {
  const upload::FileRequest& request = record.request;
  const std::int64_t time_ns = file.modification_time_ns;
  const std::int64_t creation_time_ns = find_creation_time_ns(file);
  // The run time or a server must agree, so that a jump of the system clock excludes no older file.
  const Duration file_age =
      clocks.system_time - Duration(std::max<std::int64_t>(creation_time_ns, 0));
  const bool is_newer = creation_time_ns > record.arrival_system_time_ns && file_age >= 0s &&
                        (file_age < clocks.run_time - Duration(record.arrival_run_time_ns) ||
                         creation_time_ns > record.arrival_bound_ns.value_or(INT64_MAX));
  std::int64_t end_ns = file.has_writer ? std::max(time_ns, clocks.system_time.count()) : time_ns;
  // A date from an unset clock does not show that the recording precedes the range.
  if (time_ns < upload::kMinSetClockTimeNs && request.since_ns >= upload::kMinSetClockTimeNs)
    end_ns = std::max(end_ns, file.latest_write_time_ns.value_or(INT64_MAX));
  return !is_newer && time_ns < request.modified_before_ns.value_or(INT64_MAX) &&
         end_ns >= request.since_ns.value_or(INT64_MIN) &&
         upload::estimate_recording_start(file.recording_start_ns, time_ns) <
             request.get_until_ns().value_or(INT64_MAX);
}

// A name from a listing matches itself, unless it has the backslash of a pattern that is escaped.
bool matches_request(const RequestRecord& record, const std::string& name) {
  const std::string& text = record.request.get_pattern();
  return (text == name && text.find('\\') == std::string::npos) ||
         record.get_pattern().matches_name(name) ||
         // The console anchors a name by its first byte, which earlier agents need.
         record.get_pattern().matches_file(name, MatchUnit::kByte);
}

void record_named_file(RequestRecord& record, const SpoolFileView& file) {
  record.has_named_file |= file.path == record.request.get_pattern();
}

// A request that has found the one file that it names expects no other from an absent volume.
bool may_have_unseen_match(const RequestRecord& record, const UnreadDirectory& directory) {
  return !(record.has_named_file && directory.volume_id != 0) &&
         record.get_pattern().may_match_below(directory.path);
}

// Returns the number of matched files that have left with an absent volume.
std::uint64_t update_volumes(RequestRecord& record, const UnsavedFiles& files,
                             const std::vector<UnreadDirectory>& unread_directories) {
  for (const auto& [id, file_count] : files.volume_file_counts) {
    auto volume = std::ranges::find(record.volumes, id, &VolumeProgress::volume_id);
    if (volume == record.volumes.end()) volume = record.volumes.insert(volume, {id});
    volume->unsaved_file_count = std::max(volume->unsaved_file_count, file_count);
  }
  std::uint64_t absent_count = 0;
  for (const auto& [id, unsaved_count] : record.volumes) {
    if (std::ranges::count(unread_directories, id, &UnreadDirectory::volume_id) == 0) continue;
    const auto present = files.volume_file_counts.find(id);
    absent_count +=
        unsaved_count - (present == files.volume_file_counts.end() ? 0 : present->second);
  }
  return absent_count;
}

bool is_match(const RequestRecord& record, const SpoolFileView& file, const Clocks& clocks) {
  if (file.log_number &&
      std::ranges::binary_search(record.logs, *file.log_number, {}, &SelectedLog::number))
    return true;
  // A recorder may give its file any name when it ends.
  const bool was_open = has_open_file(record, file);
  if (!was_open && !matches_request(record, file.path) &&
      (file.name == file.path || !matches_request(record, file.name)))
    return false;
  const bool may_be_selected = record.selection.may_add_file(file) || file.log_number;
  return (may_be_selected && (was_open || has_matching_dates(record, file, clocks))) ||
         record.selection.find_file(file) != nullptr;
}

void inherit_progress(RequestRecord& record, const upload::RequestReport& progress) {
  record.matched_file_count = progress.matched_file_count;
  record.matched_bytes = progress.matched_bytes;
  record.saved_file_count = progress.saved_file_count;
  record.is_inherited = true;
}

bool misses_file(const RequestRecord& record, const UnsavedFiles& files) {
  return record.matched_file_count > record.saved_file_count + files.file_count;
}

// The state that has started the request may be on a volume that is not yet mounted.
bool waits_for_other_state(const RequestRecord& record, const UnsavedFiles& files,
                           const Clocks& clocks, bool may_have_predecessor) {
  const bool has_no_match =
      record.matched_file_count + record.saved_file_count + files.file_count == 0;
  return (record.is_inherited ? misses_file(record, files)
                              : may_have_predecessor && has_no_match) &&
         clocks.run_time < Duration(record.arrival_run_time_ns) + kMountTimeout;
}

bool waits_for_directory(const RequestRecord& record, const UnsavedFiles& files,
                         const UnreadDirectory& directory) {
  // The start of the absence is known only to the second.
  const bool was_running =
      directory.absence_start_time >= Duration(record.arrival_run_time_ns) - 2s;
  return (directory.is_awaited && may_have_unseen_match(record, directory)) ||
         (misses_file(record, files) && was_running &&
          record.get_pattern().may_match_below(directory.path));
}

// Returns true if the request need not wait for the log.
bool update_log(RequestRecord& record, std::uint64_t number, const SpoolFileView& file) {
  auto log = std::ranges::lower_bound(record.logs, number, {}, &SelectedLog::number);
  if (log == record.logs.end() || log->number != number) log = record.logs.insert(log, {number});
  if (!log->is_target_fixed) log->target_size = std::max(log->target_size, file.size);
  if (!file.confirmed_size) return false;
  log->is_target_fixed = true;
  log->has_reached_target |= *file.confirmed_size >= log->target_size;
  return log->has_reached_target;
}

void count_file(RequestRecord& record, const SpoolFileView& file, bool is_complete,
                UnsavedFiles& files) {
  if (file.log_number) {
    // It has been an ordinary file until its first read.
    const SelectedFile* entry = record.selection.find_file(file);
    if (entry != nullptr && !files.path_hashes.contains(entry->path_hash))
      record.selection.remove_file(file, record.arrival_system_time_ns);
  } else {
    files.exceeds_selection |= !record.selection.update_file(file, record.arrival_system_time_ns,
                                                             is_complete, files.path_hashes);
  }
  files.add_file(file, file.log_number && update_log(record, *file.log_number, file));
  if (file.log_number) files.log_numbers.insert(*file.log_number);
  if (file.volume_id != 0) ++files.volume_file_counts[file.volume_id];
  record_named_file(record, file);
  if (file.log_number ||
      (file.status != FileStatus::kOpen && !file.has_writer && !has_open_file(record, file)))
    return;
  files.open_files.emplace(file.modification_time_ns, get_identity(file));
  if (files.open_files.size() > kMaxOpenFileCount) files.open_files.erase(files.open_files.begin());
}

// Unless `is_complete`, `files` may lack a file that is still in the spool.
void update_open_files(RequestRecord& record, const UnsavedFiles& files, bool is_complete) {
  std::vector<FileIdentity>& identities = record.open_files;
  if (is_complete) identities.clear();
  for (const auto& [time_ns, identity] : files.open_files) {
    if (identities.size() < kMaxOpenFileCount && std::ranges::count(identities, identity) == 0)
      identities.push_back(identity);
  }
}

// Precondition: `files` has every matching file of the spool.
void count_missing_logs(RequestRecord& record, const UnsavedFiles& files) {
  std::erase_if(record.logs, [&](const SelectedLog& log) {
    if (files.log_numbers.contains(log.number)) return false;
    ++(log.has_reached_target ? record.saved_file_count : record.lost_file_count);
    return true;
  });
}

}  // namespace

const PathPattern& RequestRecord::get_pattern() const {
  PathPattern& pattern = pattern_cache.pattern;
  if (const std::string& text = request.get_pattern(); pattern.get_text() != text)
    pattern = PathPattern::parse(text).value_or(PathPattern());
  return pattern;
}

RequestTable::RequestTable(RequestState state) : state_(std::move(state)) {
  for (RequestRecord& record : state_.records)
    record.selection.is_fixed |= record.selection.is_scanned;
}

Expected<> RequestTable::set_requests(const upload::TruckDocument& document, const Clocks& clocks) {
  const auto list = decode_tagged<upload::RequestList>(Bytes(document.content));
  if (!list || list->requests.size() > upload::kMaxOpenRequestCount) {
    return make_error(ErrorCause::kProtocolViolation,
                      "the request list version={} is malformed or has more than {} requests",
                      document.id.version, upload::kMaxOpenRequestCount);
  }
  for (const upload::FileRequest& request : list->requests) {
    HAUL_TRY(upload::validate_request_pattern(request.pattern));
  }
  std::vector<RequestRecord>& records = state_.records;
  state_.list_version = document.id.version;
  for (RequestRecord& record : records) record.is_listed = false;
  for (const upload::FileRequest& request : list->requests) {
    const auto record = std::ranges::find_if(records, [&](const RequestRecord& other) {
      return is_same_request(other.request, request);
    });
    if (record != records.end()) {
      record->request = request;
      record->is_listed = true;
      continue;
    }
    spdlog::info("received the request id={:016x} pattern={:?}", request.id, request.get_pattern());
    records.push_back({.request = request,
                       .arrival_system_time_ns = clocks.system_time.count(),
                       .arrival_run_time_ns = clocks.run_time.count(),
                       .arrival_bound_ns = compute_arrival_bound(clocks)});
    const auto progress = std::ranges::find(list->progress, request.id, &upload::RequestReport::id);
    if (progress != list->progress.end()) inherit_progress(records.back(), *progress);
  }
  while (records.size() > kMaxRecordCount) {
    records.erase(std::ranges::find(records, false, &RequestRecord::is_listed));
  }
  return {};
}

bool RequestTable::is_requested(const SpoolFileView& file, const Clocks& clocks) const {
  return std::ranges::any_of(state_.records, [&](const RequestRecord& record) {
    return record.is_open() && is_match(record, file, clocks);
  });
}

bool RequestTable::record_saved_file(const SpoolFileView& file, const Clocks& clocks) {
  bool is_counted = false;
  for (RequestRecord& record : state_.records) {
    if (record.is_done || !is_match(record, file, clocks)) continue;
    const auto log = std::ranges::find(record.logs, file.log_number, &SelectedLog::number);
    const bool is_selected = log != record.logs.end();
    // Without a capture, a truncation can cut a log below the requested bytes.
    const bool is_cut = is_selected && !log->has_reached_target && file.size < log->target_size;
    const bool is_overwritten =
        !record.selection.remove_file(file, record.arrival_system_time_ns) && !file.log_number;
    ++(is_cut || is_overwritten ? record.lost_file_count : record.saved_file_count);
    record.saved_bytes += file.size;
    if (is_selected) record.logs.erase(log);
    std::erase(record.open_files, get_identity(file));
    const auto volume =
        std::ranges::find(record.volumes, file.volume_id, &VolumeProgress::volume_id);
    if (volume != record.volumes.end() && volume->unsaved_file_count > 0)
      --volume->unsaved_file_count;
    record_named_file(record, file);
    is_counted = true;
  }
  return is_counted;
}

void RequestTable::replace_log_number(std::uint64_t old_number, std::uint64_t new_number) {
  for (RequestRecord& record : state_.records) {
    const auto log = std::ranges::find(record.logs, old_number, &SelectedLog::number);
    if (log == record.logs.end()) continue;
    log->number = new_number;
    std::ranges::sort(record.logs, {}, &SelectedLog::number);
  }
}

bool RequestTable::update_progress(const SpoolWalker& walker, bool is_complete,
                                   const Clocks& clocks,
                                   const std::vector<UnreadDirectory>& unread_directories,
                                   bool is_scanned) {
  if (!has_open_request()) return false;
  std::vector<UnsavedFiles> totals(state_.records.size());
  walker([&](const SpoolFileView& file) {
    for (std::size_t index = 0; file.is_requested && index < totals.size(); ++index) {
      if (state_.records[index].is_open() && is_match(state_.records[index], file, clocks))
        count_file(state_.records[index], file, is_complete, totals[index]);
    }
  });
  bool has_ended = false;
  for (std::size_t index = 0; index < totals.size(); ++index) {
    RequestRecord& record = state_.records[index];
    UnsavedFiles& files = totals[index];
    if (!record.is_open()) continue;
    const std::uint64_t absent_count = update_volumes(record, files, unread_directories);
    if (absent_count > 0) {
      record.matched_file_count =
          std::max(record.matched_file_count, record.saved_file_count + record.lost_file_count +
                                                  files.file_count + absent_count);
    }
    const bool has_all_volumes =
        !waits_for_other_state(record, files, clocks, may_have_predecessor_) &&
        !std::ranges::any_of(unread_directories, [&](const UnreadDirectory& directory) {
          return waits_for_directory(record, files, directory);
        });
    const bool is_final = is_complete && has_all_volumes;
    update_open_files(record, files, is_final);
    const bool may_lack_files = std::ranges::any_of(
        unread_directories,
        [&](const UnreadDirectory& directory) { return may_have_unseen_match(record, directory); });
    FileSelection& selection = record.selection;
    if ((is_complete || is_scanned) && has_all_volumes && !may_lack_files &&
        !files.exceeds_selection) {
      selection.is_fixed |= is_complete;
      if (!std::exchange(selection.is_scanned, true)) {
        for (const VolumeProgress& volume : record.volumes)
          selection.volume_ids.push_back(volume.volume_id);
      }
    }
    if (is_final) count_missing_logs(record, files);
    const bool has_last_count = is_final && !files.has_waiting_file;
    if (has_last_count)
      record.lost_file_count += record.selection.count_missing_files(files.path_hashes);
    record.matched_file_count =
        std::max(record.matched_file_count,
                 record.saved_file_count + record.lost_file_count + files.file_count);
    record.matched_bytes = std::max(record.matched_bytes, record.saved_bytes + files.byte_count);
    if (!has_last_count) continue;
    record.selection = {};
    record.logs.clear();
    record.open_files.clear();
    record.volumes.clear();
    has_ended = record.is_done = true;
    record.saved_file_count += files.caught_up_count;
    if (std::ranges::any_of(unread_directories, [&](const UnreadDirectory& directory) {
          return directory.counts_as_file && may_have_unseen_match(record, directory);
        })) {
      ++record.matched_file_count;
    }
    spdlog::info("finished the request id={:016x} matched_file_count={} saved_file_count={}",
                 record.request.id, record.matched_file_count, record.saved_file_count);
  }
  may_have_predecessor_ &= has_open_request();
  return has_ended;
}

bool RequestTable::has_open_request() const {
  return std::ranges::any_of(state_.records, &RequestRecord::is_open);
}

bool RequestTable::has_open_request_with_since() const {
  return std::ranges::any_of(state_.records, [](const RequestRecord& record) {
    return record.is_open() && record.request.since_ns;
  });
}

std::vector<upload::RequestReport> RequestTable::list_reports() const {
  std::vector<upload::RequestReport> reports;
  for (const RequestRecord& record : state_.records) {
    if (!record.is_listed) continue;
    reports.push_back(
        {.id = record.request.id,
         .matched_file_count = std::max(record.matched_file_count, record.saved_file_count),
         .matched_bytes = std::max(record.matched_bytes, record.saved_bytes),
         .saved_file_count = record.saved_file_count,
         .is_done = record.is_done});
  }
  return reports;
}

}  // namespace haul::control
