// The messages of the upload protocol and their framing. See docs/upload-protocol.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/error.h"
#include "base/sha256.h"
#include "base/tagged_codec.h"
#include "base/time.h"
#include "upload/protocol/labels.h"
#include "upload/protocol/ranges.h"
#include "upload/protocol/truck_report.h"
#include "upload/protocol/version.h"

namespace haul::upload {

// A session uses the lower of its two sides' versions. Within a version, messages gain fields and
// the variants gain alternatives, which an older peer skips.
inline constexpr std::uint16_t kProtocolVersion = 3;
inline constexpr std::uint16_t kMinProtocolVersion = 2;
// From this version on, a client obeys Admission.
inline constexpr std::uint16_t kAdmissionProtocolVersion = 3;

inline constexpr std::size_t kMaxMessageSize = 8 * kKibibyte;
inline constexpr std::size_t kMaxNameSize = 4096;
inline constexpr std::size_t kMaxErrorMessageSize = 2048;
inline constexpr std::size_t kMaxPreferredServerCount = 16;
// Open handles of one pool: until the first OpenCredit, and at most.
inline constexpr std::size_t kInitialOpenCredit = 4;
inline constexpr std::size_t kMaxOpenUploadCount = 256;

// Random, chosen by the client. Pools of different trucks never meet, whatever their ids.
using PoolId = std::uint64_t;

// The first message of a client. It has the encoding of base/codec.h in every version.
struct Hello {
  std::uint16_t version = kProtocolVersion;
  HAUL_FIELDS(version)
};

// The second message of a client. The connections of a pool share their handles.
struct JoinPool {
  PoolId pool_id = 0;
  std::uint64_t connection_id = 0;  // Unique in the pool.
  HAUL_FIELDS(pool_id, connection_id)
};

// The client has reset another connection of the pool, whose path may not deliver the RST.
struct AbandonConnection {
  std::uint64_t connection_id = 0;
  HAUL_FIELDS(connection_id)
};

// Opens `handle` for a reservation, unless it is open: of the next ordinal of `name`, or of an
// epoch above `recorded_epoch` if `name` is empty.
struct ReserveOrdinal {
  Handle handle = 0;
  std::uint64_t recorded_epoch = 0;
  std::string name;
  std::uint64_t known_session_number = 0;  // For kSessionName: the ordinal is higher.
  Ordinal known_ordinal;                   // See ingest::ReserveRequest.
  HAUL_FIELDS(handle, recorded_epoch, name, known_session_number, known_ordinal)
};

// Opens `handle` unless it is open, and attaches this connection to it. The server seals nothing
// until the truck has named an ordinal, here or in AssignOrdinal. Before that, it stores bytes only
// under the first ordinal of a name.
struct Open {
  Handle handle = 0;
  std::string name;
  VersionId upload_id{};
  Ordinal ordinal;
  bool should_reserve = false;  // The name's next ordinal; answered by Reserved.
  Priority priority = 0;
  std::uint64_t expected_size = 0;        // For reserving space; the upload may grow beyond it.
  std::int64_t modification_time_ns = 0;  // Since 1970; 0 if unknown.
  std::uint64_t known_committed_offset = 0;
  std::optional<Seal> seal;  // As in SealUpload.
  // Data may precede the truck's check of Opened::resume_state, and another process may have sent
  // other bytes under this id. The server then refuses to skip any byte.
  bool sends_unchecked_data = false;
  bool checks_order = false;            // See ingest::OpenRequest.
  std::int64_t recording_start_ns = 0;  // Since 1970; 0 if unknown.
  Labels labels;
  // Only with `checks_order`: the id is derived from the content, or this process has drawn it.
  bool has_own_id = false;
  StagingSupport staging = StagingSupport::kUnknown;
  HAUL_FIELDS(handle, name, upload_id, ordinal, should_reserve, priority, expected_size,
              modification_time_ns, known_committed_offset, seal, sends_unchecked_data,
              checks_order, recording_start_ns, labels, has_own_id, staging)
};

struct AssignOrdinal {
  Handle handle = 0;
  Ordinal ordinal;
  HAUL_FIELDS(handle, ordinal)
};

// Lets this connection carry the Data and the replies of an open handle. Has no other effect, and
// is answered by Failed if that reassembler is gone.
struct Attach {
  Handle handle = 0;
  ReassemblerId reassembler_id = 0;
  HAUL_FIELDS(handle, reassembler_id)
};

// Takes effect once the prefix has reached `seal.size`.
struct SealUpload {
  Handle handle = 0;
  Seal seal;
  std::int64_t modification_time_ns = 0;
  HAUL_FIELDS(handle, seal, modification_time_ns)
};

// Closes the handle on all connections.
struct Close {
  Handle handle = 0;
  HAUL_FIELDS(handle)
};

// Answered by Progress, after the server has checked the certificate again.
struct Heartbeat {
  std::optional<std::uint64_t> backlog_size;  // The bytes that the pool has yet to send.
  HAUL_FIELDS(backlog_size)
};

// Ends the effect of Data::is_bulk. It is alone in its TLS record, so that the server can recognize
// it by the record's size, without decrypting the bulk ranges before it.
struct EndBulk {
  HAUL_FIELDS()
};
inline constexpr std::size_t kMaxEndBulkRecordSize = 32;

// What one side of a library stream knows. No field is ever taken back.
struct StreamPosition {
  std::uint64_t input_limit = 0;            // The peer may send the bytes below this offset.
  std::optional<std::uint64_t> final_size;  // Of this side's output.
  bool has_all_input = false;
  bool is_finished = false;  // It also knows that the peer has all of its output.
  HAUL_FIELDS(input_limit, final_size, has_all_input, is_finished)
  bool operator==(const StreamPosition&) const = default;
};

// Both sides of a library stream send this and Data, in place of the messages about uploads. The
// opener's first one on a connection names its stream.
struct StreamReport {
  std::uint64_t stream_id = 0;  // Random.
  bool is_known = false;        // The listener has answered before, so this starts no new stream.
  StreamPosition position;
  std::optional<Receipt> receipt;
  std::optional<Rejected> rejected;
  bool is_aborted = false;
  // From a listener, the longest pause between the opener's reports that it requests; from an
  // opener, the one that it keeps. 0 in a stream's last report.
  std::uint32_t idle_interval_ms = 0;
  HAUL_FIELDS(stream_id, is_known, position, receipt, rejected, is_aborted, idle_interval_ms)
};

using ClientMessage =
    std::variant<Hello, JoinPool, Data, ReserveOrdinal, Open, AssignOrdinal, Attach, SealUpload,
                 Close, TruckReport, Heartbeat, StreamReport, AbandonConnection, Subscribe,
                 DocumentPart, EndBulk, UnknownAlternative>;

// The last message of a server that ends the session. It has the encoding of base/codec.h in every
// version.
struct SessionClose {
  bool is_temporary = false;
  std::string message;
  HAUL_FIELDS(is_temporary, message)

