// The application's view of one Multipath TCP connection.
#pragma once

#include <cstdint>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/address.h"
#include "base/byte_stream.h"
#include "base/network.h"
#include "base/time.h"
#include "transport/congestion/controller.h"

namespace haul::mptcp {

enum class StreamState : std::uint8_t {
  kConnecting,   // Retries until the stream is released; the application owns the deadline.
  kEstablished,  // Also while no subflow works.
  kClosed,       // Both directions ended and were acknowledged. Unread data is still readable.
  kFailed,       // See get_failure(). Unread data is still readable.
};

enum class StreamFailure : std::uint8_t {
  kNone,
  kRefused,          // Every path answered the SYN with a RST.
  kReset,            // MP_FASTCLOSE, or a RST after fallback.
  kUnknownToPeer,    // No subflow is left and joins are refused: the peer probably restarted.
  kChecksumFailure,  // A rewrite was detected and the connection cannot continue.
  kProtocolError,
  kIdleTimeout,    // Nothing arrived for StreamConfig::idle_timeout.
  kInterfaceLost,  // After fallback, the only subflow's interface vanished or was disabled.
};

enum class PathState : std::uint8_t {
  kConnecting,  // No subflow yet, and no attempt has failed.
  kActive,
  kSilent,         // Its subflow gets no answer; its data was reinjected and it is being probed.
  kDown,           // No subflow; joins are being retried.
  kStripsOptions,  // Passes TCP but not Multipath TCP; joins are retried slowly.
  kRewrites,       // A DSS checksum failed on it; it is avoided for a while.
  kUnused,         // Disabled by policy, or the connection fell back on another path.
};

std::string_view to_string(StreamFailure failure);
std::string_view to_string(PathState state);

// One local interface of a client, or one subflow of a listener.
struct PathStatus {
  InterfaceId interface_id = 0;
  PathState state = PathState::kConnecting;
  SocketAddress local_address;
  SocketAddress remote_address;
  Duration smoothed_rtt{};
  Duration min_rtt{};
  Duration handshake_rtt{};  // Of the last race or refused join; 0 without one.
  std::uint64_t congestion_window = 0;
  std::uint64_t bytes_in_flight = 0;
  double bandwidth_estimate = 0;  // Payload bytes per second; kept after the subflow closes.
  // Totals over all subflows that the path has had.
  std::uint64_t sent_bytes = 0;  // Payload, with retransmissions and reinjections.
  std::uint64_t delivered_bytes = 0;
  std::uint64_t retransmitted_bytes = 0;
  std::uint64_t reinjected_bytes = 0;
  std::uint64_t received_bytes = 0;
  std::optional<TimePoint> last_receive_time;
  // The latest answer was late, and the next ones may wait in the same queue until then.
  TimePoint late_answer_deadline;
  bool is_receive_window_full = false;  // That of the subflow, which a middlebox may reduce.
};

// Offsets count stream bytes from 0.
struct StreamStatus {
  bool is_multipath = false;  // False while connecting and after fallback.
  std::uint32_t remote_token = 0;
  std::size_t subflow_count = 0;
  std::uint64_t written_offset = 0;
  std::uint64_t sent_offset = 0;
  std::uint64_t acked_offset = 0;  // The DATA_ACK, which is not authenticated.
  std::uint64_t received_offset = 0;
  std::uint64_t read_offset = 0;
  TimePoint overload_end_time;  // An opener backs off until then, since its peer is overloaded.
  std::vector<PathStatus> paths;
};

enum class InterfaceUse : std::uint8_t {
  kActive,
  kBackup,  // Joined and probed, but carries data only while no active path works (MP_PRIO).
  kDisabled,
};

struct InterfacePolicy {
  InterfaceUse default_use = InterfaceUse::kActive;
  std::map<InterfaceId, InterfaceUse> overrides;
  bool operator==(const InterfacePolicy&) const = default;
};

InterfaceUse get_interface_use(const InterfacePolicy& policy, InterfaceId id);

class Stream;

class StreamObserver {
 public:
  virtual ~StreamObserver() = default;
  // The state, a path's state, the readable size or the write capacity may have changed. Called
  // only from Endpoint::dispatch_events(); may use, create and release any stream. Data that stays
  // unread causes no further call until more arrives.
  virtual void handle_stream_event(TimePoint now, Stream& stream) = 0;
};

// No method sends a packet or calls the observer; the endpoint does so in its next turn.
// close_write() sends DATA_FIN, after which Linux refuses joins.
class Stream : public ByteStream {
 public:
  virtual void set_observer(StreamObserver* observer) = 0;
  [[nodiscard]] virtual StreamState get_state() const = 0;
  [[nodiscard]] virtual StreamFailure get_failure() const = 0;
  [[nodiscard]] virtual StreamStatus get_status() const = 0;
  // The same without `paths` and `subflow_count`, which take a visit of every subflow.
  [[nodiscard]] virtual StreamStatus get_offsets() const { return get_status(); }
  [[nodiscard]] std::uint64_t get_written_offset() const { return get_offsets().written_offset; }

  // Caps the unsent bytes that the capacity allows, for data that may become useless while it
  // waits.
  virtual void set_backlog_limit(std::optional<std::uint32_t> /*size*/) {}
  // Caps the unread bytes plus the window that each subflow is offered. Bytes within an earlier
  // window are still accepted.
  virtual void set_receive_limit(std::optional<std::uint32_t> /*size*/) {}

  // Couples an accepted stream with the others in `group`. Its subflows restart from the initial
  // window.
  virtual void set_congestion_group(TimePoint /*now*/,
                                    const std::shared_ptr<congestion::Group>& /*group*/) {}

  // Sends an ACK on every subflow. It refreshes a NAT mapping, and the peer does not answer it.
  virtual void request_ack() {}

  // The application awaits no reply, so keepalives start at StreamConfig::keepalive_interval, and
  // retries are less frequent.
  virtual void set_idle(bool /*is_idle*/) {}

  // The peer is short of CPU time, so steady subflows may ask it for fewer ACKs.
  virtual void allow_deferred_acks(bool /*is_allowed*/) {}
  // When such a peer last requested its ACK, or kNever. That raises an event, and what is written
  // in the same turn shares the ACK's packet.
  [[nodiscard]] virtual TimePoint get_ack_request_time() const { return kNever; }

  // Resets every subflow at once (MP_FASTCLOSE), discarding unsent data.
  virtual void abort() = 0;

  // The rest applies to streams that this host opened.
  virtual void set_interface_policy(InterfacePolicy policy) = 0;
  // Resets the interface's subflow and joins again at once.
  virtual void replace_subflow(InterfaceId interface_id) = 0;
  // The present subflows of a yielded interface get no data while another subflow is usable.
  virtual void set_interface_yielded(InterfaceId interface_id, bool is_yielded) = 0;
  // The time between fresh SYNs on a path without a working subflow; 1 s by default.
  virtual void set_probe_interval(Duration interval) = 0;
  // See ConnectOptions::suspends_handshake.
  virtual void resume_handshake() = 0;

  // Called by StreamPtr. After close_write(), the endpoint goes on delivering the written data for
  // up to 5 s; otherwise it aborts the connection.
  virtual void release() = 0;

 protected:
  ~Stream() = default;
};

struct StreamReleaser {
  void operator()(Stream* stream) const { stream->release(); }
};

// Must be destroyed before its endpoint.
using StreamPtr = std::unique_ptr<Stream, StreamReleaser>;

}  // namespace haul::mptcp
