// Sends the queue's uploads over one session, in order, with the opens pipelined ahead.
#pragma once

#include <map>

#include "upload/client/client_session.h"
#include "upload/client/delivery_tracker.h"
#include "upload/client/upload_queue.h"

namespace haul::upload {

class Sender {
 public:
  Sender(UploadQueue& queue, ClientSession& session) : queue_(queue), session_(session) {}

  // Closes the handles of uploads that left the queue, and opens further uploads.
  void update_openings(TimePoint now, bool may_open);
  // Returns the number of payload bytes written.
  std::uint64_t send_payload(TimePoint now);
  // False for a reply whose handle was closed in the meantime.
  [[nodiscard]] bool is_expected(const UploadReply& reply) const;
  // Precondition: is_expected(reply). Fails the session if the reply is invalid.
  void handle_reply(TimePoint now, const UploadReply& reply);
  void close_all_openings();
  // Call it after the session has read its input, and before handle_reply().
  void track_delivery() {
    delivery_tracker_.handle_confirmation(session_.get_stall_detector().get_confirmation(), queue_);
  }
  [[nodiscard]] const DeliveryTracker& get_delivery_tracker() const { return delivery_tracker_; }

  // The server owes a reply.
  [[nodiscard]] bool has_open_handles() const { return !upload_ids_.empty(); }
  // The server owes an Opened, or a commit of bytes that were sent.
  [[nodiscard]] bool is_commit_expected() const;
  // The sum of the offsets up to which the queued uploads were written or skipped.
  [[nodiscard]] std::uint64_t sum_send_offsets() const;
  [[nodiscard]] TimePoint get_next_deadline() const { return next_reopen_time_; }
  // Why the server last asked to open an upload again; cleared by the next commit.
  [[nodiscard]] const std::string& get_reopen_cause() const { return reopen_cause_; }

  // The server has told this connection a resume offset.
  [[nodiscard]] bool has_opened_upload() const { return has_opened_upload_; }

 private:
  struct Opening {
    std::optional<Handle> handle;  // Unset while waiting for `reopen_time`.
    // The handle that failed. Its Close tells the server that no second Open will follow.
    std::optional<Handle> failed_handle;
    std::uint64_t size = 0;
    std::uint64_t send_offset = 0;
    std::uint64_t send_limit = 0;  // Below `size` until the resume offset is known.
    Commit known_commit;
    TimePoint reopen_time;
    std::uint32_t reopen_count = 0;
    bool is_opened = false;
  };
  using Openings = std::map<UploadId, Opening>;

  void send_open(TimePoint now, Upload& upload, Opening& opening);
  Openings::iterator close_opening(Openings::iterator opening);
  // Returns false if the following uploads must wait for this one.
  bool send_upload(TimePoint now, Upload& upload, Opening& opening, std::uint64_t& sent_bytes);
  void prefetch_uploads(Openings::const_iterator opening);
  void handle_opened(TimePoint now, Upload& upload, Opening& opening, const Opened& opened);
  void handle_failed(TimePoint now, Upload& upload, Opening& opening, const Failed& failed);
  bool check_offset(const Upload& upload, std::uint64_t offset, std::uint64_t limit);

  UploadQueue& queue_;
  ClientSession& session_;
  Openings openings_;
  DeliveryTracker delivery_tracker_;
  std::map<Handle, UploadId> upload_ids_;
  UploadId last_upload_id_ = 0;
  bool has_opened_upload_ = false;
  Handle last_handle_ = 0;
  TimePoint next_reopen_time_ = kNever;
  std::string reopen_cause_;
};

}  // namespace haul::upload