  static SessionClose from_error(const Error& error);
  [[nodiscard]] Error to_error() const;
};

// Answers Hello: the server accepted the truck's certificate, and the session uses `version`.
struct Welcome {
  std::uint16_t version = kProtocolVersion;
  std::int64_t unix_seconds = 0;  // The server's wall clock; 0 if unknown.
  HAUL_FIELDS(version, unix_seconds)
};

// Further addresses of one server, such as a public one in front of a NAT.
struct ServerAliases {
  std::vector<SocketAddress> addresses;
  HAUL_FIELDS(addresses)
  bool operator==(const ServerAliases&) const = default;
};

// The replicas of one truck, best first. The truck connects to them in preference to its configured
// servers.
struct PreferredServers {
  std::uint64_t map_version = 0;
  std::vector<SocketAddress> addresses;
  bool should_redirect = false;        // Move to the first address, even from another of the list.
  std::vector<ServerAliases> aliases;  // For the first so many of `addresses`.
  HAUL_FIELDS(map_version, addresses, should_redirect, aliases)
  bool operator==(const PreferredServers&) const = default;
};

// The authenticated counterpart of the DATA_ACK.
struct Progress {
  std::uint64_t received_offset = 0;   // Of the stream below TLS.
  bool is_repeated = false;            // Another follows within 320 ms, as while a handle is open.
  bool is_blocked = false;             // The server has stopped reading, for flow control.
  bool has_incomplete_record = false;  // The received bytes end inside a TLS record.
  std::uint32_t server_delay_ms = 0;   // How long this pool has waited for the server's storage.
  bool is_busy = false;                // The server requests bulk ranges; see Data::is_bulk.
  HAUL_FIELDS(received_offset, is_repeated, is_blocked, has_incomplete_record, server_delay_ms,
              is_busy)
};

// The pool may open a handle while it has fewer than `handle_count` open, and one more for an
// upload of higher priority than those.
struct OpenCredit {
  std::uint32_t handle_count = 0;
  HAUL_FIELDS(handle_count)
};

// Until the next one, uploads below `min_priority` must wait: they send no further range, and the
// server defers its answer to their Open. It closes the open ones with Failed once they are quiet.
struct Admission {
  static constexpr std::uint32_t kAboveAllPriorities = 256;

