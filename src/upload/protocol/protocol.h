// The messages of the upload protocol and their framing. See docs/upload-protocol.md.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/codec.h"
#include "base/error.h"
#include "base/sha256.h"
#include "base/time.h"
#include "upload/protocol/truck_report.h"

namespace haul::upload {

inline constexpr std::uint16_t kProtocolVersion = 1;

inline constexpr std::size_t kMaxMessageSize = 8 * kKibibyte;
inline constexpr std::size_t kMaxNameSize = 4096;
inline constexpr std::size_t kMaxErrorMessageSize = 2048;
inline constexpr std::size_t kMaxOpenUploadCount = 256;  // On one connection.
inline constexpr std::size_t kMaxPreferredServerCount = 16;
// What a client may send of an upload before it knows the resume offset.
inline constexpr std::uint64_t kMaxSpeculativeSize = 256 * kKibibyte;

// The time between Progress messages. A plain TCP connection needs the shorter one, because only
// the upload layer can move its traffic to another path.
inline constexpr Duration kMultipathProgressInterval = 250ms;
inline constexpr Duration kFallbackProgressInterval = 100ms;

// Names one opening of an upload. The client chooses it, ascending from 1 on each connection.
using Handle = std::uint64_t;

// The first message of a client. Its encoding is the same in every version.
struct Hello {
  std::uint16_t version = kProtocolVersion;
  HAUL_FIELDS(version)
};

struct Open {
  Handle handle = 0;
  std::string name;
  std::uint64_t size = 0;
  Sha256Digest sha256{};
  std::uint64_t known_generation = 0;
  std::uint64_t known_committed_offset = 0;
  HAUL_FIELDS(handle, name, size, sha256, known_generation, known_committed_offset)
};

// Followed by `size` bytes outside the frame. They are discarded if `handle` is not open.
struct Data {
  Handle handle = 0;
  std::uint64_t offset = 0;
  std::uint32_t size = 0;
  HAUL_FIELDS(handle, offset, size)
};

// The frame of a Data message: the length, the variant index and the fields.
inline constexpr std::size_t kDataFrameSize = 4 + 1 + 8 + 8 + 4;

struct Close {
  Handle handle = 0;
  HAUL_FIELDS(handle)
};

using ClientMessage = std::variant<Hello, Open, Data, Close, TruckReport>;

// An Error on the wire.
struct Refusal {
  bool is_temporary = false;
  std::string message;
  HAUL_FIELDS(is_temporary, message)

  static Refusal from_error(const Error& error);
  [[nodiscard]] Error to_error() const;
};

// The last message of a server that ends the session. Its encoding is the same in every version.
struct Goodbye {
  Refusal refusal;
  HAUL_FIELDS(refusal)
};

// Answers Hello: the server accepted the truck's certificate and this version.
struct Welcome {
  std::uint16_t version = kProtocolVersion;
  std::int64_t unix_seconds = 0;  // The server's wall clock; 0 if unknown.
  HAUL_FIELDS(version, unix_seconds)
};

// The replicas of one truck, best first. The truck connects to them in preference to its configured
// servers.
struct PreferredServers {
  std::uint64_t map_version = 0;
  std::vector<SocketAddress> addresses;
  HAUL_FIELDS(map_version, addresses)
  bool operator==(const PreferredServers&) const = default;
};

// The authenticated counterpart of the DATA_ACK. Repeated while an upload is open or bytes arrive.
struct Progress {
  std::uint64_t received_offset = 0;   // Of the stream below TLS.
  bool is_blocked = false;             // The server has stopped reading, for flow control.
  bool has_incomplete_record = false;  // The received bytes end inside a TLS record.
  HAUL_FIELDS(received_offset, is_blocked, has_incomplete_record)
};

struct Opened {
  Handle handle = 0;
  std::uint64_t generation = 0;
  std::uint64_t committed_offset = 0;
  std::uint64_t resume_offset = 0;
  HAUL_FIELDS(handle, generation, committed_offset, resume_offset)
};

struct Committed {
  Handle handle = 0;
  std::uint64_t generation = 0;
  std::uint64_t committed_offset = 0;
  HAUL_FIELDS(handle, generation, committed_offset)
};

// Closes the handle.
struct Completed {
  Handle handle = 0;
  std::uint64_t generation = 0;
  HAUL_FIELDS(handle, generation)
};

// Closes the handle.
struct Failed {
  Handle handle = 0;
  Refusal refusal;
  bool should_reopen = false;
  HAUL_FIELDS(handle, refusal, should_reopen)
};

using UploadReply = std::variant<Opened, Committed, Completed, Failed>;

// A block that spans segments of two paths names both; about 2% do.
inline constexpr std::size_t kEvidenceBlockSize = 32;

// The last message after a TLS record failed authentication: what the server received, so that the
// client can find the path that altered it.
struct RecordFailure {
  std::uint64_t stream_offset = 0;
  std::uint32_t size = 0;
  std::vector<std::uint32_t> block_digests;  // See compute_block_digests().
  HAUL_FIELDS(stream_offset, size, block_digests)
};

using ServerMessage =
    std::variant<Goodbye, Welcome, PreferredServers, Progress, UploadReply, RecordFailure>;

// The first 32 bits of the SHA-256 of each kEvidenceBlockSize bytes.
std::vector<std::uint32_t> compute_block_digests(Bytes bytes);

Expected<> validate_upload_name(const std::string& name);
Expected<> validate_truck_report(const TruckReport& report);

// A frame is a 32-bit length and then the message.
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
