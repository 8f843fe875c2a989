// One open handle of a client: what it has told the server, and on which connections.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>

#include "upload/client/connection_pool.h"
#include "upload/client/upload_queue.h"
#include "upload/compression/range_encoder.h"

namespace haul::upload {

// A server reads an object in blocks of this size.
inline constexpr std::uint64_t kCheckBlockSize = 4 * kMebibyte;

//   kRequested --Opened--> kChecking --the source accepts the server's prefix--> kOpen
class Opening {
 public:
  // `ranges` must outlive the opening.
  Opening(TimePoint now, Handle handle, const Upload& upload, OutgoingStream& ranges);

  // Lets the connection carry this handle, unless it does.
  void attach_connection(Connection& connection, const Upload& upload);
  // Forgets closed connections, and sends the others the ordinal and the Seal once they are known.
  void update_connections(TimePoint now, const ConnectionPool& pool, const Upload& upload);
  [[nodiscard]] std::span<const ConnectionId> get_connection_ids() const { return connection_ids_; }

  // Each returns false if the upload must be opened again, under another handle.
  [[nodiscard]] bool handle_opened(const Opened& opened);
  [[nodiscard]] bool handle_window(const Window& window, Upload& upload);
  [[nodiscard]] bool handle_commit(std::uint64_t offset, const Upload& upload);
  // Returns the server's answer once, when the source has accepted it.
  Expected<std::optional<Opened>> check_opening(TimePoint now, Upload& upload);
  // Lets the scheduler assign what may be sent in this state.
  // With `must_wait`, that is no byte beyond those that have been sent.
  void update_sendable_size(const Upload& upload, std::uint64_t speculative_size, bool must_wait);

  // The server has no room for bytes before it has opened the upload.
  void stop_speculation() { is_speculative_ = false; }
  // For each Checked message. Returns true for the first one.
  bool record_check(TimePoint now, std::uint64_t checked_size);
  // The server withholds Opened while it reads what it has, so it probably needs no bytes.
  [[nodiscard]] bool awaits_server_check() const {
    return state_ == State::kRequested && check_time_;
  }
  // Another long check could then delay this one until the server gives it up.
  [[nodiscard]] bool is_server_check_slow(TimePoint now) const;
  // The server has committed what was available at kOpen, or has had time for that.
  [[nodiscard]] bool has_used_time_slice(TimePoint now) const;
  void record_activity(TimePoint now) { activity_time_ = now; }
  // Of the last range, request or reply.
  [[nodiscard]] TimePoint get_activity_time() const { return activity_time_; }
  [[nodiscard]] UploadId get_upload_id() const { return upload_id_; }
  [[nodiscard]] Priority get_priority() const { return priority_; }  // As the server knows it.
  [[nodiscard]] bool is_checking() const { return state_ == State::kChecking; }
  [[nodiscard]] bool is_open() const { return state_ == State::kOpen; }
  [[nodiscard]] const OutgoingStream& get_ranges() const { return ranges_; }
  RangeEncoder& get_encoder() { return encoder_; }
  // Also those that wait for the state kOpen.
  [[nodiscard]] std::uint64_t count_unsent_bytes(const Upload& upload) const {
    return ranges_.count_unsent_bytes() + upload.available_size - sendable_size_;
  }

 private:
  enum class State : std::uint8_t { kRequested, kChecking, kOpen };

  [[nodiscard]] bool is_own_prefix(std::uint64_t size, const Upload& upload) const;
  Expected<> read_prefix(Upload& upload) const;

  Handle handle_;
  UploadId upload_id_;
  OutgoingStream& ranges_;
  RangeEncoder encoder_;
  absl::InlinedVector<ConnectionId, 3> connection_ids_;
  Opened opened_;  // After kRequested.
  std::uint64_t sendable_size_ = 0;
  TimePoint activity_time_;
  TimePoint time_slice_end_time_ = kNever;
  std::uint64_t time_slice_end_offset_ = UINT64_MAX;
  std::uint64_t checked_size_ = 0;  // At check_time_, which advances once per block.
  std::optional<TimePoint> check_time_;
  std::optional<Duration> check_interval_;
  State state_ = State::kRequested;
  Priority priority_;
  bool is_content_addressed_;
  bool may_have_prefix_;
  bool is_speculative_ = true;
  // Sent on every attached connection.
  bool has_ordinal_;
  bool has_seal_;
};

}  // namespace haul::upload
