// The listener's side of library streams: groups the connections of each opener into one session.
#pragma once

#include <deque>
#include <list>
#include <map>

#include "transport/mptcp/config.h"
#include "truck/stream/accepted_connection.h"
#include "truck/stream/stream_session.h"

namespace haul::library {

// For the connections that a StreamAcceptor is given.
mptcp::StreamConfig make_accepted_stream_config(bool is_plaintext, Duration progress_timeout);

// Performs no I/O and reads no clock. Must outlive its sessions.
class StreamAcceptor final : private mptcp::StreamObserver {
 public:
  static constexpr std::size_t kMaxHandshakeCount = 256;  // A further one replaces the oldest.

  // Streams are plaintext if `tls_context` is null.
  StreamAcceptor(std::shared_ptr<tls::Context> tls_context, Duration progress_timeout)
      : tls_context_(std::move(tls_context)), progress_timeout_(progress_timeout) {}

  void add_connection(TimePoint now, mptcp::StreamPtr stream);

  struct Result {
    std::vector<std::unique_ptr<StreamSession>> sessions;
    std::vector<Error> refusals;  // Of failed handshakes.
  };
  // Call it in every turn. New streams beyond `max_count` are refused; existing ones may still
  // add connections.
  Result accept_streams(TimePoint now, std::size_t max_count);

 private:
  class AcceptedStream;
  using StreamKey = std::pair<std::string, std::uint64_t>;  // The truck and its stream id.

  void handle_stream_event(TimePoint /*now*/, mptcp::Stream& /*stream*/) override {
    has_event_ = true;
  }
  // Returns false while the connection has not named its stream.
  bool advance_handshake(TimePoint now, std::unique_ptr<AcceptedConnection>& connection,
                         std::size_t max_count, Result& result);
  Expected<AcceptedStream*> find_or_add_stream(TimePoint now, const StreamKey& key, bool is_known,
                                               std::size_t max_count, Result& result);
  void remove_stream(const StreamKey& key);

  std::shared_ptr<tls::Context> tls_context_;
  Duration progress_timeout_;
  std::vector<mptcp::StreamPtr> plain_connections_;
  std::list<std::unique_ptr<AcceptedConnection>> handshakes_;
  std::map<StreamKey, AcceptedStream*> streams_;  // Null for those in `ended_keys_`.
  std::deque<StreamKey> ended_keys_;
  upload::ConnectionId last_connection_id_ = 0;
  bool has_event_ = false;
};

}  // namespace haul::library
