// One host's side of a library stream, with its progress deadline.
#pragma once

#include <optional>

#include "base/error.h"
#include "transport/mptcp/stream.h"

namespace haul::library {

// Performs no I/O and reads no clock. One turn is receive_input(), the application's calls, and
// send_output(). The next is due at get_next_deadline(), or when the application has a call to
// make.
class StreamSession : public mptcp::StreamObserver {
 public:
  StreamSession(TimePoint now, Duration progress_timeout)
      : progress_timeout_(progress_timeout), wait_start_time_(now) {}
  StreamSession(const StreamSession&) = delete;
  StreamSession& operator=(const StreamSession&) = delete;

  virtual void receive_input(TimePoint /*now*/) {}
  void send_output(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;
  void request_turn() { has_event_ = true; }

  [[nodiscard]] virtual bool is_established() const = 0;
  // Set once nothing more can arrive or be delivered. What has arrived can still be read.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }
  // Appends what has arrived to `output`, up to about `max_size` bytes.
  virtual void read(Buffer& output, std::size_t max_size) = 0;
  [[nodiscard]] virtual bool has_peer_finished() const = 0;
  [[nodiscard]] virtual std::size_t get_write_capacity() const = 0;
  virtual void write(Bytes data) = 0;
  virtual void close_write() = 0;
  // Both directions have ended, and each side has every byte, though perhaps unread.
  [[nodiscard]] virtual bool is_finished() const = 0;
  // It has failed, or is finished and the peer needs nothing more. Destroying a session discards
  // its unread input, and aborts the stream unless it is finished.
  [[nodiscard]] bool has_ended() const {
    return error_ || (is_finished() && next_turn_time_ == kNever);
  }

 protected:
  struct TurnResult {
    std::uint64_t delivered_size = 0;  // That the peer has.
    std::uint64_t received_size = 0;
    TimePoint wait_start_time = kNever;  // Since when the peer is known to owe an answer.
    TimePoint next_turn_time = kNever;   // kNever ends a finished session.
  };

  virtual Expected<TurnResult> run_turn(TimePoint now) = 0;
  // The time between an opener's SYNs on a path that does not work.
  virtual void set_probe_interval(Duration /*interval*/) {}

 private:
  void handle_stream_event(TimePoint /*now*/, mptcp::Stream& /*stream*/) final { request_turn(); }

  Duration progress_timeout_;
  TimePoint wait_start_time_;
  TimePoint progress_time_;
  TimePoint next_turn_time_ = kNever;
  std::uint64_t progress_bytes_ = 0;
  bool has_event_ = true;
  std::optional<Error> error_;
};

}  // namespace haul::library
