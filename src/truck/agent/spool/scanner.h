// Finds the files of the spool, by notifications or polls, and by periodic scans.
#pragma once

#include "truck/agent/spool/directory_poller.h"
#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// No scan observes `path`, since it or one of its directories is ignored.
bool is_excluded(const IgnoreList& ignore_list, const std::string& path, bool is_directory);

struct ScanResult {
  TimePoint start_time;
  std::uint64_t volume_change_count = 0;  // The VolumeTable's, at the start.
  std::map<std::string, Error> directory_errors;

  [[nodiscard]] bool has_covered(const std::string& path) const;
};

class ScanObserver {
 public:
  virtual ~ScanObserver() = default;
  virtual void handle_scan_start() = 0;
  // `stat` is empty if no regular file has the path. The observations of one path are in order.
  virtual void handle_observation(const std::string& path, const std::optional<FileStat>& stat) = 0;
  // `is_changed` is false if a scan has merely passed the directory.
  virtual void handle_directory(const std::string& directory, bool is_changed) = 0;
  // Every file outside the failed directories was observed since handle_scan_start().
  virtual void handle_scan_end(const ScanResult& result) = 0;
};

// Runs one short job at a time in each directory, so that a new file is noticed during a long scan,
// and an unresponsive directory holds up no other.
class Scanner final : public Task {
 public:
  // Starts a scan. The arguments must outlive the scanner.
  Scanner(SpoolContext& context, ScanObserver& observer);

  void handle_change(const std::string& path, bool is_directory);
  // Like handle_change(). A running job may have seen the file before its removal, so its
  // observation of that file is discarded.
  void observe_again(const std::string& path, const FileStat& stat);
  // A new scan starts as soon as the running one ends.
  void request_scan() { next_scan_time_ = {}; }
  // No scan is running or requested, and every reported change has been observed.
  [[nodiscard]] bool is_idle() const;
  // The second of those conditions, outside the unresponsive directories.
  [[nodiscard]] bool has_observed_changes() const;

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

 private:
  struct DirectoryWork {
    bool needs_listing = false;
    bool is_observing_changes = false;
    std::set<std::string> changed_names;
    std::vector<std::string> listed_names;
    std::map<std::string, FileStat> outdated_files;  // By path; see observe_again().
    std::optional<TimePoint> job_start_time;
    std::uint64_t restoration_count = 0;  // The remover's, before the latest listing.
    Remover::Request restore_request;
  };
  using Directories = std::map<std::string, DirectoryWork>;

  struct Listing {
    std::vector<DirectoryEntry> entries;
    VolumeIdentity volume;
    bool is_watched = false;
    bool is_remounted = false;  // During the listing, so `entries` may be of another volume.
  };

  // Blocks.
  static Expected<Listing> read_listing(SpoolFileSystem& file_system, const std::string& directory);
  void request_listing(const std::string& directory);
  void detect_stalls(TimePoint now);
  void start_job(const std::string& directory);
  void finish_job(const std::string& directory);
  void handle_listing(const std::string& directory, Expected<Listing> listing);
  void restore_quarantine(const std::string& directory);
  void observe_files(const std::string& directory, DirectoryWork& work);
  void record_error(const std::string& directory, const Error& error);

  SpoolContext& context_;
  ScanObserver& observer_;
  DirectoryPoller poller_;
  Directories directories_;  // That have work or a job.
  // Of those without a job; changes come before the scan.
  std::set<std::pair<bool, std::string>> waiting_directories_;
  std::set<std::string> active_directories_;
  std::set<std::string> stalled_directories_;
  std::set<std::string> unscanned_directories_;
  std::optional<ScanResult> scan_;
  TimePoint next_scan_time_;
  std::uint64_t volume_change_count_ = 0;  // Of the latest scan.
  upload::JobScope jobs_;
};

}  // namespace haul::agent
