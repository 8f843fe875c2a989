// Cuts one writer's staged bytes into chunks, and writes them to the archive.
#pragma once

#include <deque>
#include <memory>

#include "server/cluster/chunks/chunk_admission.h"

namespace haul::cluster {

// A request that fails is repeated until the owner gives up.
class ChunkWriter : public std::enable_shared_from_this<ChunkWriter> {
 public:
  // The attempt already has chunks up to `start_state`. `handle_change` follows each reply.
  ChunkWriter(Context& context, ChunkAdmission& admission, VersionKey key,
              const storage::Attempt& attempt, const Sha256State& start_state,
              std::function<void()> handle_change);

  // The entry server has synced the bytes up to `state`.
  void add_staged_state(const Sha256State& state);
  // Sends the requests that are due. With `should_flush`, no staged byte waits for further ones.
  // Precondition: two replicas store the attempt's ChunkSet.
  void send_requests(bool should_flush);
  // Adds the last chunk, once and only after the bytes of `state.seal` are cut. See catalog::Chunk.
  void add_completed_state(const UploadState& state);
  // Lists the chunks once they reach `size`.
  void request_check(std::uint64_t size) { requested_check_size_ = size; }

  // The archive has acknowledged every chunk up to it.
  [[nodiscard]] const Sha256State& get_written_state() const { return written_state_; }
  // A listing has had every chunk up to it.
  [[nodiscard]] std::uint64_t get_checked_size() const { return checked_size_; }
  // The archive has not acknowledged the last chunk.
  [[nodiscard]] bool awaits_last_chunk() const {
    return last_chunk_ && !last_chunk_->request.has_succeeded;
  }
  [[nodiscard]] bool awaits_archive() const {
    return !chunks_.empty() || check_ || awaits_last_chunk();
  }
  // A request has failed, or has taken ChunkLimits::fallback_delay.
  [[nodiscard]] bool is_failing() const;
  // When the next chunk ends at the latest.
  [[nodiscard]] TimePoint get_next_cut_time() const { return cut_time_; }

 private:
  struct Request {
    TimePoint start_time;
    TimePoint due_time;  // kNever while it runs, and after its success.
    bool has_failed = false;
    bool has_succeeded = false;
  };
  struct PendingChunk {
    Sha256State start_state;
    Sha256State end_state;
    Request request;
  };

  struct LastChunk {
    UploadState completed_state;
    Request request;
  };

  void cut_chunk();
  // Calls `send` with the callback for the reply, if `request` is due.
  void send_request(Request& request, const std::function<void(Callback<>)>& send);
  void handle_reply(Request& request, const Expected<>& result);

  Context& context_;
  catalog::ChunkArchive& archive_;
  ChunkAdmission& admission_;
  const VersionKey key_;
  const storage::Attempt attempt_;
  const std::function<void()> handle_change_;

  Sha256State written_state_;
  std::deque<PendingChunk> chunks_;      // They follow written_state_.
  std::optional<LastChunk> last_chunk_;  // At cut_state_.
  Sha256State cut_state_;                // Where the next chunk starts.
  Sha256State staged_state_;
  TimePoint cut_time_ = kNever;
  std::optional<Request> check_;  // Of written_state_, which does not advance meanwhile.
  std::uint64_t requested_check_size_;
  std::uint64_t checked_size_ = 0;
};

}  // namespace haul::cluster
