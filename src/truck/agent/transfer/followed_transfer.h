// A log that is uploaded while it grows, through rotations.
#pragma once

#include "truck/agent/transfer/transfer.h"

namespace haul::agent {

// The open descriptor follows a rename or a deletion. After a copy and a truncation, the transfer
// of the log leaves its record to the transfer of the copy, and starts a new one.
class FollowedTransfer final : public Transfer {
 public:
  // `has_scanned_spool` must outlive the transfer; once it is true, every followed file that is
  // still in the spool has been observed. `transfers` owns this one.
  FollowedTransfer(SpoolContext& context, TransferObserver& observer, const std::string& path,
                   const QueuedFile& file, const bool& has_scanned_spool,
                   const std::vector<std::unique_ptr<FollowedTransfer>>& transfers);
  ~FollowedTransfer() override { erase_provisional_record(); }

  // Continues a log of an earlier pipeline. Call it before the first update.
  void resume_log(const OpenLog& log);
  void handle_observation(const std::string& path, const std::optional<FileStat>& stat) override;
  [[nodiscard]] bool is_idle() const override;
  [[nodiscard]] bool is_drained() const override;
  [[nodiscard]] bool is_followed() const override { return true; }
  [[nodiscard]] std::optional<OpenLog> make_open_log() const override;
  // `path` is a hard link to the log, and thus a file of its own.
  [[nodiscard]] bool has_link(const std::string& path) const { return link_paths_.contains(path); }

 private:
  // The file was changed below its sent length, as a preallocated log is at every write.
  struct Rewrite {
    std::uint64_t record_number = 0;
    std::uint64_t size = 0;
    std::uint64_t probe_offset = 0;  // Of that record; see InspectionOptions.
    // From before the change.
    Buffer head;
    FileSample sample;
    // Of the first inspection after the latest change of the head.
    Buffer new_head;
    std::uint64_t new_size = 0;
  };

  // The copies that fit a record claim it in the order of their age, until one has its hashed
  // bytes. If none has, the oldest keeps it.
  enum class CopyRank : std::uint8_t { kOnly, kFirst, kExcluded, kUndecided };

  [[nodiscard]] InspectionOptions select_inspection_options() const override;
  bool admit_file() override;
  [[nodiscard]] TimePoint get_finish_time() const override;
  [[nodiscard]] upload::Rank get_rank() const override { return upload::Rank::kLive; }
  void handle_rewrite() override;
  void handle_missing_file() override;
  void handle_refusal(const Error& error) override { retry_time_ = report_failure(error); }
  void replace_superseded_record() override;

  [[nodiscard]] bool is_rotated() const;
  void start_identification(const std::string& first_path);
  // Leaves the record to a copy; the file's present content is another instance.
  void start_new_instance();
  // Each returns false if the file must be inspected again before it is read.
  bool check_link();
  bool check_position();
  void update_rule();
  // Gives the file of a superseded record a new one, under its present path.
  void rename_upload();
  // The record of the log of which the file is a backup, or null.
  [[nodiscard]] const FileRecord* find_backup_source() const;
  // The name of a log with the file's head, if only that log's rule would keep the file.
  [[nodiscard]] std::optional<std::string> find_protected_source() const;
  void erase_provisional_record();
  void identify_file();
  [[nodiscard]] bool may_continue_record(std::uint64_t number) const;
  // Claims the record of the log that this file is a copy of. Returns false while that is
  // undecided.
  bool identify_copy();
  // The records whose first bytes the file has, of the one log whose name is closest to its path.
  [[nodiscard]] std::vector<std::uint64_t> list_matching_sources() const;
  [[nodiscard]] std::vector<std::shared_ptr<SpoolFile>> list_source_files() const;
  // Returns true once a writer has evidently given the file other bytes than its sources have.
  bool check_own_content();
  [[nodiscard]] bool may_have_hashed_bytes(const FileRecord& record) const;
  [[nodiscard]] CopyRank compare_with_other_copies(const FileRecord& record) const;
  void update_head();
  // The file starts as the log of `record` did, and shows no truncation since then.
  [[nodiscard]] bool has_head(const FileRecord& record) const;
  [[nodiscard]] bool is_zeroed(std::uint64_t probe_offset) const;
  void leave_record_to_copy(std::uint64_t number);
  void track_head_change(Rewrite& rewrite) const;
  [[nodiscard]] bool has_regrown(const Rewrite& rewrite) const;
  [[nodiscard]] bool is_truncated(const Rewrite& rewrite) const;
  [[nodiscard]] bool has_rewrite_ended(const Rewrite& rewrite) const;
  [[nodiscard]] bool is_closed_for(Duration duration) const;

  const bool& has_scanned_spool_;
  const std::vector<std::unique_ptr<FollowedTransfer>>& transfers_;
  std::string first_path_;
  TimePoint start_time_;
  std::uint64_t start_size_ = 0;
  // A volatile record. Inspections end in any order, so it holds the file's position under its name
  // from the observation until the file is identified.
  std::optional<std::uint64_t> provisional_number_;
  bool is_matched_by_stat_ = false;  // To a record that an earlier transfer left.
  std::uint64_t max_size_ = 0;       // Under the present record.
  std::optional<Rewrite> rewrite_;
  // Both are of the last inspection that admitted the file.
  TimePoint intact_time_;
  FileSample sample_;
  bool had_record_ = false;  // Once it is deleted, the file is then followed under any rule.
  bool is_resumed_ = false;  // Until the first inspection after resume_log().
  // Its path and date do not prove it a copy of the record's log, so it must have the hashed bytes.
  bool needs_hash_match_ = false;
  // The record's, while the file must leave it to another copy if it lacks the hashed bytes.
  std::optional<FileStat> stat_before_claim_;
  std::set<std::uint64_t> mismatched_numbers_;  // The records that it has left in that way.
  TimePoint difference_time_ = kNever;          // Since when it differs from its sources.
  // The last instance of the name, if the previous inspection found this earlier one at the name.
  std::optional<std::uint64_t> overtaken_number_;
  std::uint64_t dated_number_ = 0;  // The record from which the deadline was computed.
  bool needs_new_name_ = false;     // At the next inspection.
  bool has_requested_scan_ = false;
  TimePoint link_time_ = kNever;  // Since when two paths lead to the file.
  std::set<std::string> link_paths_;
};

}  // namespace haul::agent
