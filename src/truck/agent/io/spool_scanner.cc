#include "truck/agent/io/spool_scanner.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/inotify.h>
#include <sys/stat.h>

#include <algorithm>

#include "truck/agent/io/descriptor_path.h"

namespace haul::agent {
namespace {

constexpr std::size_t kEntriesPerStep = 256;
// Without IN_MODIFY: a file that is open for writing is not ready, and its close is reported.
constexpr std::uint32_t kWatchedEvents =
    IN_CREATE | IN_CLOSE_WRITE | IN_ATTRIB | IN_MOVED_FROM | IN_MOVED_TO | IN_DELETE;

bool is_directory(int parent, const dirent& entry) {
  if (entry.d_type != DT_UNKNOWN) return entry.d_type == DT_DIR;
  struct stat status {};
  return ::fstatat(parent, entry.d_name, &status, AT_SYMLINK_NOFOLLOW) == 0 &&
         S_ISDIR(status.st_mode);
}

}  // namespace

SpoolScanner::SpoolScanner(runtime::EventLoop& loop, const SpoolDirectory& directory,
                           ReportHandler handler)
    : directory_(directory),
      handler_(std::move(handler)),
      inotify_(::inotify_init1(IN_NONBLOCK | IN_CLOEXEC)),
      task_(loop.add_task(*this)) {
  if (!inotify_.is_valid()) return;  // open_next_directory() warns.
  watch_ = loop.watch_descriptor(inotify_.get(), EPOLLIN,
                                 [this](std::uint32_t) { read_notifications(); });
}

void SpoolScanner::request_scan(std::uint64_t request_number) {
  request_number_ = request_number;
  is_scan_requested_ = true;
}

void SpoolScanner::process(TimePoint now) {
  if (!final_report_ && (std::exchange(is_scan_requested_, false) || now >= next_scan_time_)) {
    final_report_ = {.finishes_scan = true, .request_number = request_number_};
    pending_prefixes_ = {""};
    stream_.reset();
  }
  for (std::size_t count = 0; count < kEntriesPerStep && has_pending_work(); ++count) {
    stream_ ? read_next_entry() : open_next_directory();
  }
  if (!observations_.empty()) handler_({.observations = std::exchange(observations_, {})});
  if (!final_report_ || has_pending_work()) return;
  handler_(*std::exchange(final_report_, std::nullopt));
  next_scan_time_ = now + directory_.get_options().rescan_interval;
}

TimePoint SpoolScanner::get_next_deadline() const {
  return has_pending_work() || is_scan_requested_ ? TimePoint{} : next_scan_time_;
}

void SpoolScanner::read_notifications() {
  alignas(inotify_event) std::array<char, 64 * kKibibyte> buffer;
  const ssize_t size = ::read(inotify_.get(), buffer.data(), buffer.size());
  std::set<std::string> names;
  for (ssize_t offset = 0; offset < size;) {
    const auto& event = *reinterpret_cast<const inotify_event*>(&buffer[offset]);
    offset += static_cast<ssize_t>(sizeof(event) + event.len);
    if ((event.mask & IN_Q_OVERFLOW) != 0) is_scan_requested_ = true;
    if ((event.mask & IN_IGNORED) != 0) watched_prefixes_.erase(event.wd);
    const auto prefix = watched_prefixes_.find(event.wd);
    if (prefix == watched_prefixes_.end() || event.len == 0) continue;
    const std::string name = prefix->second + event.name;
    if (event.name == kQuarantineName || is_ignored(name)) continue;
    if ((event.mask & IN_ISDIR) == 0) {
      names.insert(name);
    } else if ((event.mask & IN_MOVED_FROM) != 0) {
      is_scan_requested_ = true;  // Forgets the files under the old name.
    } else if ((event.mask & IN_DELETE) == 0) {
      pending_prefixes_.insert(name + '/');
    }
  }
  for (const std::string& name : names) observations_.push_back(directory_.observe_file(name));
}

void SpoolScanner::open_next_directory() {
  stream_prefix_ = pending_prefixes_.extract(pending_prefixes_.begin()).value();
  const FileDescriptor descriptor = directory_.open_directory(stream_prefix_);
  if (descriptor.is_valid()) stream_.reset(::fdopendir(::dup(descriptor.get())));
  if (!stream_) {
    const bool has_vanished = errno == ENOENT || errno == ENOTDIR || errno == ELOOP;
    if (has_vanished && !stream_prefix_.empty()) return;
    return record_error(
        make_system_error(ErrorCause::kFailed, "cannot read the directory {:?}",
                          (directory_.get_options().directory / stream_prefix_).string())
            .value());
  }
  // The watch precedes the listing, so that no file falls between them.
  const int watch = ::inotify_add_watch(
      inotify_.get(), get_descriptor_path(descriptor.get()).c_str(), kWatchedEvents);
  if (watch >= 0) {
    watched_prefixes_[watch] = stream_prefix_;
  } else if (!std::exchange(has_warned_about_watches_, true)) {
    spdlog::warn("cannot watch {:?}, so only rescans find its files; raise the fs.inotify limits",
                 (directory_.get_options().directory / stream_prefix_).string());
  }
}

void SpoolScanner::read_next_entry() {
  const dirent* entry = ::readdir(stream_.get());
  if (entry == nullptr) return stream_.reset();
  const std::string_view base_name = entry->d_name;
  const int parent = ::dirfd(stream_.get());
  std::string name = stream_prefix_ + entry->d_name;
  if (base_name == "." || base_name == "..") return;
  if (base_name == kQuarantineName && is_directory(parent, *entry)) {
    const Expected<std::size_t> count = SpoolDirectory::restore_quarantine(parent);
    if (!count) return record_error(count.error());
    if (*count > 0) ::rewinddir(stream_.get());
    return;
  }
  if (is_ignored(name)) return;
  if (is_directory(parent, *entry)) {
    pending_prefixes_.insert(name + '/');
  } else {
    observations_.push_back(observe_entry(parent, std::move(name)));
  }
}

void SpoolScanner::record_error(const Error& error) {
  if (final_report_ && !final_report_->error) final_report_->error = error;
}

bool SpoolScanner::is_ignored(const std::string& name) const {
  return std::ranges::any_of(
      directory_.get_options().ignore_patterns,
      [&](const std::string& pattern) { return matches_pattern(pattern, name); });
}

}  // namespace haul::agent
