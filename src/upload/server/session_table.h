// The truck connections of one thread: TLS, framing and flow control.
#pragma once

#include <memory>

#include "base/task.h"
#include "transport/mptcp/stream.h"
#include "upload/server/server_config.h"
#include "upload/server/session_messages.h"

namespace haul::upload {

// Performs no I/O, reads no clock and is not thread-safe. Must be destroyed before the endpoint of
// its streams; destruction aborts them and sends no further input.
class SessionTable final : public Task {
 public:
  SessionTable(ServerConfig config, SessionInputSink input_sink, ServerHooks hooks);
  ~SessionTable() override;

  // Call it from the endpoint's AcceptHandler.
  void accept_stream(TimePoint now, mptcp::StreamPtr stream);
  // Only queues the output; the next process() acts on it.
  void handle_output(SessionOutput output);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  // Brings the subscribed sessions of `truck`, or of all trucks if it is empty, up to date.
  void send_documents(const std::string& truck);
  // Ends each session whose truck or certificate is now revoked, with a permanent error.
  void close_revoked_sessions();
  // Resets up to `count` of the connections that wait for a handshake slot, the oldest first.
  void end_waiting_handshakes(std::size_t count);
  // For a graceful stop: ends every session, so that trucks reconnect at once.
  void close_all_sessions();

  [[nodiscard]] const SessionCounters& get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::upload
