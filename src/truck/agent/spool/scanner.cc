#include "truck/agent/spool/scanner.h"

#include <fmt/format.h>

#include <algorithm>

#include "truck/agent/core/spool_path.h"
#include "truck/agent/state/backup_path.h"

namespace haul::agent {
namespace {

constexpr std::size_t kMaxActiveDirectoryCount = 4;
constexpr std::size_t kStatCountPerJob = 256;

bool is_quarantine_entry(std::string_view base_name, bool is_directory) {
  return base_name == kQuarantineDirectoryName ? is_directory : is_quarantine_name(base_name);
}

bool is_ignored(const IgnoreList& ignore_list, const std::string& path, bool is_directory) {
  return is_quarantine_entry(get_base_name(path), is_directory) ||
         (!is_directory && get_base_name(path) == control::kStagedFileName) ||
         (is_directory && path + '/' == kCaptureDirectory) ||
         (ignore_list.is_ignored(path, is_directory) && (is_directory || !has_backup_suffix(path)));
}

// Returns true if `path` is named like a marker. It precedes the observation of the log.
bool handle_log_marker(const RuleSet& rules, const std::string& path) {
  const std::size_t base_index = path.rfind('/') + 1;
  if (!std::string_view(path).substr(base_index).starts_with(kPipedLogMarkerPrefix)) return false;
  rules.add_piped_log(std::string(path).erase(base_index, kPipedLogMarkerPrefix.size()));
  return true;
}

}  // namespace

bool ScanResult::has_covered(const std::string& path) const {
  return std::ranges::none_of(directory_errors,
                              [&](const auto& entry) { return path.starts_with(entry.first); });
}

Scanner::Scanner(SpoolContext& context, ScanObserver& observer)
    : context_(context),
      observer_(observer),
      poller_(context, std::bind_front(&Scanner::handle_change, this)),
      jobs_(context.jobs.make_unlimited_executor()) {}

bool is_excluded(const IgnoreList& ignore_list, const std::string& path, bool is_directory) {
  for (std::string parent = get_directory(path); !parent.empty();
       parent = get_parent_directory(parent)) {
    if (is_ignored(ignore_list, remove_final_slash(parent), true)) return true;
  }
  return is_ignored(ignore_list, path, is_directory);
}

void Scanner::handle_change(const std::string& path, bool is_directory) {
  handle_log_marker(context_.config.spool.rules, path);
  // A watched directory may have been renamed to an ignored name.
  if (is_excluded(context_.config.spool.ignore_list, path, is_directory)) return;
  const std::string directory = get_directory(path);
  observer_.handle_directory(directory, /*is_changed=*/true);
  if (is_directory) return request_listing(path + '/');
  DirectoryWork& work = directories_[directory];
  work.changed_names.insert(get_base_name(path));
  if (!work.job_start_time) waiting_directories_.emplace(false, directory);
}

void Scanner::observe_again(const std::string& path, const FileStat& stat) {
  handle_change(path, false);
  const auto work = directories_.find(get_directory(path));
  if (work != directories_.end() && work->second.job_start_time)
    work->second.outdated_files[path] = stat;
}

bool Scanner::is_idle() const {
  return !scan_ && next_scan_time_ > context_.now && waiting_directories_.empty() &&
         active_directories_.empty();
}

bool Scanner::has_observed_changes() const {
  return std::ranges::all_of(directories_, [this](const auto& entry) {
    const auto& [directory, work] = entry;
    return (work.changed_names.empty() && !work.is_observing_changes) ||
           stalled_directories_.contains(directory);
  });
}

void Scanner::request_listing(const std::string& directory) {
  DirectoryWork& work = directories_[directory];
  work.needs_listing = true;
  if (!stalled_directories_.contains(directory)) unscanned_directories_.insert(directory);
  if (!work.job_start_time) waiting_directories_.emplace(true, directory);
}

void Scanner::process(TimePoint now) {
  detect_stalls(now);
  poller_.process(now);
  if (volume_change_count_ != context_.volumes.get_change_count()) request_scan();
  if (scan_ && unscanned_directories_.empty()) {
    for (const std::string& directory : stalled_directories_) {
      record_error(directory,
                   {ErrorCause::kTimeout,
                    fmt::format("the spool directory {:?} does not respond", directory)});
    }
    next_scan_time_ = std::min(next_scan_time_, now + context_.config.spool.rescan_interval);
    observer_.handle_scan_end(*std::exchange(scan_, std::nullopt));
  }
  if (!scan_ && now >= next_scan_time_) {
    scan_ = {.start_time = now, .volume_change_count = context_.volumes.get_change_count()};
    volume_change_count_ = scan_->volume_change_count;
    next_scan_time_ = kNever;
    observer_.handle_scan_start();
    request_listing("");
  }
  while (!waiting_directories_.empty() && active_directories_.size() < kMaxActiveDirectoryCount) {
    start_job(std::string(waiting_directories_.begin()->second));
  }
}

TimePoint Scanner::get_next_deadline() const {
  if ((scan_ && unscanned_directories_.empty()) ||
      (!waiting_directories_.empty() && active_directories_.size() < kMaxActiveDirectoryCount)) {
    return {};
  }
  TimePoint deadline = std::min(scan_ ? kNever : next_scan_time_, poller_.get_next_deadline());
  for (const std::string& directory : active_directories_) {
    deadline =
        std::min(deadline, directories_.at(directory).job_start_time.value() + kStallTimeout);
  }
  return deadline;
}

void Scanner::detect_stalls(TimePoint now) {
  for (auto position = active_directories_.begin(); position != active_directories_.end();) {
    const auto directory = position++;
    if (now < directories_.at(*directory).job_start_time.value() + kStallTimeout) continue;
    unscanned_directories_.erase(*directory);
    stalled_directories_.insert(active_directories_.extract(directory));
    if (!scan_) request_scan();  // Its end reports the directory.
  }
}

void Scanner::start_job(const std::string& directory) {
  for (const bool is_scan : {false, true}) waiting_directories_.erase({is_scan, directory});
  active_directories_.insert(directory);
  DirectoryWork& work = directories_.at(directory);
  work.job_start_time = context_.now;
  if (!std::exchange(work.needs_listing, false)) return observe_files(directory, work);
  work.restoration_count = context_.remover.get_restoration_count();
  jobs_.submit_job([file_system = context_.config.file_system,
                    directory] { return read_listing(*file_system, directory); },
                   std::bind_front(&Scanner::handle_listing, this, directory));
}

void Scanner::finish_job(const std::string& directory) {
  active_directories_.erase(directory);
  stalled_directories_.erase(directory);
  DirectoryWork& work = directories_.at(directory);
  work.job_start_time.reset();
  work.is_observing_changes = false;
  work.outdated_files.clear();
  const bool is_scanned = !work.needs_listing && work.listed_names.empty();
  if (is_scanned) {
    unscanned_directories_.erase(directory);
  } else {
    unscanned_directories_.insert(directory);
  }
  if (is_scanned && work.changed_names.empty()) {
    directories_.erase(directory);
  } else {
    waiting_directories_.emplace(work.changed_names.empty(), directory);
  }
}

Expected<Scanner::Listing> Scanner::read_listing(SpoolFileSystem& file_system,
                                                 const std::string& directory) {
  const Expected<VolumeIdentity> volume = file_system.read_volume(directory);
  HAUL_TRY(volume);
  // The watch precedes the listing, so that no file falls between them.
  const bool is_watched = file_system.watch_directory(directory);
  return file_system.list_directory(directory).map([&](std::vector<DirectoryEntry> entries) {
    return Listing{std::move(entries), *volume, is_watched,
                   file_system.read_volume(directory) != *volume};
  });
}

void Scanner::handle_listing(const std::string& directory, Expected<Listing> listing) {
  if (!listing) {
    const ErrorCause cause = listing.error().cause;
    // The root of an ext4 file system has this directory, which only root can read.
    const bool is_expected =
        !directory.empty() && (cause == ErrorCause::kNotFound ||
                               (cause == ErrorCause::kPermissionDenied &&
                                get_base_name(remove_final_slash(directory)) == "lost+found"));
    if (!is_expected) record_error(directory, listing.error());
    return finish_job(directory);
  }
  if (listing->is_remounted) {
    request_listing(directory);
    return finish_job(directory);
  }
  context_.volumes.handle_reading(directory, listing->volume);
  observer_.handle_directory(directory, /*is_changed=*/false);
  listing->is_watched ? poller_.remove_directory(directory)
                      : poller_.add_directory(directory, listing->volume.id, listing->entries);
  std::vector<std::string>& names = directories_.at(directory).listed_names;
  names.clear();
  bool has_quarantine = false;
  for (auto& [base_name, is_directory] : listing->entries) {
    has_quarantine |= is_quarantine_entry(base_name, is_directory);
    const std::string path = directory + base_name;
    handle_log_marker(context_.config.spool.rules, path);
    if (is_ignored(context_.config.spool.ignore_list, path, is_directory)) continue;
    is_directory ? request_listing(directory + base_name + '/')
                 : names.push_back(std::move(base_name));
  }
  has_quarantine ? restore_quarantine(directory) : finish_job(directory);
}

void Scanner::restore_quarantine(const std::string& directory) {
  directories_.at(directory).restore_request = context_.remover.restore_quarantine(
      directory, [this, directory](const Expected<bool>& result) {
        if (!result) record_error(directory, result.error());
        // An earlier batch may have restored the files.
        if (directories_.at(directory).restoration_count !=
            context_.remover.get_restoration_count()) {
          request_listing(directory);
        }
        finish_job(directory);
      });
}

void Scanner::observe_files(const std::string& directory, DirectoryWork& work) {
  std::vector<std::string> paths;
  work.is_observing_changes = !work.changed_names.empty();
  while (!work.changed_names.empty() && paths.size() < kStatCountPerJob) {
    paths.push_back(directory + work.changed_names.extract(work.changed_names.begin()).value());
  }
  for (std::size_t count = 0; !work.listed_names.empty() && count < kStatCountPerJob; ++count) {
    paths.push_back(directory + work.listed_names.back());
    work.listed_names.pop_back();
  }
  jobs_.submit_job(
      [file_system = context_.config.file_system, paths] {
        std::vector<Expected<FileStat>> stats;
        stats.reserve(paths.size());
        for (const std::string& path : paths) stats.push_back(file_system->read_stat(path));
        return stats;
      },
      [this, directory, paths](const std::vector<Expected<FileStat>>& stats) {
        for (std::size_t index = 0; index < paths.size(); ++index) {
          const Expected<FileStat>& stat = stats[index];
          if (!stat && stat.error().cause != ErrorCause::kNotFound) {
            record_error(directory, stat.error());
          }
          const auto& outdated_files = directories_.at(directory).outdated_files;
          const auto outdated = outdated_files.find(paths[index]);
          if (stat && outdated != outdated_files.end() && is_unmodified(*stat, outdated->second))
            continue;
          if (stat && stat->size == 0 &&
              handle_log_marker(context_.config.spool.rules, paths[index]))
            continue;
          if (stat) context_.volumes.handle_file(paths[index]);
          observer_.handle_observation(paths[index], stat ? std::optional(*stat) : std::nullopt);
        }
        finish_job(directory);
      });
}

void Scanner::record_error(const std::string& directory, const Error& error) {
  if (scan_) scan_->directory_errors.emplace(directory, error);
}

}  // namespace haul::agent
