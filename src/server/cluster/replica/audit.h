// A background scan of the local index, after a start and after a map change. It queues the copies
// that need repair and deletes the records of other partitions once their replicas have them.
#pragma once

#include "server/cluster/replica/repair.h"
#include "server/cluster/replica/staging_timeout.h"

namespace haul::cluster {

class Audit {
 public:
  Audit(Context& context, const CatchUpState& catch_up_state, const LocalCopies& copies,
        RepairQueue& repairs, StagingTimeout& staging_timeout)
      : context_(context),
        catch_up_state_(catch_up_state),
        copies_(copies),
        repairs_(repairs),
        staging_timeout_(staging_timeout) {}

  void handle_map_change();
  // The store's observer.
  void handle_record(const storage::UploadRecord& record);
  // Call it a few times a second.
  void advance_scan();

  [[nodiscard]] bool is_running() const {
    return is_scan_needed_ || scan_.has_value() || has_failed_ || repairs_.has_overflowed();
  }
  // See ServerReport.
  [[nodiscard]] std::uint64_t get_finished_epoch() const { return finished_epoch_; }
  [[nodiscard]] std::set<ServerId> list_needed_holders() const;
  [[nodiscard]] bool is_first_scan_running() const { return !has_scanned_index_; }
  // Under the present map, the replicas have every record, and every readable byte, that this disk
  // has of their partitions.
  [[nodiscard]] bool has_handed_over_records() const { return has_handed_over_records_; }
  // Why the handoff waits for a version of which this server is a former holder; empty otherwise.
  [[nodiscard]] std::string describe_failure() const;

 private:
  struct Scan {
    std::uint64_t map_version = 0;
    bool covers_handoff = false;  // It began after every gained partition became current.
    bool is_at_end = false;
    bool has_unshared_record = false;  // Its replicas may lack a part of it.
    std::optional<VersionKey> after;
    std::size_t pending_count = 0;  // Store calls and checks for the present page.
  };

  [[nodiscard]] bool is_replica(const VersionKey& key) const;
  void note_former_holders(const storage::UploadRecord& record);
  void read_page();
  void handle_page(const Expected<storage::ScanPage>& page);
  void check_returning_copy(const VersionKey& key, const storage::Attempt& latest_attempt);
  void release_copy(const storage::UploadRecord& record);
  void release_bytes(const storage::UploadRecord& record, const UploadState& committed);
  void offer_copy(const storage::UploadRecord& record);
  void erase_record(const VersionKey& key);
  void postpone_release();
  void finish_page_item();
  void schedule_rescan();

  Context& context_;
  const CatchUpState& catch_up_state_;
  const LocalCopies& copies_;
  RepairQueue& repairs_;
  StagingTimeout& staging_timeout_;
  std::optional<Scan> scan_;
  bool is_scan_needed_ = true;
  bool has_failed_ = false;  // The last scan could not read the index.
  bool has_scanned_handoff_ = false;
  bool has_scanned_index_ = false;
  bool has_handed_over_records_ = false;
  std::uint32_t scan_count_ = 0;  // Under the present map.
  // For each replicated version with former holders, those that stored bytes which its copy lacks.
  std::map<VersionKey, std::set<ServerId>> needed_holders_;
  // The gained versions that await record_departing_copies(), each with its last failure.
  std::map<VersionKey, std::string> returning_copies_;
  TimePoint rescan_time_ = kNever;
  std::uint64_t finished_epoch_ = 0;
};

}  // namespace haul::cluster
