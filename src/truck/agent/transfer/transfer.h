// One open file of the spool, from the start of its upload to its removal.
#pragma once

#include "truck/agent/capture/generation.h"
#include "truck/agent/links/policy_client.h"
#include "truck/agent/spool/file_monitor.h"
#include "truck/agent/spool/spool_source.h"

namespace haul::agent {

class Transfer;

class TransferObserver {
 public:
  virtual ~TransferObserver() = default;
  // Transfer::get_next_deadline() may have moved forward.
  virtual void request_update() = 0;
  // The end of a scan erases the records that no file has claimed.
  virtual void request_scan() = 0;
  virtual void handle_saved_file(const Transfer& transfer, const upload::Seal& seal) = 0;
  // The gap record of the log `name` is saved.
  virtual void handle_gap(const std::string& name) = 0;
  virtual void record_error(const Error& error) = 0;
  // Moves the times that depend on the file's age forward, if the clocks now show a greater age.
  virtual void apply_age(const std::string& path, QueuedFile& file) = 0;
};

// How a transfer has ended.
struct TransferOutcome {
  std::optional<FileState> state;  // In which the file returns to the backlog, if it does.
  TimePoint ready_time;
};

// Uploads a file only while it is closed and at its path. LogTransfer changes that policy.
class Transfer {
 public:
  Transfer(SpoolContext& context, TransferObserver& observer, const std::string& path,
           const QueuedFile& file);
  Transfer(const Transfer&) = delete;
  Transfer& operator=(const Transfer&) = delete;
  virtual ~Transfer();

  // `client` is null while uploads are paused, and must outlive the transfer.
  void update(PolicyClient* policy_client);
  [[nodiscard]] TimePoint get_next_deadline() const { return deadline_; }
  void request_update();
  // `path` is the file's, or leads to it; `stat` is empty if it leads to no file.
  void handle_observation(const std::string& path, const std::optional<FileStat>& stat);
  // Call it when the clocks may show a greater age.
  virtual void refresh_deadline() { observer_.apply_age(get_path(), file_); }
  // A file that only a request had released returns to the backlog without one.
  virtual void set_requested(bool is_requested);
  // Asks a server whether it still has a log whose bytes are all committed.
  void reopen_idle_log();
  // The file is tried again after a backoff, from the backlog unless it needs its descriptor.
  virtual void fail(const Error& error);
  // Gives up the unsaved file. The caller removes it from the spool.
  virtual void discard_file();

  [[nodiscard]] const std::optional<TransferOutcome>& get_outcome() const { return outcome_; }
  [[nodiscard]] const QueuedFile& get_file() const { return file_; }
  [[nodiscard]] const std::string& get_path() const { return monitor_.get_last_path(); }
  [[nodiscard]] const std::string& get_name() const {
    return has_record() ? get_record().name : get_path();
  }
  [[nodiscard]] bool is_in_spool() const { return monitor_.get_inspection().path.has_value(); }
  // It waits for a writer, and has nothing to send.
  [[nodiscard]] virtual bool is_idle() const;
  // A single run need not wait for its upload.
  [[nodiscard]] virtual bool is_drained() const { return is_idle(); }
  [[nodiscard]] bool has_record() const { return record_number_.has_value(); }
  [[nodiscard]] std::optional<std::uint64_t> get_record_number() const { return record_number_; }
  // Null unless it uploads a followed log, and has no outcome.
  [[nodiscard]] virtual const Generation* get_generation() const { return nullptr; }
  // Null until the file has been opened.
  [[nodiscard]] const std::shared_ptr<SpoolFile>& get_open_file() const {
    return monitor_.get_file();
  }
  // Only an earlier instance of its name prevents its completion.
  [[nodiscard]] bool waits_for_predecessor() const;
  // The unclaimed record that matches the file.
  [[nodiscard]] std::optional<std::uint64_t> find_record() const;
  [[nodiscard]] bool is_saved() const { return record_number_ && get_record().is_complete; }
  // It is unsaved, and waits for a request.
  [[nodiscard]] virtual bool is_held() const;
  [[nodiscard]] bool lacks_link() const {
    return policy_client_ != nullptr && policy_client_->lacks_unmetered_link();
  }
  [[nodiscard]] bool is_backing_off() const { return context_.now < retry_time_; }
  [[nodiscard]] bool is_closed() const { return monitor_.get_inspection().is_closed; }
  // No further write is expected.
  [[nodiscard]] bool is_finished() const;
  [[nodiscard]] std::uint64_t get_unsent_bytes() const;
  [[nodiscard]] std::uint64_t get_committed_bytes() const { return committed_offset_; }
  // See UploadEvent::confirmed_offset. 0 until a server has opened the present upload.
  [[nodiscard]] std::uint64_t get_confirmed_bytes() const { return confirmed_offset_; }

