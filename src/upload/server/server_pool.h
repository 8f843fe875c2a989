// One connection pool of a truck, as the server sees it: the handles that its sessions share.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <memory>
#include <vector>

#include "base/random.h"
#include "base/range_set.h"
#include "base/ring_queue.h"
#include "upload/server/admission_queue.h"
#include "upload/server/deferred_opens.h"
#include "upload/server/pipeline_limit.h"
#include "upload/server/server_config.h"
#include "upload/server/server_upload.h"
#include "upload/server/session_messages.h"

namespace haul::upload {

class ServerPool;

// What the pools of one PoolTable share.
struct PoolContext {
  // An ended writer stays until all of its bytes are released, and keeps its pool alive.
  struct Writer {
    std::shared_ptr<ServerPool> pool;
    Handle handle = 0;
    std::uint64_t unreleased_bytes = 0;
    bool is_ended = false;
  };

  ServerConfig config;
  RandomSource& random;
  ingest::IngestRequestSink request_sink;
  SessionOutputSink output_sink;
  CreditBudget budget{config.max_reassembly_bytes};
  AdmissionQueue admission{config.min_admitted_pool_count};
  PipelineLimit pipeline;
  UploadCounters counters;
  std::size_t active_truck_count = 0;  // Those with an open handle.
  ingest::WriterId last_writer_id = ingest::WriterId{config.shard_index}
                                    << ingest::kWriterShardShift;
  ServerUpload::Requests requests;  // Empty between calls; kept for its capacity.
  absl::flat_hash_map<ingest::WriterId, Writer> writers;
  std::vector<std::shared_ptr<ServerPool>> changed_pools;   // Each needs flush_outputs().
  std::vector<std::shared_ptr<ServerPool>> draining_pools;  // Each needs poll_draining_uploads().
};

// What the pools of one truck share.
struct TruckActivity {
  std::string name;
  std::size_t active_pool_count = 0;  // Those with an open handle.
};

class ServerPool final : public std::enable_shared_from_this<ServerPool>,
                         private AdmissionQueue::Member {
 public:
  // `context` must outlive the pool, and `truck` its sessions.
  ServerPool(PoolContext& context, TruckActivity& truck) : context_(context), truck_(&truck) {}

  void add_session(SessionId id, const SessionStart& start);
  [[nodiscard]] std::optional<SessionId> find_session(std::uint64_t connection_id) const;
  // The last session takes every handle with it.
  void remove_session(SessionId id);
  [[nodiscard]] std::size_t get_session_count() const { return sessions_.size(); }
  [[nodiscard]] bool has_spare_session() const { return sessions_.size() > 1 && entries_.empty(); }
  [[nodiscard]] std::size_t count_deferred_uploads() const {
    return deferred_opens_.count_handles();
  }
  [[nodiscard]] SessionId get_oldest_session() const { return sessions_.front().id; }

  // Precondition: the session was added.
  void handle_message(TimePoint now, SessionId id, const Payload& payload);
  void handle_message(TimePoint now, SessionId id, const ReserveOrdinal& reserve);
  void handle_message(TimePoint now, SessionId id, const Open& open);
  void handle_message(TimePoint now, SessionId id, const AssignOrdinal& assignment);
  void handle_message(TimePoint now, SessionId id, const Attach& attach);
  void handle_message(TimePoint now, SessionId id, const SealUpload& seal);
  void handle_message(TimePoint now, SessionId id, const Close& close);
  void handle_message(TimePoint now, SessionId id, const Heartbeat& heartbeat);
  // Precondition: the writer is in the context, and belongs to this pool.
  void handle_reply(TimePoint now, const ingest::IngestReply& reply);

  void close_idle_uploads(TimePoint now);
  // Closes the uploads that have been told to wait, once their last bytes are committed.
  void poll_draining_uploads(TimePoint now);
  void flush_outputs(TimePoint now);

 private:
  struct Session {
    SessionId id = 0;
    std::uint64_t connection_id = 0;
    std::uint32_t handle_count = 0;
    // As last announced.
    std::uint32_t open_credit = kInitialOpenCredit;
    std::uint32_t min_priority = 0;
    TimePoint storage_wait_time = kNever;
    bool has_backlog = false;
  };
  struct Entry {
    ServerUpload upload;
    TimePoint activity_time;
    ingest::WriterId writer_id = 0;  // 0 while there is none.
    absl::InlinedVector<SessionId, 2> session_ids;
    std::optional<Priority> priority;  // Unset for a reservation, which never waits.
    std::uint64_t remaining_size = 0;  // At its Open.
    TimePoint drain_start_time = kNever;
    bool is_reported_closed = false;  // It still stores the bytes that were in flight.
  };
  struct Charge {
    SessionId session_id = 0;
    std::uint64_t byte_count = 0;
  };

  Entry* find_entry(Handle handle);
  // Returns null, after a reply, if the handle has been closed or cannot be opened.
  Entry* find_or_add_entry(TimePoint now, SessionId id, Handle handle);
  void attach_session(Entry& entry, SessionId id, bool needs_opening);
  void report_closed_handle(SessionId id, Handle handle);
  // Sends the requests that the upload has produced, and its window. On an error, ends the entry.
  void finish_step(Entry& entry, const Expected<>& result = {});
  void end_entry(Entry& entry, const UploadReply& reply);
  void remove_entry(Entry& entry);
  void record_closed_handle(Handle handle);
  void end_writer(Entry& entry, bool should_close);
  void update_activity(bool is_active);
  [[nodiscard]] std::uint32_t compute_open_credit() const;
  // Of the uploads' expected sizes; at most kMinBacklogSize for each.
  [[nodiscard]] std::uint64_t count_missing_bytes() const;
  void release_charges();

  // In server_pool_admission.cc.
  void handle_admission_change() override { mark_admission_changed(); }
  void mark_admission_changed();
  // Returns false if the Open must be handled now.
  bool defer_open(TimePoint now, SessionId id, const Open& open);
  // Returns false unless the message's handle is deferred.
  template <typename Message>
  bool defer_message(SessionId id, const Message& message);
  [[nodiscard]] std::optional<Priority> find_highest_priority() const;
  [[nodiscard]] bool has_large_upload() const;
  [[nodiscard]] bool must_wait(const Entry& entry) const;
  void apply_admission(TimePoint now);
  [[nodiscard]] std::optional<std::uint32_t> compute_session_share() const;

  void mark_changed();
  Session& get_session(SessionId id);
  SessionOutput& get_output(SessionId id);

  PoolContext& context_;
  TruckActivity* truck_;
  absl::InlinedVector<Session, 1> sessions_;
  absl::btree_map<Handle, std::unique_ptr<Entry>> entries_;
  // A message that was slow on another connection must not open these again. It gets their final
  // reply, if that is among the most recent.
  tcp::RangeSet closed_handles_;
  RingQueue<UploadReply> final_replies_;
  TimePoint final_reply_time_;
  // Sessions are released from their payload as far as it exceeds what storage still holds of this
  // pool. Bytes in a reassembler therefore block no connection.
  RingQueue<Charge> charges_;
  std::uint64_t charged_bytes_ = 0;
  std::uint64_t unreleased_bytes_ = 0;
  std::vector<SessionOutput> outputs_;
  TimePoint storage_wait_time_ = kNever;
  DeferredOpens deferred_opens_;
  bool is_changed_ = false;
  bool is_admission_changed_ = false;
  bool is_draining_ = false;  // It is in PoolContext::draining_pools.
  bool accepts_admission_ = false;
};

}  // namespace haul::upload
