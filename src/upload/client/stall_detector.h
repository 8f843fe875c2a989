// Decides from authenticated replies whether a connection still carries its data.
// The thresholds are explained in journal/upload-takeover.md.
#pragma once

#include <cstdint>

#include "base/time.h"
#include "transport/mptcp/stream.h"
#include "upload/protocol/protocol.h"

namespace haul::upload {

enum class Health : std::uint8_t {
  kWorking,
  kSuspect,  // Worth asking a connection that already exists to take over.
  kStalled,  // Worth opening a new connection.
};

class StallDetector {
 public:
  // The server's latest authenticated stream offset, and when it arrived.
  struct Confirmation {
    std::uint64_t offset = 0;
    TimePoint time;
    bool is_blocked = false;  // See Progress.
  };

  explicit StallDetector(TimePoint now) { restart(now); }

  // A reply is expected from now on, after a time in which none was.
  void restart(TimePoint now);
  void handle_message(TimePoint now) { last_message_time_ = now; }
  // `written_offset` is the stream's.
  void handle_progress(TimePoint now, const Progress& progress, std::uint64_t written_offset);
  void handle_write(TimePoint now);
  // The server's storage answered: an upload was opened, committed or completed.
  void handle_commit();
  // Call it at least once per progress interval while a reply is expected.
  void handle_status(TimePoint now, const mptcp::StreamStatus& status);

  [[nodiscard]] Health get_health(TimePoint now) const;
  // The server goes on replying, but does not confirm bytes that were acknowledged in its name.
  [[nodiscard]] bool is_ack_forged() const;
  // Since when the server has held bytes without its storage answering, or kNever.
  [[nodiscard]] TimePoint get_commit_wait_time() const { return commit_wait_time_; }
  [[nodiscard]] const Confirmation& get_confirmation() const { return confirmation_; }
  [[nodiscard]] Duration get_rtt() const { return rtt_; }

 private:
  Confirmation confirmation_;
  TimePoint last_message_time_;
  TimePoint last_advance_time_;
  TimePoint last_ack_time_;
  // Since when the DATA_ACK has been ahead of `confirmation_`.
  TimePoint unconfirmed_ack_time_ = kNever;
  TimePoint commit_wait_time_ = kNever;
  std::uint64_t offset_at_commit_ = 0;  // Of `confirmation_`, at the last handle_commit().
  std::uint64_t acked_offset_ = 0;
  Duration rtt_{};
  bool is_multipath_ = false;
  bool is_everything_confirmed_ = false;
};

}  // namespace haul::upload