 protected:
  // It ends with complete_inspection().
  virtual void inspect_file();
  [[nodiscard]] virtual FileCondition make_condition() const;
  // Runs after each inspection. Returns true if the file has a record and may be read.
  virtual bool admit_file();
  // From when on a closed file counts as finished.
  [[nodiscard]] virtual TimePoint get_finish_time() const;
  [[nodiscard]] virtual upload::Rank get_rank() const;
  virtual void handle_read_error(const Error& error) { fail(error); }
  // Precondition for both: the file is saved.
  virtual void start_removal();
  virtual void handle_removal(const Expected<bool>& result);
  virtual void retain_file(const Error& error);
  // It is no longer in the spool.
  virtual void forget_file();
  // The record is superseded and has no ordinal, so the file cannot be saved under its name.
  virtual void replace_superseded_record();

  [[nodiscard]] const FileRecord& get_record() const {
    return context_.instances.get_record(record_number_.value());
  }
  [[nodiscard]] bool has_source() const { return source_ != nullptr; }
  // Whether the saved bytes are those of a file with `stat`.
  [[nodiscard]] bool is_proven(const FileStat& stat) const {
    return source_->get_proven_version().stat == stat;
  }
  void complete_inspection(TimePoint start_time, const Expected<>& result);
  void remove_file(Removal removal);
  void stop_upload();
  void drop_source();
  void claim_record(std::uint64_t number);
  void release_record();
  // Continues under a new id.
  void restart_version();
  void schedule_inspection(TimePoint time);
  // Logs the failure, and returns the time of the next attempt.
  TimePoint report_failure(const Error& error);
  // The same for a saved file that stays in the spool.
  TimePoint report_retention(const Error& error);
  void finish(TransferOutcome outcome);

  SpoolContext& context_;
  TransferObserver& observer_;
  QueuedFile file_;
  FileMonitor monitor_;
  TimePoint retry_time_;  // No upload starts before it.

 private:
  enum class Phase : std::uint8_t { kUploading, kSyncingCompletion, kSaved, kRemoving };

  void check_order();
  // The file is open.
  void start_record();
  void resume_record(std::uint64_t number);
  void handle_source_failure();
  void update_upload(PolicyClient* policy_client);
  void handle_event(const upload::UploadEvent& event, bool is_outage);
  void handle_final_event(const upload::UploadEvent& event);
  void handle_foreign_version(const Error& error);
  // The file of the unclaimed record has left its path.
  void retire_record(std::uint64_t number);
  TimePoint draw_retry_time();

  std::optional<std::uint64_t> record_number_;
  std::shared_ptr<SpoolSource> source_;
  Phase phase_ = Phase::kUploading;
  bool was_removed_ = false;               // The descriptor is the only way to the file.
  PolicyClient* policy_client_ = nullptr;  // That carries the upload.
  std::optional<upload::UploadEvent> final_event_;
  std::uint64_t committed_offset_ = 0;
  std::uint64_t confirmed_offset_ = 0;
  unsigned late_change_count_ = 0;  // Changes of a file that had counted as finished.
  unsigned foreign_version_count_ = 0;
  unsigned removal_attempt_count_ = 0;  // With the present stat.
  TimePoint inspection_time_;
  TimePoint last_inspection_time_;  // Its start.
  TimePoint deadline_;
  StateStore::SyncRequest sync_request_;
  // Until it ends, a power loss could give the file's path back to an earlier file.
  Remover::Request directory_sync_request_;
  Remover::Request removal_request_;
  std::optional<TransferOutcome> outcome_;
};

}  // namespace haul::agent
