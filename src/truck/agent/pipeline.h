// The way of a file through the agent: scanner, backlog, dispatcher and clients.
#pragma once

#include "truck/agent/core/status.h"
#include "truck/agent/spool/directory_pruner.h"
#include "truck/agent/spool/scanner.h"
#include "truck/agent/spool/volume_probe.h"
#include "truck/agent/state/file_ages.h"
#include "truck/agent/state/submission_table.h"
#include "truck/agent/transfer/drain_tracker.h"
#include "truck/agent/transfer/space_reclaimer.h"
#include "truck/agent/transfer/spool_inventory.h"

namespace haul::agent {

// A reload replaces the whole pipeline; its uploads then resume from their records. Performs no I/O
// and reads no monotonic clock.
class Pipeline final : public Task,
                       private ScanObserver,
                       private TransferObserver,
                       private CaptureObserver {
 public:
  // The references must outlive the pipeline.
  Pipeline(SpoolContext& context, CaptureTable& captures, SubmissionTable& submissions,
           const AgentEnvironment& environment, const LinkBudget& budget,
           std::function<ClockReading()> read_clocks);
  ~Pipeline() override { captures_.set_observer(nullptr); }

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;
  // Call it about once a second.
  void maintain_spool();
  // Call it after a change of the pause flag or of a class's client.
  void request_full_update();

  [[nodiscard]] PolicyClientSet& get_policy_clients() { return policy_clients_; }
  [[nodiscard]] const PolicyClientSet& get_policy_clients() const { return policy_clients_; }
  [[nodiscard]] const SpoolSpace& get_space() const { return space_reclaimer_.get_space(); }
  [[nodiscard]] bool has_scanned_spool() const { return last_scan_.has_value(); }
  [[nodiscard]] const control::SpoolSummary& get_summary() const {
    return inventory_.get_summary();
  }
  [[nodiscard]] control::SpoolWalker get_walker() const {
    return std::bind_front(&SpoolInventory::visit_files, &inventory_);
  }
  // Of the open files that may use a metered link.
  [[nodiscard]] std::uint64_t count_unsent_metered_bytes() const;
  // Fails if `document` is not a valid RequestList.
  Expected<> set_requests(const upload::TruckDocument& document);
  // The last error, if there has been one since the previous call.
  std::optional<Error> take_new_error() {
    return std::exchange(has_new_error_, false) ? last_error_ : std::nullopt;
  }
  // See Agent.
  Expected<control::LocalReply> answer_request(const control::PathQuery& query);
  Expected<control::LocalReply> answer_request(const control::Submission& submission);
  Expected<control::LocalReply> answer_request(const control::MoveResult& result);
  Expected<control::LocalReply> answer_request(const control::SubmissionQuery& query);
  Expected<control::LocalReply> answer_request(const control::DrainQuery& query);
  void handle_change(const std::string& path, bool is_directory);
  void request_scan() override { scanner_.request_scan(); }
  [[nodiscard]] AgentStatus get_status() const;
  bool poll_drained(TimePoint now);
  [[nodiscard]] Expected<> report_outcome() const;

 private:
  void handle_scan_start() override;
  void handle_observation(const std::string& path, const std::optional<FileStat>& stat) override;
  void handle_directory(const std::string& directory, bool is_changed) override {
    pruner_.handle_directory(directory, is_changed);
  }
  void handle_scan_end(const ScanResult& result) override;

  void request_update() override {
    next_update_time_ = std::min(next_update_time_, earliest_update_time_);
  }
  void handle_saved_file(const Transfer& transfer, const upload::Seal& seal) override;
  void handle_gap(const std::string& name) override;
  void record_error(const Error& error) override;
  void apply_age(const std::string& path, QueuedFile& file) override;

  void handle_generation(Generation& generation) override;
  void handle_ordinary_file(const std::string& path, const FileStat& stat) override;
  void request_observation(const std::string& path) override {
    scanner_.handle_change(path, false);
  }

  [[nodiscard]] QueuedFile make_queued_file(const std::string& path, const FileStat& stat,
                                            const Rule& rule) const;
  void add_file(const std::string& path, const FileStat& stat, bool is_original = false);
  void refresh_entry(const std::string& path, const Backlog::Entry& entry);
  void handle_volume_readings();
  // No file is between its transfer and its next observation. Precondition: a scan has ended.
  [[nodiscard]] bool is_settled() const;
  void update_inventory();
  // Null unless an ordinary file at `path` is known.
  [[nodiscard]] const QueuedFile* find_file(const std::string& path) const;
  [[nodiscard]] Expected<> check_submitted_path(const std::string& path, std::uint64_t id) const;
  const Rule& get_submitted_rule(const control::Submission& submission);
  void forget_missing_submissions(const ScanResult& scan);
  void forget_vanished_files(const ScanResult& scan);
  [[nodiscard]] std::size_t get_file_count() const;
  [[nodiscard]] std::optional<Error> find_scan_error() const;
  [[nodiscard]] bool lacks_unmetered_link() const;
  // Its client cannot save files now.
  [[nodiscard]] bool is_blocked(UploadClass upload_class) const;

  SpoolContext& context_;
  CaptureTable& captures_;
  SubmissionTable& submissions_;
  std::function<ClockReading()> read_clocks_;
  // By the rule of their name, and their priority. The files of the next members refer to them.
  std::map<std::pair<const Rule*, std::uint8_t>, Rule> submitted_rules_;
  Backlog backlog_;
  PolicyClientSet policy_clients_;
  Scanner scanner_;
  Dispatcher dispatcher_;
  SpaceReclaimer space_reclaimer_;
  DirectoryPruner pruner_;
  SpoolInventory inventory_;
  DrainTracker drains_;
  VolumeProbe volume_probe_;
  bool has_mount_error_ = false;
  TimePoint next_update_time_;
  TimePoint earliest_update_time_;

  std::optional<ScanResult> last_scan_;
  std::vector<std::uint64_t> unclaimed_records_;  // At the start of the latest scan.
  // Since 1970. The files of one scan share it, so that their own dates order them.
  Duration scan_start_date_{};
  bool needs_record_cleanup_ = false;
  bool has_cleaned_up_records_ = false;
  std::optional<std::int64_t> format1_change_time_ns_;  // The highest in the running scan.
  bool has_skipped_file_ = false;  // In the running scan, because of the file limit.
  bool is_full_ = false;           // The same for the last scan.

  std::uint64_t saved_file_count_ = 0;
  std::uint64_t saved_bytes_ = 0;
  std::optional<Error> last_error_;
  bool has_new_error_ = false;
  TimePoint last_error_time_;
  TimePoint writer_deadline_ = kNever;
  TimePoint start_time_ = context_.now;
};

}  // namespace haul::agent
