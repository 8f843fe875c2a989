// The generations of all followed logs: it schedules their reads and syncs, and finds their
// sources.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "truck/agent/capture/capture_journal.h"
#include "truck/agent/capture/source_matcher.h"
#include "truck/agent/spool/spool_context.h"

namespace haul::agent {

// The modification times of the copies that the search of an ended generation has examined.
struct SearchedRange {
  std::int64_t start_time_ns = 0;  // That of the generation.
  std::int64_t end_time_ns = 0;
  std::uint64_t size = 0;  // Tells the generation's own copy from others with its time.
};

class CaptureObserver {
 public:
  virtual ~CaptureObserver() = default;
  // In the order of their appearance. `generation` lives until CaptureTable::remove_generation().
  virtual void handle_generation(Generation& generation) = 0;
  // The file continues no generation, and is not followed.
  virtual void handle_ordinary_file(const std::string& path, const FileStat& stat) = 0;
  virtual void request_observation(const std::string& path) = 0;
  virtual void request_scan() = 0;
  virtual void record_error(const Error& error) = 0;
};

// It outlives a reload. Performs I/O only in jobs, and reads no monotonic clock.
class CaptureTable final : public Task {
 public:
  // The references must outlive the table. `logs` are those of the previous agent of this process.
  CaptureTable(SpoolContext& context, const AgentEnvironment& environment,
               std::vector<OpenLog> logs);

  // `observer` gets every generation. It is null while the pipeline is replaced.
  void set_observer(CaptureObserver* observer);
  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override {
    return std::min(deadline_, queue_.get_next_deadline());
  }

  // No file may be observed before this is true.
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  [[nodiscard]] const std::optional<Error>& get_load_error() const { return load_error_; }
  // Set if a capture could not be loaded, so that this run does not upload it.
  [[nodiscard]] const std::optional<Error>& get_skip_error() const { return skip_error_; }
  // Returns true if the file at `path` belongs to a generation, or may do so.
  bool route_observation(const std::string& path, const std::optional<FileStat>& stat);
  // For any other file; `log_name` is as in SourceCandidate. Returns true if it takes the file.
  bool offer_file(const std::string& path, const QueuedFile& file, const std::string& log_name);
  // For a saved log that could not be deleted. Its next write starts a generation.
  void watch_retained_log(const std::string& path, const FileStat& stat);
  void handle_write(std::uint64_t inode);
  // See Agent::handle_renames().
  void handle_renames(const std::vector<std::string>& old_paths, bool has_lost_events);
  void handle_scan_end();

  // The generation has no source, which may return with an absent volume.
  [[nodiscard]] bool awaits_volume(const Generation& generation) const;
  // The generation's change handler runs after a poll that starts after this call.
  void request_poll(Generation& generation);
  // Reads all of each log again, since a write through a mapping may leave no other trace.
  void request_reread();
  // Returns true if no earlier generation could become the latest version after this one, even
  // without the state. Otherwise it marks their captures, and then runs the change handler.
  bool supersede_predecessors(Generation& generation);
  // `completion` gets whether the capture is durably gone. It may outlive the observer.
  void remove_generation(Generation& generation, std::function<void(bool)> completion);

  // Reads and syncs each log once more, and starts no other work.
  void prepare_stop();
  // No scanned file waits for a decision, and no generation for its end or its removal.
  [[nodiscard]] bool is_settled() const;
  // A file that existed at the end of the last scan may yet turn out to be a log or a copy.
  [[nodiscard]] bool has_scanned_candidates() const;
  [[nodiscard]] bool is_flushed() const;
  [[nodiscard]] std::vector<OpenLog> list_open_logs() const;

 private:
  struct LoadResult;
  struct RetainedLog {
    SourceCandidate candidate;
    std::shared_ptr<LogWatch> watch;
    bool was_written = false;
    TimePoint expiry_time = kNever;  // Set once the file has left its path.
  };

  // Each holds up to two descriptors.
  static constexpr std::size_t kMaxGenerationCount = 4096;
  static constexpr std::size_t kMaxOpenFileCount = 1024;
  // The first rename is that of a generation's own source, so the second is that of an unread file.
  static constexpr std::uint64_t kMissedRotationRenameCount = 2;

