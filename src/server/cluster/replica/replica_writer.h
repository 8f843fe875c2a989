// One attempt on this replica, for one write operation of an entry server.
#pragma once

#include <list>

#include "server/catalog/segment_query.h"
#include "server/cluster/replica/repair.h"

namespace haul::cluster {

class ReplicaWriter : public std::enable_shared_from_this<ReplicaWriter> {
 public:
  struct Services {
    Context& context;
    const LocalCopies& copies;
    RepairQueue& repairs;
    std::uint64_t buffered_bytes = 0;  // Appended by all writers, and still in memory.
    std::vector<std::weak_ptr<ReplicaWriter>> changed_writers;
    // One entry per pending callback. The store must not own a writer: it outlives the node.
    std::list<std::shared_ptr<ReplicaWriter>> busy_writers;
  };

  ReplicaWriter(Services& services, ServerId entry_server, OperationId operation_id,
                const WriteOpening& opening);
  ~ReplicaWriter();

  void load_record();
  void handle_request(WriteRequest request);
  // For each other writer of the version, when this one starts.
  void take_over_staging(ReplicaWriter& other);
  // The store's observer.
  void handle_record(const storage::UploadRecord& record);
  // For each of changed_writers. Returns true if it was the last status.
  bool send_status();

  // Its intact copy has just been given bytes, or has some that are not written yet.
  [[nodiscard]] bool is_receiving() const;
  [[nodiscard]] const VersionKey& get_key() const { return record_.key; }
  [[nodiscard]] std::pair<ServerId, OperationId> get_subscriber() const {
    return {entry_server_, operation_id_};
  }

 private:
  enum class Step : std::uint8_t { kIdle, kRunning, kSucceeded, kFailed };

  // A callback for the store or the archive that keeps this writer alive.
  template <typename Handler>
  auto bind_callback(Handler handler);

  // Returns false while the record waits for what the catalog's segments have of it.
  bool check_catalog();
  void handle_cataloged_version(const storage::CatalogRoot& root,
                                const Expected<std::optional<catalog::CatalogedVersion>>& found);
  void end_catalog_check(const Expected<>& result);
  [[nodiscard]] bool needs_id_check(const storage::CatalogRoot& root) const;
  void fail_opening(const Error& error);
  void start_attempt();
  void find_superseding_epoch();
  void keep_early_request(WriteRequest request);
  [[nodiscard]] bool is_buffer_full() const;
  void apply_request(WriteRequest& request);
  void append_chunk(std::uint64_t offset, SharedBytes chunk,
                    const std::optional<Sha256State>& base_state);
  void open_copy_writer();
  void handle_writer_event(const storage::WriterEvent& event);
  void refuse_writes(Error error);
  // Starts whichever of the steps below has become possible.
  void advance_attempt();
  void adopt_copy();
  void drop_mismatched_copy();
  void check_object();
  void start_repair();
  void seal_version();
  void store_chunk_record(const ChunkRecord& record);
  void mark_changed();
  // An earlier attempt owns the stored bytes, so a removal of that one would free them.
  [[nodiscard]] bool needs_adoption() const;
  [[nodiscard]] std::uint64_t get_accepted_size() const;
  [[nodiscard]] bool has_sealed_bytes(const upload::Seal& seal) const;
  void describe_prefix(WriteStatus& status) const;
  void describe_chunks(WriteStatus& status);

  Services& services_;
  Context& context_;
  const ServerId entry_server_;
  const OperationId operation_id_;
  const PartitionIndex partition_;
  UploadState attempt_state_;
  const bool checks_order_;
  const ingest::IdOrigin id_origin_;
  const storage::WriterPurpose purpose_;
  WriteRole role_;

  Step catalog_check_ = Step::kIdle;

  storage::UploadRecord record_;
  bool is_loaded_ = false;
  std::vector<WriteRequest> early_requests_;
  std::uint64_t early_bytes_ = 0;  // Of their chunks.
  // The next status, in the fields that do not derive from the record.
  WriteStatus status_;
  bool needs_hash_state_ = false;
  bool is_changed_ = false;
  bool is_storing_attempt_ = false;
  bool is_reading_name_ = false;
  bool is_adopting_ = false;
  bool needs_chunk_ = false;  // See WriteStatus.

  std::unique_ptr<storage::CopyWriter> writer_;
  std::uint64_t writer_number_ = 0;
  bool is_dropping_copy_ = false;
  bool has_started_copy_ = false;  // A mismatch is then the truck's fault.
  bool is_writer_opening_ = false;
  std::uint64_t appended_size_ = 0;
  std::uint64_t unreleased_bytes_ = 0;
  TimePoint append_time_ = context_.now;

  std::optional<WriteSeal> seal_;
  Step sealing_ = Step::kIdle;
  Step object_check_ = Step::kIdle;  // After a success, the object stands in for the bytes.
  std::uint64_t repair_size_ = 0;    // Requested, and not yet passed to the queue.
  bool is_repair_urgent_ = false;
  bool is_repair_awaited_ = false;  // The entry server keeps the later bytes meanwhile.
};

}  // namespace haul::cluster