  std::uint32_t min_priority = 0;
  HAUL_FIELDS(min_priority)
};

// Closes the handle of a ReserveOrdinal. An epoch is the ordinal (epoch, 0, 0).
struct Reserved {
  Handle handle = 0;
  Ordinal ordinal;
  HAUL_FIELDS(handle, ordinal)
};

struct Opened {
  Handle handle = 0;
  ReassemblerId reassembler_id = 0;
  std::uint64_t committed_offset = 0;
  std::uint64_t resume_offset = 0;
  // At `resume_offset`. Absent if that is 0, and possibly if it is the size in `seal`.
  std::optional<Sha256State> resume_state;
  std::optional<Seal> seal;      // Of an earlier attempt.
  std::uint64_t generation = 1;  // One more than the number of times that the version was removed.
  // See ingest::OpenedReply.
  std::uint64_t superseding_epoch = 0;
  bool may_restore_prefix = false;
  HAUL_FIELDS(handle, reassembler_id, committed_offset, resume_offset, resume_state, seal,
              generation, superseding_epoch, may_restore_prefix)
};

struct Committed {
  Handle handle = 0;
  std::uint64_t committed_offset = 0;
  HAUL_FIELDS(handle, committed_offset)
};

// Closes the handle.
struct Completed {
  Handle handle = 0;
  Seal seal;
  HAUL_FIELDS(handle, seal)
};

// Closes the handle.
struct Failed {
  Handle handle = 0;
  ErrorCause cause = ErrorCause::kFailed;
  std::string message;
  bool should_reopen = false;
  HAUL_FIELDS(handle, cause, message, should_reopen)

  static Failed from_error(Handle handle, const Error& error, bool should_reopen);
};

// Sent on every connection that is attached to the handle.
using UploadReply = std::variant<Reserved, Opened, Committed, Completed, Failed>;

inline Handle get_handle(const UploadReply& reply) {
  return std::visit([](const auto& body) { return body.handle; }, reply);
}

// The last message after the TLS record at `stream_offset` failed authentication.
struct RecordFailure {
  std::uint64_t stream_offset = 0;
  HAUL_FIELDS(stream_offset)
};

// The server has read back this much of the stored bytes, which must precede Completed.
struct Checked {
  Handle handle = 0;
  std::uint64_t checked_size = 0;
  HAUL_FIELDS(handle, checked_size)
};

// One server has these bytes, and commits them later. They are not saved.
struct Staged {
  Handle handle = 0;
  std::uint64_t staged_offset = 0;
  HAUL_FIELDS(handle, staged_offset)
};

// The highest of the truck's reports and listings, if this connection has not carried it.
struct HighestStamp {
  ReportStamp stamp;
  HAUL_FIELDS(stamp)
};

using ServerMessage =
    std::variant<SessionClose, Welcome, PreferredServers, Progress, RecordFailure, Receipt,
                 Rejected, UploadReply, OpenCredit, Data, StreamReport, DocumentPart,
                 DocumentReceived, Checked, HighestStamp, Admission, Staged, UnknownAlternative>;

Expected<> validate_upload_name(const std::string& name);
Expected<> validate_truck_report(const TruckReport& report);

// A frame is a 32-bit length and then the message. Hello and SessionClose start with a zero byte,
// which no tagged message does.
void append_frame(Buffer& output, const ClientMessage& message);
void append_frame(Buffer& output, const ServerMessage& message);

// Splits a byte stream into messages. Holds memory only for an incomplete frame.
template <typename Message>
class FrameReader {
 public:
  // Removes one frame, or else everything, from the front of `input`. Fails on a malformed frame.
  Expected<std::optional<Message>> read_message(Bytes& input);

 private:
  // Returns true once `partial_frame_` has at least `size` bytes.
  bool fill_partial_frame(Bytes& input, std::size_t size);

  Buffer partial_frame_;
};

}  // namespace haul::upload