  [[nodiscard]] CaptureSettings make_settings() const;
  void schedule_update(TimePoint time = {}) { deadline_ = std::min(deadline_, time); }
  [[nodiscard]] bool has_scanned_spool() const { return first_scan_end_time_ != kNever; }
  void start_loading();
  void finish_loading(LoadResult result);
  Generation& add_generation(GenerationState state, std::string text = {});
  void add_stored_generation(GenerationState state,
                             std::optional<std::uint64_t> record_number = {});
  void start_generation(const SourceCandidate& candidate, std::uint64_t start_offset = 0);
  void add_gap_record(Generation& generation);
  [[nodiscard]] bool has_successor(const Generation& generation) const;
  [[nodiscard]] bool has_room() const;
  // Of the possible copies, and of the watched retained logs. Each holds a descriptor.
  [[nodiscard]] std::size_t get_max_open_file_count() const;
  [[nodiscard]] std::set<std::string> list_log_names() const;
  [[nodiscard]] CopyScope make_copy_scope(const CaptureHeader& header) const;
  [[nodiscard]] bool needs_copy_search(const Generation& generation) const;
  void stop_rename_counts(Generation& opened_generation);

  [[nodiscard]] CopyCoverage get_copy_coverage(const std::string& name) const;
  // Raises CopyCoverage::covered_time_ns to `time_ns`.
  void cover_copies(const std::string& name, std::int64_t time_ns,
                    std::optional<bool> may_miss_copies = {});
  void handle_unread_generation(const CaptureHeader& header);
  // Precondition: `searching_names_` lacks the generation's name.
  void run_search_job(Generation& generation,
                      void (LogReader::*search)(const CaptureSettings&, const CopyScope&),
                      std::function<void()> completion);
  void cover_copies_of_generation(const Generation& generation);
  [[nodiscard]] bool has_bytes_at_name(const std::string& name) const;
  // Call it after each read.
  void update_copy_coverage(Generation& generation);
  // `search_time_ns` is the start of the generation's own search, if it has needed one.
  void handle_generation_end(Generation& generation, std::optional<std::int64_t> search_time_ns);
  // These have no effect on a log without CopyCoverage::may_miss_copies.
  void request_copy_search(const std::string& name);
  void request_copy_searches();
  [[nodiscard]] std::set<std::string> list_searchable_names() const;
  void search_copies();

  void update_generation(Generation& generation);
  void run_job(
      Generation& generation, JobPurpose purpose, std::function<void(LogReader&)> job,
      std::function<void()> completion = [] {});
  void read_log(Generation& generation, bool is_poll);
  void apply_state(Generation& generation, GenerationState state);
  void handle_poll(Generation& generation);
  void release_source(Generation& generation, bool is_superseded);
  void poll_retained_logs();
  void resume_retained_logs(const std::string& path, const std::optional<FileStat>& stat);
  [[nodiscard]] bool may_end_generation(const Generation& generation);
  void match_candidates();
  void handle_match(const SourceMatch& match, std::list<SourceCandidate>::iterator position);
  void sync_captures();
  void remove_directory();

  SpoolContext& context_;
  const AgentEnvironment& environment_;
  std::vector<OpenLog> inherited_logs_;
  CaptureObserver* observer_ = nullptr;
  std::list<Generation> generations_;  // Oldest first.
  std::list<SourceCandidate> candidates_;
  std::list<RetainedLog> retained_logs_;
  std::map<std::string, FileStat> retained_stats_;  // By path. Also of the logs without a watch.
  std::set<std::string> unsearched_names_;
  std::map<std::string, std::vector<SearchedRange>> searched_ranges_;  // Of those names.
  std::set<std::string> searching_names_;
  TakenCopies taken_copies_ = std::make_shared<std::set<TakenCopy>>();
  StateStore::SyncRequest coverage_sync_;
  std::shared_ptr<CaptureJournal> journal_ = std::make_shared<CaptureJournal>();
  std::vector<std::string> erased_paths_;  // Of empty captures that could not be unlinked.
  std::uint64_t next_number_ = 1;
  std::uint64_t volume_id_ = 0;
  std::uint64_t volume_change_count_ = 0;  // At the end of the last scan.
  std::uint64_t device_ = 0;
  std::optional<Error> load_error_;
  std::optional<Error> skip_error_;
  bool is_loading_ = false;
  bool is_loaded_ = false;
  bool is_matching_ = false;
  bool is_polling_ = false;  // The retained logs.
  bool is_searching_ = false;
  bool is_syncing_ = false;
  bool is_stopping_ = false;
  TimePoint deadline_;
  TimePoint load_time_;
  TimePoint first_scan_end_time_ = kNever;
  TimePoint last_scan_end_time_ = kNever;
  TimePoint cleanup_time_;  // Of the directory, once no generation is left.
  TimePoint next_match_time_;
  TimePoint next_poll_time_;
  TimePoint next_search_time_;
  TimePoint next_sync_time_;
  JobQueue queue_;  // Of its own, so that neither an upload nor a stop delays a capture.
  upload::JobScope jobs_{queue_.make_unlimited_executor()};
};

}  // namespace haul::agent
