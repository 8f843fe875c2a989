// The truck side of the upload protocol: uploads, sent by priority until each is saved.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/error.h"
#include "transport/congestion/controller.h"
#include "transport/mptcp/config.h"
#include "upload/client/client_driver.h"
#include "upload/client/pool_config.h"
#include "upload/client/source.h"
#include "upload/protocol/protocol.h"

namespace haul::upload {

// Unique within one client, ascending from 1.
using UploadId = std::uint64_t;

enum class EventKind : std::uint8_t {
  kOpened,     // Whenever the upload opens at a server.
  kCommitted,  // `committed_offset` rose.
  kCompleted,  // The upload has left the queue.
  kFailed,     // The upload has left the queue; see `error`.
};

// "opened", "committed", "completed" or "failed".
std::string_view to_string(EventKind kind);

struct UploadEvent {
  EventKind kind = EventKind::kOpened;
  UploadId id = 0;
  SourceDescription description;
  Ordinal ordinal;           // Assigned, except in a kFailed event.
  std::optional<Seal> seal;  // Once the source has given it; always in a kCompleted event.
  std::uint64_t committed_offset = 0;  // The highest that any server reported.
  SocketAddress server;                // That sent the reply; unspecified for a local failure.
  // kContentMismatch: the server has other bytes or another Seal under this id. kRemoved: a
  // tombstone covers the ordinal. A source's error is passed on as it is.
  Error error;
  std::uint64_t open_count = 0;     // Handles opened so far.
  std::uint64_t generation = 0;     // See Opened; 0 until the upload has been opened.
  std::uint64_t encoded_bytes = 0;  // Its content as written to connections, with copies.
  // What the server of the latest opening has committed. It falls if that server has lost bytes.
  // Only with SourceDescription::opens_at_once.
  std::uint64_t confirmed_offset = 0;

  // Final once there is a Seal.
  [[nodiscard]] std::uint64_t get_size() const {
    return seal ? seal->size : std::max(description.expected_size, committed_offset);
  }
  // The upload failed without a server's refusal, so the next one would probably fail too.
  [[nodiscard]] bool has_timed_out() const {
    return kind == EventKind::kFailed && error.cause == ErrorCause::kTimeout &&
           server == SocketAddress{};
  }
};

// Runs inside ClientDriver::process(). May call any method of any client, but not destroy this one.
using EventHandler = std::function<void(TimePoint now, const UploadEvent& event)>;
// The same rules apply.
using ReservationHandler = std::function<void(TimePoint now, const Expected<Ordinal>& ordinal)>;

struct ClientConfig {
  // Tried in order, until a server names this truck's replicas. May be empty until set_servers().
  std::vector<SocketAddress> servers;
  std::vector<SocketAddress> learned_servers;  // From an earlier run; tried first.
  std::shared_ptr<tls::Context> tls_context;
  // Shared by all clients of one truck. Null selects a new group with the default algorithm.
  std::shared_ptr<congestion::Group> congestion_group;
  mptcp::InterfacePolicy interface_policy;
  mptcp::StreamConfig stream;
  // Uploads fail with ErrorCause::kTimeout after this long without a commit or a completion. It
  // runs only for an upload that has uncommitted bytes or a Seal.
  Duration progress_timeout = 61s;
  // Connections close after this long with an empty queue. With nullopt the client connects at once
  // and stays connected.
  std::optional<Duration> idle_timeout = 30s;
  // Times compression, which then yields to the other work unless a metered link is in use. Without
  // it, compression counts as free; without `is_metered`, no link is metered.
  std::function<TimePoint()> read_clock;
  std::function<bool(InterfaceId)> is_metered;
};

struct ClientCounters : PoolCounters {
  std::uint64_t payload_bytes = 0;  // File content written to connections, with repeats.
  std::uint64_t encoded_bytes = 0;  // The same after compression.
};

struct ClientStatus : PoolStatus {
  std::size_t queued_upload_count = 0;
  // Sums over the queued uploads.
  std::uint64_t queued_bytes = 0;
  std::uint64_t sent_bytes = 0;
  std::uint64_t committed_bytes = 0;
  ClientCounters counters;
};

// Performs no I/O and reads no clock; its methods only change state, and the driver does the work.
// Reconnects and resumes by itself. Destroying it aborts its connections.
class Client {
 public:
  Client(ClientDriver& driver, const ClientConfig& config, EventHandler handler);
  ~Client();

  // Ends in exactly one kCompleted or kFailed event, unless it is cancelled. The next range is that
  // of the highest priority, and then of the oldest upload, that has bytes to send. A link that a
  // client of the same driver needs for a higher priority carries no range of this one.
  UploadId enqueue_upload(std::shared_ptr<Source> source, Priority priority = 0);
  // Ignores an unknown id.
  void set_priority(UploadId id, Priority priority);
  // No further event names `id`. The server keeps the committed prefix. Ignores an unknown id.
  void cancel_upload(UploadId id);
  // Reserves the next ordinal of `name`, or an epoch above `recorded_epoch` if `name` is empty.
  // Retries until a server grants it or refuses permanently. Replaces an unanswered request for the
  // same `name`, whose handler is then never called. See ingest::ReserveRequest for
  // `known_ordinal`.
  void reserve_ordinal(const std::string& name, std::uint64_t recorded_epoch,
                       ReservationHandler handler, Ordinal known_ordinal = {});
  void cancel_reservation(const std::string& name);

  void set_interface_policy(mptcp::InterfacePolicy policy);
  // Replaces ClientConfig::servers, as after a host name has been resolved.
  void set_servers(const std::vector<SocketAddress>& servers);
  // The truck's replicas as a server last named them, for ClientConfig::learned_servers.
  [[nodiscard]] std::vector<SocketAddress> get_learned_servers() const;
  // Replaces what the client reports about the truck; it is sent on each connection and after a
  // change, at most every 10 s unless the backlog has ended. The client fills in `fallbacks`, and
  // `links` if that is empty. Without a call, the backlog is the client's own queue.
  void set_truck_report(TruckReport report);

  [[nodiscard]] ClientStatus get_status() const;
  // The wall clock of the server at `now`; nullopt until the server has told
  // it.
  [[nodiscard]] std::optional<std::int64_t> get_server_unix_seconds(TimePoint now) const;
  // The multipath stream, or else any, or null. Valid until the next turn of the driver.
  [[nodiscard]] mptcp::Stream* get_active_stream() const;

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace haul::upload
