// Finds the files of a spool, by inotify and by periodic scans.
#pragma once

#include <dirent.h>

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "os/runtime/event_loop.h"
#include "truck/agent/io/spool_directory.h"

namespace haul::agent {

struct ScanReport {
  std::vector<Observation> observations;
  // Every file of the spool was observed since the previous report that had this set.
  bool finishes_scan = false;
  // With finishes_scan: the last request before the scan began, and why the spool or one of its
  // directories could not be read.
  std::uint64_t request_number = 0;
  std::optional<Error> error;
};

// Scans in short steps, so that a new file is noticed during a long scan too.
class SpoolScanner final : public Task {
 public:
  using ReportHandler = std::function<void(ScanReport report)>;

  // Starts a scan. `loop` and `directory` must outlive the scanner.
  SpoolScanner(runtime::EventLoop& loop, const SpoolDirectory& directory, ReportHandler handler);

  // A new scan starts as soon as the running one ends.
  void request_scan(std::uint64_t request_number);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct DirectoryCloser {
    void operator()(DIR* stream) const { ::closedir(stream); }
  };

  void read_notifications();
  void open_next_directory();
  void read_next_entry();
  void record_error(const Error& error);
  [[nodiscard]] bool is_ignored(const std::string& name) const;
  [[nodiscard]] bool has_pending_work() const { return stream_ || !pending_prefixes_.empty(); }

  const SpoolDirectory& directory_;
  ReportHandler handler_;
  FileDescriptor inotify_;
  // A prefix is a directory's name with a final slash, or empty for the spool itself.
  std::map<int, std::string> watched_prefixes_;
  std::set<std::string> pending_prefixes_;
  std::unique_ptr<DIR, DirectoryCloser> stream_;
  std::string stream_prefix_;
  std::vector<Observation> observations_;
  std::optional<ScanReport> final_report_;  // Of the running scan.
  std::uint64_t request_number_ = 0;
  TimePoint next_scan_time_{};
  bool is_scan_requested_ = false;
  bool has_warned_about_watches_ = false;
  runtime::EventLoop::Registration watch_;
  runtime::EventLoop::Registration task_;
};

}  // namespace haul::agent
