// One writer at its entry server: sends the appends to all three replicas and reports the commits.
#pragma once

#include <deque>

#include "server/cluster/send_windows.h"
#include "server/cluster/upload_operation.h"

namespace haul::cluster {

// Keeps an append only until two replicas have taken it out of memory. A replica that falls behind
// that point fetches the bytes from the other two, so a slow one costs no memory here.
class WriteOperation final : public UploadOperation {
 public:
  // `reply_sink` receives no call after CompletedReply or FailedReply.
  WriteOperation(Context& context, SendWindows& send_windows, storage::WriterId writer_id,
                 storage::OpenRequest request, const storage::IngestReplySink& reply_sink);

  void append_data(storage::AppendRequest request);
  // Ends the operation once the appended data is committed.
  void close_writer();
  // Sends what the replicas' windows allow.
  void send_appends();

  void send_requests() override;

 private:
  enum class Phase : std::uint8_t { kOpening, kAppending, kCompleting, kEndingGeneration };

  struct Follower {
    std::uint64_t sent_offset = 0;
    std::uint64_t rewind_request_count = 0;  // Replies to earlier requests cause no rewind.
    std::optional<std::uint64_t> rewind_offset;
    bool is_paused = false;  // It rejected the same offset twice; wait for the timer.
    bool has_reported_mismatch = false;
    TimePoint next_repair_time;
  };

  void handle_status(std::size_t rank) override;
  void handle_unavailable(Error error) override;
  void send_request(std::size_t rank, UploadRequest request) override;
  void resend_requests() override;

  void try_open();
  [[nodiscard]] bool can_resume_unsettled() const;
  void report_open();
  void advance_upload(std::size_t rank);
  void update_follower(std::size_t rank);
  void request_repair(std::size_t rank, bool is_urgent);
  bool release_appends();
  bool report_commit();
  void try_complete();
  [[nodiscard]] std::uint64_t compute_next_sequence() const;
  // Returns true if it has ended the writer, because only a waiting truck may continue.
  bool request_confirmation();
  bool detect_hash_mismatch(std::size_t rank);
  void end_generation(std::string cause);

  // The highest value of `field` that two replicas have reached in this generation.
  [[nodiscard]] std::uint64_t get_second_highest(std::uint64_t UploadReply::*field) const;
  [[nodiscard]] std::uint64_t get_window_start() const {
    return window_.empty() ? window_end_ : window_.front().offset;
  }
  void fail_writer(Error error, bool should_reopen);
  template <typename Reply>
  void end_writer(Reply reply);
  void release_bytes(std::uint64_t byte_count);
  void release_resources();

  SendWindows& send_windows_;
  const storage::WriterId writer_id_;
  const std::uint64_t known_generation_;
  const std::uint64_t known_committed_offset_;
  const bool may_be_abandoned_;
  const std::optional<storage::Confirmation> confirmation_;
  const storage::IngestReplySink& reply_sink_;

  Phase phase_ = Phase::kOpening;
  bool is_closed_ = false;
  std::uint64_t generation_ = 0;
  std::uint64_t committed_offset_ = 0;
  std::deque<storage::AppendRequest> window_;  // Contiguous, except while opening.
  std::uint64_t window_end_ = 0;
  // Continues across map changes, because a replica ignores a lower number than it has seen.
  std::uint64_t request_count_ = 0;
  std::array<Follower, kReplicaCount> followers_;
  std::string end_cause_;
};

}  // namespace haul::cluster
