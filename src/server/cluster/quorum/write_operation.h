// One writer at its entry server: sends its bytes to every replica and reports the commits.
#pragma once

#include "server/cluster/chunks/fallback_queue.h"
#include "server/cluster/quorum/staged_write.h"
#include "server/cluster/quorum/write_follower.h"
#include "server/cluster/quorum/write_quorum.h"

namespace haul::cluster {

// What the write operations of one node share.
struct WriteResources {
  // Receives no call for a writer after its CompletedReply or FailedReply.
  ingest::IngestReplySink reply_sink;
  std::uint64_t retained_bytes = 0;  // See AppendWindow.
  std::size_t writer_count = 0;
  std::vector<OperationId> changed_operations;  // Each awaits a call of send_changes().
  // Each awaits that call once the replica's channel has room. The oldest goes first.
  std::map<std::pair<ServerId, Channel>, absl::btree_set<OperationId>> blocked_operations;
  ChunkAdmission chunk_admission;
  FallbackQueue fallbacks;
};

// A replica that falls behind the window fetches the bytes from the others, so a slow one costs
// bounded memory here and no time.
//
//   kOpening --> kAppending    A quorum holds what earlier attempts may have committed, or cannot.
//   either ----> kDraining     The attempt has completed or failed, or its session has closed it.
//   kDraining -> end           Each replica that keeps up has been sent every byte.
//
// A large file may start as a StagedWrite, and then either completes as one or falls back to
// replication. write_operation_staging.cc has that part.
class WriteOperation final : public Operation {
 public:
  WriteOperation(Context& context, WriteResources& resources, ingest::WriterId writer_id,
                 ingest::OpenRequest request);

  void append_data(const ingest::AppendRequest& request);
  void seal_version(const ingest::SealRequest& request);
  void close_writer();
  // Sends what the calls above and the replicas' statuses have made due.
  void send_changes();

  void send_requests() override;
  void resend_request(ServerId peer) override;
  void handle_reply(ServerId sender, MessageBody& body) override;
  void handle_timeout() override;

 private:
  enum class Phase : std::uint8_t { kOpening, kAppending, kDraining };
  enum class MapCheck : std::uint8_t { kIdle, kRunning, kSucceeded };

  void mark_changed();
  void date_seal();
  void apply_statuses();
  void try_open();
  // Returns false while the upload id may have a Seal that the statuses lack. May fail the writer.
  bool check_stored_id();
  void start_map_check();
  void request_new_id(std::string_view reason);
  [[nodiscard]] bool has_enough_statuses(std::uint64_t committed_size) const;
  // Returns false if no replica can still reach `size`.
  bool request_write_back(std::uint64_t size);
  void report_open(std::uint64_t committed_size, const std::optional<Sha256State>& resume_state);
  void raise_committed_offset(std::uint64_t offset);
  void report_completion();
  void report_commit();
  void report_check_progress(std::size_t rank, std::uint64_t checked_size);
  void report_restore_progress(std::uint64_t restored_size);
  // The attempt cannot commit, but one of a new epoch could commit early.
  [[nodiscard]] bool needs_new_epoch() const;
  void request_new_epoch();
  void recover_followers();
  // The follower's link is slow, and the other replicas can commit without it.
  [[nodiscard]] bool is_spare(const WriteFollower& follower) const;
  void trim_window();
  // True if the truck waits for the replicas, not the reverse.
  [[nodiscard]] bool is_waiting() const;
  [[nodiscard]] std::size_t count_working_followers() const;
  [[nodiscard]] std::string describe_followers() const;
  void fail_writer(Error error, bool should_reopen);
  void start_draining();
  void report_releases();
  void end_operation();
  // Not after the session has closed the writer.
  void send_reply(decltype(ingest::IngestReply::body) body);

  // After each change of the map.
  void select_commit_path();
  [[nodiscard]] WriteRole select_role(ServerId server) const;
  void advance_staging();
  // Returns true if the operation no longer stages.
  bool try_fall_back();
  void fall_back(ReplicationCause cause);
  void advance_backfill();
  // Tells the truck what only this server has, and releases it.
  void report_staging(bool is_advancing);
  [[nodiscard]] std::uint64_t get_own_held_size() const;

  WriteResources& resources_;
  const ingest::WriterId writer_id_;
  const std::uint64_t known_committed_offset_;

  Phase phase_ = Phase::kOpening;
  WriteStream stream_;
  absl::InlinedVector<WriteFollower, kReplicaCount> followers_;
  WriteQuorum quorum_;
  std::uint64_t committed_offset_ = 0;
  std::uint64_t restored_size_ = 0;  // The highest that report_restore_progress() has sent.
  bool is_changed_ = false;
  bool needs_all_followers_ = false;  // A commit has been late.
  bool is_superseded_ = false;        // Other writers have supplied all bytes up to the Seal.
  MapCheck map_check_ = MapCheck::kIdle;
  std::optional<TimePoint> id_check_time_;  // When two replicas could first commit a stored id.
  TimePoint progress_time_;

  const upload::StagingSupport staging_support_;
  std::unique_ptr<StagedWrite> staged_;
  std::optional<ReplicationCause> replication_cause_;  // Set once it replicates.
  std::uint64_t counted_offset_ = 0;                   // In NodeCounters::replicated_byte_counts.
  std::optional<FallbackQueue::Ticket> fallback_ticket_;
  bool is_backfilling_ = false;  // After a fallback, until a second replica has the prefix.
  bool is_closed_ = false;
  std::uint64_t staged_offset_ = 0;
  TimePoint staging_report_time_;
};

}  // namespace haul::cluster
