// Sends a queue's uploads over a pool: opens them in order, feeds their bytes to the scheduler, and
// applies the server's replies.
#pragma once

#include <map>

#include "upload/client/growing_upload_scheduler.h"
#include "upload/client/opening.h"
#include "upload/compression/cpu_budget.h"

namespace haul::upload {

class Sender final : private RangeWriter {
 public:
  // `queue` and `pool` must outlive the sender.
  Sender(const ClientConfig& config, UploadQueue& queue, ConnectionPool& pool)
      : read_clock_(config.read_clock),
        is_metered_(config.is_metered),
        queue_(queue),
        pool_(pool) {}

  void handle_message(TimePoint now, const ReceivedMessage& message);
  // `states` describes the pool's connections.
  void send_uploads(TimePoint now, std::span<const ConnectionState> states);
  // See Admission.
  void set_min_priority(std::uint32_t priority);
  Handle allocate_handle() { return ++last_handle_; }

  [[nodiscard]] const RangeScheduler& get_scheduler() const { return scheduler_; }
  [[nodiscard]] bool has_opened_upload() const { return has_opened_upload_; }
  // The first upload waits for its source to check a prefix, or every working connection for a more
  // urgent client.
  [[nodiscard]] bool is_waiting_locally(TimePoint now) const;
  [[nodiscard]] std::uint64_t get_payload_bytes() const { return payload_bytes_; }
  [[nodiscard]] std::uint64_t get_encoded_bytes() const { return encoded_bytes_; }
  // Why the server last asked to open an upload again; cleared by the next commit.
  [[nodiscard]] const std::string& get_reopen_cause() const { return reopen_cause_; }

 private:
  bool has_room(ConnectionId id) override { return pool_.find_connection(id)->has_room(); }
  Result write_range(TimePoint now, ConnectionId id, Handle handle, Range range,
                     bool is_bulk) override;
  EncodedRange encode_range(TimePoint now, const Connection& connection, RangeEncoder& encoder,
                            Bytes input);
  [[nodiscard]] bool uses_metered_link(const Connection& connection) const;

  // Both are null for a handle that is closed, or whose upload has left the queue.
  std::pair<Opening*, Upload*> find_opening(Handle handle);
  void handle_receipt(TimePoint now, ConnectionId id, const Receipt& receipt);
  void handle_reply(TimePoint now, const UploadReply& reply);
  void handle_completion(TimePoint now, Upload& upload, const Seal& seal);
  void handle_failure(TimePoint now, Upload& upload, const Failed& failed);
  // Returns false if the upload failed.
  void delay_reopening(TimePoint now, Upload& upload, std::string cause);
  bool check_opening(TimePoint now, Opening& opening, Upload& upload);

  void update_openings(TimePoint now);
  // Returns false if the handle must be closed.
  bool update_opening(TimePoint now, Opening& opening, Upload& upload, bool is_first);
  [[nodiscard]] bool must_wait(const Upload& upload) const {
    return upload.rank.priority < min_priority_;
  }
  [[nodiscard]] std::uint64_t get_speculative_size(const Upload& upload) const;
  void open_uploads(TimePoint now);
  // Closes the handle of a less urgent upload if the credit is used up.
  bool acquire_open_credit(const Upload& upload);
  void close_handle(Handle handle);
  void remove_opening(Handle handle);

  std::function<TimePoint()> read_clock_;
  std::function<bool(InterfaceId)> is_metered_;
  CpuBudget compression_budget_;
  UploadQueue& queue_;
  ConnectionPool& pool_;
  RangeScheduler scheduler_;
  GrowingUploadScheduler growing_upload_scheduler_;
  std::map<Handle, Opening> openings_;
  std::vector<Handle> closed_handles_;  // Their Close messages await a connection.
  PoolId pool_id_ = 0;                  // To which the handles and the credit belong.
  std::size_t open_credit_ = kInitialOpenCredit;
  std::uint32_t min_priority_ = 0;
  bool has_opened_upload_ = false;
  bool is_admitted_ = false;  // A large upload has opened since the pool last waited or was idle.
  Handle last_handle_ = 0;
  // The openings are updated after a change, and otherwise once per tick.
  std::uint64_t queue_change_count_ = 0;
  std::size_t connection_count_ = 0;
  TimePoint update_time_;
  std::uint64_t payload_bytes_ = 0;
  std::uint64_t encoded_bytes_ = 0;
  std::string reopen_cause_;
};

}  // namespace haul::upload
