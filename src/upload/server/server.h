// The server side of the upload protocol: all sessions of one shard.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/task.h"
#include "transport/mptcp/stream.h"
#include "upload/protocol/ingest.h"
#include "upload/protocol/protocol.h"

namespace haul::tls {
class Context;
}

namespace haul::upload {

struct ServerConfig {
  std::shared_ptr<tls::Context> tls_context;
  std::uint32_t shard_index = 0;  // The top 8 bits of each WriterId.
  // Sessions stop reading while this many appended bytes await ReleasedReply: for one session, and
  // for the shard.
  std::size_t max_session_unreleased_bytes = 16 * kMebibyte;
  std::size_t max_unreleased_bytes = 256 * kMebibyte;
  // Beyond these a new connection is reset, or a new upload fails with a temporary error.
  std::size_t max_handshake_count = 16'384;
  // Handshake computations that await the TLS executor; about 2 s of work for one core.
  std::size_t max_queued_handshake_step_count = 4096;
  std::size_t max_open_upload_count = 262'144;
  Duration handshake_timeout = 30s;
};

// Each may be null. They run on the shard's thread and must not call the Server.
struct ServerHooks {
  // Asked after the handshake and after each open; the truck is told when the answer changes.
  std::function<PreferredServers(const std::string& truck)> find_preferred_servers;
  // Asked after the handshake and by close_revoked_sessions(), in addition to the TLS context's own
  // revocation check.
  std::function<bool(const std::string& truck)> is_truck_revoked;
  // An authenticated session started or ended. A truck may have several.
  std::function<void(const std::string& truck, bool is_open)> handle_session_change;
  // A truck sends one at the start of each session; one session yields at most one a second.
  std::function<void(const std::string& truck, const TruckReport& report)> handle_truck_report;
  // A session ended by an error, such as a refused certificate. `truck` is empty if unknown.
  std::function<void(const SocketAddress& remote_address, const std::string& truck,
                     const Error& error)>
      handle_session_error;
};

struct ServerCounters {
  // Current values.
  std::uint64_t session_count = 0;
  std::uint64_t handshake_count = 0;
  std::uint64_t open_upload_count = 0;
  std::uint64_t unreleased_bytes = 0;
  // Totals.
  std::uint64_t authenticated_session_count = 0;
  std::uint64_t refused_session_count = 0;  // By a limit, the role or a revocation.
  std::uint64_t failed_handshake_count = 0;
  std::uint64_t record_failure_count = 0;
  std::uint64_t protocol_error_count = 0;
  std::uint64_t opened_upload_count = 0;
  std::uint64_t completed_upload_count = 0;
  std::uint64_t failed_upload_count = 0;
  std::uint64_t appended_bytes = 0;
};

// Performs no I/O, reads no clock and is not thread-safe. Must be destroyed before the endpoint of
// its streams; destruction aborts them and sends no further request.
class Server final : public Task {
 public:
  Server(ServerConfig config, storage::IngestRequestSink request_sink, ServerHooks hooks = {});
  ~Server() override;

  // Call it from the endpoint's AcceptHandler.
  void accept_stream(TimePoint now, mptcp::StreamPtr stream);
  // Only queues the reply; the next process() acts on it.
  void handle_reply(storage::IngestReply reply);

  void process(TimePoint now) override;
  [[nodiscard]] TimePoint get_next_deadline() const override;

  // Ends each session whose truck or certificate is now revoked, with a permanent error.
  void close_revoked_sessions();
  // For a graceful stop: closes every writer and session, so that trucks reconnect at once.
  void close_all_sessions();

  [[nodiscard]] const ServerCounters& get_counters() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::upload
