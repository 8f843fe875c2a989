// The limits, hooks and counters of the server side of the upload protocol.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "upload/protocol/ingest.h"
#include "upload/protocol/protocol.h"

namespace haul::tls {
class Context;
struct Identity;
}  // namespace haul::tls

namespace haul::upload {

// What OpenSSL holds from a ClientHello to the end of the handshake.
inline constexpr std::size_t kHandshakeMemorySize = 48 * kKibibyte;

struct ServerConfig {
  std::shared_ptr<tls::Context> tls_context;
  std::uint32_t shard_index = 0;  // The top 8 bits of each SessionId or WriterId.
  // Sessions stop reading while this many appended bytes await ReleasedReply: for one session, and
  // for the shard.
  std::size_t max_session_unreleased_bytes = 16 * kMebibyte;
  std::size_t max_unreleased_bytes = 256 * kMebibyte;
  // Beyond these a new connection is reset, or a new upload fails with a temporary error.
  std::size_t max_handshake_count = 16'384;
  // Handshakes that hold kHandshakeMemorySize. Further connections wait with their ClientHello.
  std::size_t max_active_handshake_count = 4096;
  // They also wait while this many computations await the TLS executor; 60 ms of one core.
  std::size_t max_queued_handshake_step_count = 128;
  std::size_t max_open_upload_count = 262'144;
  Duration handshake_timeout = 30s;
  std::size_t busy_session_count = 64;  // See Shard::is_busy().
  // For ranges that arrive ahead of their upload's prefix.
  std::size_t max_reassembly_bytes = 256 * kMebibyte;
  // The trucks that have open uploads get equal shares of this as their OpenCredit.
  std::size_t open_credit_budget = 4096;
  // Pools wait for time slices beyond a limit that follows the thread's load, within these bounds.
  std::size_t min_admitted_pool_count = 128;
  std::size_t max_admitted_pool_count = SIZE_MAX;
  // A further connection ends the oldest of its pool. It ends the oldest of its truck only while
  // there are `high_load_session_count` in all, since a load generator may use a single identity.
  std::size_t max_truck_connection_count = 64;
  std::size_t high_load_session_count = 200'000;
  // An upload that neither grows nor waits for storage for this long is closed.
  Duration idle_upload_timeout = 70s;
  // For the incomplete documents from trucks.
  std::size_t max_document_bytes = 8 * kMebibyte;
  // Beyond it, the sessions with the most unacknowledged replies end.
  std::size_t max_unread_reply_bytes = 16 * kMebibyte;
};

// Each may be null. They run on the thread of the SessionTable and must not call it.
struct ServerHooks {
  // The truck is told when the answer changes, and each redirection.
  ingest::RouteFinder find_route;
  // Asked after the handshake and by close_revoked_sessions(), in addition to the TLS context's own
  // revocation check.
  std::function<bool(const std::string& truck)> is_truck_revoked;
  // An authenticated session started or ended. A truck may have several.
  std::function<void(const tls::Identity& truck, bool is_open)> handle_session_change;
  std::function<void(const std::string& truck)> handle_heartbeat;
  // The current documents for a truck. See SessionTable::send_documents().
  std::function<std::vector<TruckDocumentPtr>(const std::string& truck, const HeldVersions&)>
      list_documents;
  // False if no order can exceed a version that a truck holds.
  std::function<bool(std::uint64_t version)> is_plausible_version;
  // Returns false if the truck must send it again later.
  std::function<bool(const std::string& truck, TruckDocument document)> accept_document;
  // A truck sends one at the start of each session; one session yields at most one a second.
  std::function<void(const std::string& truck, const TruckReport& report)> handle_truck_report;
  // The highest of the reports and listings of a truck.
  std::function<ReportStamp(const std::string& truck)> find_highest_stamp;
  // A session has passed on what it has read, which is still in the cache. Unlike the other hooks,
  // this one may call SessionTable::handle_output().
  std::function<void(TimePoint now)> flush_inputs;
  // A session ended by an error, such as a refused certificate. `truck` is empty if unknown.
  std::function<void(const SocketAddress& remote_address, const std::string& truck,
                     const Error& error)>
      handle_session_error;
};

struct SessionCounters {
  // Current values.
  std::uint64_t session_count = 0;
  std::uint64_t handshake_count = 0;
  std::uint64_t unreleased_bytes = 0;
  // Totals.
  std::uint64_t authenticated_session_count = 0;
  std::uint64_t refused_session_count = 0;  // By a limit, the role or a revocation.
  std::uint64_t failed_handshake_count = 0;
  std::uint64_t record_failure_count = 0;
  std::uint64_t protocol_error_count = 0;
  std::uint64_t payload_bytes = 0;  // As they arrived: compressed, and with copies.
};

struct UploadCounters {
  // Current values.
  std::uint64_t open_upload_count = 0;
  std::uint64_t reassembly_bytes = 0;
  std::uint64_t waiting_pool_count = 0;
  std::uint64_t admitted_pool_limit = 0;
  std::uint64_t pipeline_limit_bytes = 0;
  // Totals.
  std::uint64_t opened_upload_count = 0;
  std::uint64_t completed_upload_count = 0;
  std::uint64_t failed_upload_count = 0;
  std::uint64_t appended_bytes = 0;  // That extended a prefix.
  std::uint64_t rejected_bytes = 0;  // For lack of credit.
  std::uint64_t preemption_count = 0;
};

}  // namespace haul::upload
