// The messages between servers. They may be lost, duplicated, delayed and reordered.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "server/cluster/placement.h"
#include "server/storage/record.h"

namespace haul::cluster {

inline constexpr std::uint8_t kPeerFormatVersion = 1;
inline constexpr std::size_t kMaxEncodedMessageSize = 16 * kMebibyte;

// Identifies one run of a server process. Random, because an empty or restored disk cannot supply
// a higher number; see IncarnationTable for how runs are ordered. 0 means unknown.
using Incarnation = std::uint64_t;
// Pairs replies with the operation that asked. Not reused across incarnations.
using OperationId = std::uint64_t;

struct MapRequest {
  HAUL_FIELDS()
};

struct MapReply {
  ClusterMap map;
  HAUL_FIELDS(map)
};

struct ProbeRequest {
  std::uint64_t nonce = 0;
  HAUL_FIELDS(nonce)
};

struct ProbeReply {
  std::uint64_t nonce = 0;
  HAUL_FIELDS(nonce)
};

// The sender's position when it sent a request. The replica returns the latest one.
struct SendPosition {
  std::uint64_t request_number = 0;
  std::uint64_t sent_offset = 0;      // Of this upload.
  std::uint64_t peer_byte_count = 0;  // Of all uploads, to this replica.
  HAUL_FIELDS(request_number, sent_offset, peer_byte_count)
};

// Subscribes to the upload's status for a few seconds, and applies the fields that are set.
struct UploadRequest {
  storage::UploadIdentity identity;
  SendPosition position;
  std::optional<storage::UploadState> state;  // To merge.
  std::uint64_t generation = 0;               // Of the fields below.
  std::optional<SharedBytes> data;            // To append; it ends at position.sent_offset.
  std::optional<std::uint64_t> repair_size;   // Fetch this prefix from the other replicas.
  bool is_urgent = false;                     // A client waits for that repair.
  HAUL_FIELDS(identity, position, state, generation, data, repair_size, is_urgent)
};

// One replica's durable copy of an upload.
struct CopyStatus {
  storage::UploadState state;
  std::uint64_t held_size = 0;  // Readable from its disk or from the export target.
  // The longest prefix that it may ever have acknowledged. Above held_size until a repair ends.
  std::uint64_t required_size = 0;
  bool is_verified = false;  // All bytes are held, and they matched the SHA-256.
  bool has_hash_mismatch = false;
  bool is_unrepairable = false;  // No other replica can supply the next byte.
  HAUL_FIELDS(state, held_size, required_size, is_verified, has_hash_mismatch, is_unrepairable)
};

struct UploadReply {
  CopyStatus copy;
  SendPosition position;
  std::uint64_t reply_number = 0;  // Rises within an incarnation.
  bool is_current = false;         // See Currency.
  bool may_commit = false;
  std::array<Incarnation, kReplicaCount> incarnations{};  // As the sender knows them, by rank.
  std::uint64_t highest_completion_sequence = 0;
  std::uint64_t write_generation = 0;  // Of the two sizes below.
  std::uint64_t accepted_size = 0;     // Where the next append must start.
  std::uint64_t released_size = 0;     // The accepted prefix that has left memory.
  std::string refusal;                 // Why its disk rejects the appends; empty if it does not.
  bool is_refusal_permanent = false;
  HAUL_FIELDS(copy, position, reply_number, is_current, may_commit, incarnations,
              highest_completion_sequence, write_generation, accepted_size, released_size, refusal,
              is_refusal_permanent)
};

// A position in another server's changes.
struct ChangeCursor {
  Incarnation incarnation = 0;
  std::uint64_t change_sequence = 0;
  HAUL_FIELDS(incarnation, change_sequence)
  bool operator==(const ChangeCursor&) const = default;
};

struct ChangesRequest {
  ChangeCursor cursor;
  std::optional<storage::UploadIdentity> after;
  HAUL_FIELDS(cursor, after)
};

struct Change {
  storage::UploadIdentity identity;
  storage::UploadState state;
  HAUL_FIELDS(identity, state)
};

struct ChangesReply {
  std::optional<storage::UploadIdentity> after;  // From the request.
  std::vector<Change> changes;
  std::optional<storage::UploadIdentity> next;
  // Both as of the start of this page.
  std::uint64_t change_sequence = 0;
  std::vector<PartitionIndex> current_moving_partitions;
  HAUL_FIELDS(after, changes, next, change_sequence, current_moving_partitions)
};

struct ListRequest {
  std::optional<std::string> truck;
  std::optional<std::string> name;
  std::optional<storage::UploadIdentity> after;
  std::uint32_t limit = 0;
  HAUL_FIELDS(truck, name, after, limit)
};

struct ListedCopy {
  storage::UploadIdentity identity;
  CopyStatus copy;
  HAUL_FIELDS(identity, copy)
};

struct KnownIncarnation {
  ServerId server = 0;
  Incarnation incarnation = 0;
  HAUL_FIELDS(server, incarnation)
};

struct ListReply {
  std::vector<PartitionIndex> current_partitions;  // Sorted. The reply covers only these.
  std::vector<ListedCopy> copies;
  std::optional<storage::UploadIdentity> next;
  std::vector<KnownIncarnation> incarnations;
  HAUL_FIELDS(current_partitions, copies, next, incarnations)
};

struct ReadRequest {
  storage::UploadIdentity identity;
  std::uint64_t generation = 0;
  std::uint64_t offset = 0;
  bool requires_verified_copy = false;
  HAUL_FIELDS(identity, generation, offset, requires_verified_copy)
};

struct ReadReply {
  SharedBytes data;
  bool is_absent = false;  // Without data and without this flag, the read failed for now.
  HAUL_FIELDS(data, is_absent)
};

// For cluster_runtime::ServerQueries. These never reach a node.
struct QueryRequest {
  SharedBytes payload;
  HAUL_FIELDS(payload)
};

struct QueryReply {
  SharedBytes payload;
  HAUL_FIELDS(payload)
};

using MessageBody = std::variant<MapRequest, MapReply, ProbeRequest, ProbeReply, UploadRequest,
                                 UploadReply, ChangesRequest, ChangesReply, ListRequest, ListReply,
                                 ReadRequest, ReadReply, QueryRequest, QueryReply>;

struct PeerMessage {
  std::uint8_t format_version = kPeerFormatVersion;
  Incarnation incarnation = 0;
  // Only map and probe messages pass between servers whose maps differ.
  std::uint64_t map_version = 0;
  std::uint64_t map_fingerprint = 0;
  OperationId operation_id = 0;
  bool is_rebuilding = false;  // See rebuild_notices.h.
  MessageBody body;
  HAUL_FIELDS(format_version, incarnation, map_version, map_fingerprint, operation_id,
              is_rebuilding, body)
};

Buffer encode_peer_message(const PeerMessage& message);
// The result's data refers to `input`.
Expected<PeerMessage> decode_peer_message(const SharedBytes& input);

}  // namespace haul::cluster
