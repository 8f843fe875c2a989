// What servers send each other, in base/tagged_codec.h. PeerLink puts the messages into frames.
#pragma once

#include <cstdint>
#include <optional>
#include <variant>
#include <vector>

#include "base/tagged_codec.h"
#include "server/catalog/catalog.h"
#include "server/catalog/coordinator.h"
#include "server/cluster/core/server_health.h"
#include "server/cluster/map/placement.h"
#include "server/storage/copy.h"
#include "upload/protocol/ingest.h"

namespace haul::cluster {

// The range that this release speaks. Unknown fields and messages are skipped, so the lowest
// version rises only when an older peer could no longer be ignored safely.
inline constexpr std::uint32_t kMinPeerProtocolVersion = 4;
inline constexpr std::uint32_t kMaxPeerProtocolVersion = 4;
inline constexpr std::size_t kMaxEncodedFrameSize = 16 * kMebibyte;
// A page of records ends once estimate_size() of its entries exceeds this.
inline constexpr std::size_t kMaxPageBytes = 2 * kMebibyte;

using catalog::ClusterId;
using storage::Callback;
using storage::UploadState;
using upload::VersionKey;

// Identifies one run of a server process. Random, because an empty or restored disk cannot supply
// a higher number; PeerLink orders the runs. 0 means unknown.
using Incarnation = std::uint64_t;
// The handle of an operation, and of its subscriptions, in the incarnation that drives it.
using OperationId = std::uint64_t;

// What a reply counts for in the partition that it concerns. See CatchUpState.
struct QuorumEligibility {
  bool is_current = false;
  bool may_commit = false;
  // Of the partition's replicas, as the sender knows them.
  Incarnation first_incarnation = 0;
  Incarnation second_incarnation = 0;
  Incarnation third_incarnation = 0;
  bool is_early = false;         // It has not merged, so `may_commit` holds only for this attempt.
  bool needs_new_epoch = false;  // It would commit early, but the attempt may precede the map.

  [[nodiscard]] Incarnation get_incarnation(std::size_t rank) const {
    return std::array{first_incarnation, second_incarnation, third_incarnation}[rank];
  }
  void set_incarnation(std::size_t rank, Incarnation incarnation) {
    *std::array{&first_incarnation, &second_incarnation, &third_incarnation}[rank] = incarnation;
  }
  HAUL_FIELDS(is_current, may_commit, first_incarnation, second_incarnation, third_incarnation,
              is_early, needs_new_epoch)
};

struct Failure {
  ErrorCause cause = ErrorCause::kFailed;
  std::string message;

  static Failure from_error(const Error& error) { return {error.cause, error.message}; }
  [[nodiscard]] Error to_error() const { return {cause, message}; }
  HAUL_FIELDS(cause, message)
};

// Sent to a server whose frame names an older map.
struct MapNotice {
  ClusterMap map;
  HAUL_FIELDS(map)
};

// What a replica does for one write operation. The last two commit through chunks.
enum class WriteRole : std::uint8_t {
  kReplica = 0,
  kStager = 1,   // The entry server, which stores the bytes without raising the known size.
  kWitness = 2,  // It stores only the chunk records and the Seal.
};

struct WriteOpening {
  VersionKey key;
  upload::Ordinal ordinal;
  std::uint64_t expected_size = 0;
  std::optional<Sha256Digest> expected_sha256;
  std::int64_t modification_time_ns = 0;
  bool checks_order = false;
  std::int64_t recording_start_ns = 0;
  upload::Labels labels;
  bool is_urgent = false;
  ingest::IdOrigin id_origin = ingest::IdOrigin::kOwn;
  WriteRole role = WriteRole::kReplica;

  HAUL_FIELDS(key, ordinal, expected_size, expected_sha256, modification_time_ns, checks_order,
              recording_start_ns, labels, is_urgent, id_origin, role)
};

struct WriteSeal {
  upload::Seal seal;
  std::int64_t modification_time_ns = 0;
  std::int64_t unix_seconds = 0;
  HAUL_FIELDS(seal, modification_time_ns, unix_seconds)
};

// The attempt's storage::ChunkSet. The first one has no bytes, and precedes every chunk.
struct ChunkRecord {
  Sha256State hash_state;
  std::int64_t unix_seconds = 0;
  HAUL_FIELDS(hash_state, unix_seconds)
};

// The parts apply in the order of the fields, so a small file is one message. The replica sends a
// WriteStatus after each change, until it reports the completion or receives `is_last`.
struct WriteRequest {
  std::uint64_t request_number = 0;
  std::optional<WriteOpening> opening;  // Starts the subscription, or starts it again.
  bool needs_hash_state = false;
  std::vector<SharedBytes> chunks;  // Consecutive; they end at sent_offset.
  // At the start of `chunks`, unless that is 0 or the end of the previous request's.
  std::optional<Sha256State> base_state;
  std::uint64_t sent_offset = 0;
  bool should_flush = false;      // The entry server has already waited for a batch.
  std::uint64_t repair_size = 0;  // Fetch this prefix from the other replicas.
  bool is_repair_urgent = false;
  std::optional<WriteSeal> seal;
  bool is_last = false;
  std::optional<ChunkRecord> chunk_record;  // Applies before `seal`.
  HAUL_FIELDS(request_number, opening, needs_hash_state, chunks, base_state, sent_offset,
              should_flush, repair_size, is_repair_urgent, seal, is_last, chunk_record)
};

enum class AttemptPhase : std::uint8_t { kOpen = 0, kCompleted = 1, kRemoved = 2 };

struct WriteStatus {
  // Both from the latest request.
  std::uint64_t request_number = 0;
  std::uint64_t sent_offset = 0;
  QuorumEligibility eligibility;
  AttemptPhase phase = AttemptPhase::kOpen;
  std::uint64_t held_size = 0;              // Durable and intact, together with the attempt.
  std::uint64_t accepted_size = 0;          // Where the next chunk must start.
  std::uint64_t released_size = 0;          // The accepted prefix that has left memory.
  std::uint64_t required_size = 0;          // See CopyStatus.
  storage::PrefixDigest prefix_digest = 0;  // Of the held bytes.
  std::optional<Sha256State> hash_state;    // The same, for `needs_hash_state`.
  // After the last chunk that it has stored since its previous status.
  std::optional<Sha256State> appended_state;
  std::optional<upload::Seal> seal;  // Omitted if it equals the request's.
  std::uint64_t removal_count = 0;
  bool is_repairing = false;       // It is fetching the requested repair_size.
  std::optional<Failure> refusal;  // Why it takes no chunk, or not the Seal.
  bool is_unrepairable = false;  // Its latest repair has shown that no source can extend its copy.
  std::uint64_t superseding_epoch = 0;  // For `checks_order`.
  bool awaits_quorum = false;   // Its object check waits for other replicas, not for the archive.
  bool is_only_fenced = false;  // In kRemoved: no tombstone covers the attempt.
  // With a refusal: it is current, has no record, and cannot look the stored id up in the segments,
  // which have no completion of this attempt.
  bool is_id_unknown = false;
  // Only for a stager, whose held_size includes staged bytes, and for a witness.
  bool is_stageable = false;               // The version has no bytes but this attempt's chunks.
  std::optional<Sha256State> chunk_state;  // Of the attempt's durable ChunkRecord.
  // The truck has moved to another entry server. A stager then asks for a chunk, once, and the
  // witness on its server reports that the chunk is not recorded yet.
  bool needs_chunk = false;
  bool is_damaged = false;  // It stores bytes beyond held_size, which a later read may return.
  HAUL_FIELDS(request_number, sent_offset, eligibility, phase, held_size, accepted_size,
              released_size, required_size, prefix_digest, hash_state, seal, removal_count,
              is_repairing, refusal, appended_state, is_unrepairable, superseding_epoch,
              awaits_quorum, is_only_fenced, is_id_unknown, is_stageable, chunk_state, needs_chunk,
              is_damaged)
};

// The replica has read back this much of its copy. Until it has read all, it completes no attempt
// and sends a new subscriber no WriteStatus. Also sent for the check of an evicted version's
// object.
struct CheckProgress {
  std::uint64_t checked_size = 0;
  HAUL_FIELDS(checked_size)
};

// The replica may commit, but sends no WriteStatus until a quorum has let it adopt its copy.
struct AdoptionNotice {
  HAUL_FIELDS()
};

// One server's durable record of a version.
struct CopyStatus {
  UploadState state;
  // On its disk, readable or not, or in an object that was exported, lost or not.
  std::uint64_t stored_size = 0;
  // The longest prefix that it may ever have acknowledged, or that it must treat as such.
  std::uint64_t required_size = 0;
  std::uint64_t intact_size = 0;  // On its disk, or in an object that counts as a copy.
  // With a committed completion, stored_size is the whole size even without the bytes. This is what
  // it would otherwise be, if that exceeds intact_size.
  std::uint64_t damaged_copy_size = 0;
  // As a current replica, it has seen a quorum read require no more than it stores. Only a handoff
  // uses this instead of required_size.
  bool is_size_dropped = false;
  std::int64_t age_ns = 0;        // See storage/proven_age.h.
  std::uint64_t root_number = 0;  // Of the truck's catalog root, read after the record.

  HAUL_FIELDS(state, stored_size, required_size, intact_size, damaged_copy_size, is_size_dropped,
              age_ns, root_number)
};

// Answered once `state` is durable, and the repair has ended or has run for a while.
struct SyncRequest {
  VersionKey key;
  UploadState state;
  std::uint64_t repair_size = 0;
  bool is_offer = false;  // The sender is no source under the map, but has those bytes.
  HAUL_FIELDS(key, state, repair_size, is_offer)
};

struct SyncReply {
  QuorumEligibility eligibility;
  std::optional<CopyStatus> copy;  // Empty if the index cannot be read.
  std::optional<Failure> failure;  // Of that read, the merge or the repair.
  HAUL_FIELDS(eligibility, copy, failure)
};

struct DeleteTarget {
  VersionKey key;
  storage::Attempt attempt;  // The highest one to remove.
  HAUL_FIELDS(key, attempt)
};

// See deletion_forwarding.h.
struct DeleteRequest {
  std::vector<DeleteTarget> targets;  // Of one truck, by ascending key.
  storage::RemovalOrder order;        // Only its options.
  HAUL_FIELDS(targets, order)
};

struct DeleteOutcome {
  std::vector<std::string> kept_keys;
  std::optional<Failure> failure;
  HAUL_FIELDS(kept_keys, failure)
};

struct DeleteReply {
  std::vector<DeleteOutcome> outcomes;  // Of each target.
  HAUL_FIELDS(outcomes)
};

struct GrantRequest {
  VersionKey key;  // From make_reservation_key().
  upload::Ordinal ordinal;
  bool needs_history = false;                // Only the replicas know what `ordinal` must exceed.
  std::optional<upload::Ordinal> max_bound;  // See find_highest_ordinal().
  HAUL_FIELDS(key, ordinal, needs_history, max_bound)
};

struct GrantReply {
  QuorumEligibility eligibility;
  upload::Ordinal ordinal;  // From the request.
  bool is_granted = false;
  upload::Ordinal highest_ordinal;  // Before the request.
  std::optional<Failure> failure;
  HAUL_FIELDS(eligibility, ordinal, is_granted, highest_ordinal, failure)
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
  std::optional<VersionKey> after;
  bool needs_manifest_cursors = false;
  // Without `after`. The peer may answer either with an ordinary first page instead.
  bool accepts_digests = false;
  std::vector<std::uint64_t> selected_digests;  // Of that answer: only their records are needed.
  HAUL_FIELDS(cursor, after, needs_manifest_cursors, accepts_digests, selected_digests)
};

struct Change {
  VersionKey key;
  UploadState state;
  std::int64_t age_ns = 0;  // See storage/proven_age.h.
  HAUL_FIELDS(key, state, age_ns)
};

// Stands for a Change. See ChangeMerger::handle_record().
struct ChangeDigest {
  std::uint64_t digest = 0;
  std::int64_t age_ns = 0;
  HAUL_FIELDS(digest, age_ns)
};

struct KnownIncarnation {
  ServerId server = 0;
  Incarnation incarnation = 0;
  HAUL_FIELDS(server, incarnation)
};

// `known` is sorted by server.
Incarnation find_incarnation(const std::vector<KnownIncarnation>& known, ServerId server);

// To a voter. Without a truck it grants nothing, and its reply only confirms the map.
struct VoteRequest {
  std::string truck;
  std::uint64_t epoch = 0;
  HAUL_FIELDS(truck, epoch)
};

struct VoteReply {
  std::uint64_t epoch = 0;  // From the request.
  bool is_recovered = false;
  bool is_granted = false;
  std::uint64_t highest_epoch = 0;        // Before the request.
  std::vector<Incarnation> incarnations;  // Of the voters, as the sender knows them.
  std::optional<Failure> failure;
  HAUL_FIELDS(epoch, is_recovered, is_granted, highest_epoch, incarnations, failure)
};

struct TruckEpoch {
  std::string truck;
  std::uint64_t epoch = 0;
  HAUL_FIELDS(truck, epoch)
};

// Tells a gaining replica that the voters have granted this epoch under the present map.
struct EpochNotice {
  TruckEpoch grant;
  HAUL_FIELDS(grant)
};

// A page of a voter's grants.
struct EpochsRequest {
  std::string after_truck;
  HAUL_FIELDS(after_truck)
};

// Why a voter has not recovered.
struct RecoveryCauses {
  bool is_restarted = false;
  bool is_changing = false;  // The voters have changed.
  bool is_new = false;       // That has made it a voter.
  HAUL_FIELDS(is_restarted, is_changing, is_new)
};

struct EpochsReply {
  std::string after_truck;  // From the request.
  bool is_refused = false;  // For now.
  RecoveryCauses causes;
  std::vector<TruckEpoch> grants;
  bool has_more = false;
  HAUL_FIELDS(after_truck, is_refused, causes, grants, has_more)
};

// The sender of a pass over its changes, as it was at the start of that pass.
struct SourceStatus {
  Incarnation incarnation = 0;
  std::uint64_t change_sequence = 0;
  bool is_uninitialized = false;  // See NodeMetadata.
  // Only for the partitions that a handoff moves. All are sorted.
  std::vector<PartitionIndex> recovered_partitions;
  std::vector<PartitionIndex> current_partitions;
  std::vector<KnownIncarnation> incarnations;
  bool may_lack_history = false;                    // See RecoveryState.
  bool needs_archive_check = false;                 // The same.
  std::vector<PartitionIndex> unfilled_partitions;  // See CatchUpState.
  HAUL_FIELDS(incarnation, change_sequence, is_uninitialized, recovered_partitions,
              current_partitions, incarnations, may_lack_history, needs_archive_check,
              unfilled_partitions)
};

enum class ChangesForm : std::uint8_t { kPage = 0, kDigests = 1, kSelection = 2 };

struct ChangesReply {
  std::optional<VersionKey> after;  // From the request.
  bool is_refused = false;          // For now.
  SourceStatus source;              // After the first page, only its incarnation.
  std::vector<Change> changes;
  std::optional<VersionKey> next;
  std::vector<catalog::ManifestCursor> manifest_cursors;  // On the first page, if requested.
  ChangesForm form = ChangesForm::kPage;
  std::vector<ChangeDigest> digests;  // Of every change in the pass, instead of `changes`.
  HAUL_FIELDS(after, is_refused, source, changes, next, manifest_cursors, form, digests)
};

struct ListRequest {
  std::optional<std::string> truck;
  std::optional<std::string> name;
  std::string name_prefix;
  std::optional<VersionKey> after;
  std::uint32_t limit = 0;
  // These two are not sent. See VersionPage::segment_error.
  catalog::ListFilter filter;
  bool tolerates_segment_error = false;
  std::optional<std::vector<catalog::ChangePosition>> changed_since;  // Not sent either.
  ChangeCursor cursor;                                                // The recipient's part of it.

  HAUL_FIELDS(truck, name, name_prefix, after, limit, cursor)
};

struct ListedCopy {
  VersionKey key;
  CopyStatus copy;
  upload::Ordinal unchecked_ordinal;  // See RecoveryState.
  HAUL_FIELDS(key, copy, unchecked_ordinal)
};

struct ListReply {
  std::vector<PartitionIndex> current_partitions;  // Sorted. The reply covers only these.
  std::vector<ListedCopy> copies;
  std::optional<VersionKey> next;
  std::vector<KnownIncarnation> incarnations;
  bool is_archive_check_pending = false;  // The archive may have versions that no replica knows.
  bool is_archive_unverified = false;     // See catalog::Archive::is_identity_verified().
  std::vector<storage::AgedRoot> roots;   // Of the page's trucks, read after the records.
  ChangeCursor cursor;                    // From before the scan.

  HAUL_FIELDS(current_partitions, copies, next, incarnations, is_archive_check_pending,
              is_archive_unverified, roots, cursor)
};

struct ReadRequest {
  VersionKey key;
  std::uint64_t offset = 0;
  std::optional<upload::Seal> seal;  // Only from a copy that has matched it.
  storage::Attempt removed_attempt;  // Not from a copy whose owner this tombstone covers.
  HAUL_FIELDS(key, offset, seal, removed_attempt)
};

struct ReadReply {
  SharedBytes data;
  // Without data. kNotFound means that this disk does not have the bytes.
  std::optional<Failure> failure;
  UploadState state;
  storage::PrefixDigest end_digest = 0;  // See storage::CopyRange.
  storage::Attempt owner;                // Of the copy that `data` is from.
  // Of this disk's copy, also without data.
  std::uint64_t stored_size = 0;
  storage::Provenance provenance = storage::Provenance::kConfirmed;
  HAUL_FIELDS(data, failure, state, end_digest, owner, stored_size, provenance)
};

// See Node::send_query().
struct QueryRequest {
  SharedBytes payload;
  HAUL_FIELDS(payload)
};

struct QueryReply {
  SharedBytes payload;
  HAUL_FIELDS(payload)
};

using MessageBody =
    std::variant<WriteRequest, WriteStatus, SyncRequest, SyncReply, GrantRequest, GrantReply,
                 ChangesRequest, ChangesReply, ListRequest, ListReply, ReadRequest, ReadReply,
                 QueryRequest, QueryReply, MapNotice, CheckProgress, VoteRequest, VoteReply,
                 EpochNotice, EpochsRequest, EpochsReply, DeleteRequest, DeleteReply,
                 AdoptionNotice, UnknownAlternative>;

struct PeerMessage {
  OperationId operation_id = 0;
  MessageBody body;
  HAUL_FIELDS(operation_id, body)
};

// What every frame says about its sender.
struct ServerCondition {
  std::optional<ClusterId> cluster_id;
  // Only queries and maps pass between servers whose maps differ.
  std::uint64_t map_version = 0;
  std::uint64_t map_fingerprint = 0;
  bool is_caught_up = false;
  bool is_rebuilding = false;
  bool is_congested = false;  // Its disk is behind, so it must be sent no chunks.
  ServerHealth health;
  bool is_map_durable = false;
  // Its rebuild only completes its own disk, as that of each other replica does.
  bool is_rebuild_local = false;
  bool has_lost_data = false;           // See IndexRestoration.
  std::int64_t unix_seconds = 0;        // Its wall clock.
  std::int64_t clock_lead_seconds = 0;  // See estimate_clock_lead_seconds().
  bool is_in_check_period = false;      // See RecoveryState.
  catalog::ManifestCursor manifest_announcement;
  catalog::ArchiveAnnouncement archive;
  bool has_seen_retention_rules = false;       // See RetentionScan.
  bool is_recovered_voter = false;             // See Voter.
  std::optional<std::uint64_t> access_digest;  // See fleet::AccessControl.
  bool has_handed_over_records = false;        // See Audit.
  bool works_without_etcd = false;             // It may lack a lease, but is not lost.

  [[nodiscard]] bool shares_cluster(const ServerCondition& other) const {
    return cluster_id && cluster_id == other.cluster_id;
  }
  [[nodiscard]] bool shares_map(const ServerCondition& other) const {
    return shares_cluster(other) && map_version != 0 && map_fingerprint == other.map_fingerprint;
  }
  HAUL_FIELDS(cluster_id, map_version, map_fingerprint, is_caught_up, is_rebuilding, is_congested,
              health, is_map_durable, is_rebuild_local, has_lost_data, unix_seconds,
              clock_lead_seconds, is_in_check_period, manifest_announcement, archive,
              has_seen_retention_rules, is_recovered_voter, access_digest, has_handed_over_records,
              works_without_etcd)
};

// Each keeps its own order, so that replies and small files do not wait behind bulk data.
enum class Channel : std::uint8_t { kControl = 0, kBulk = 1 };
inline constexpr std::size_t kChannelCount = 2;

// Frames may be lost, duplicated, delayed and reordered. PeerLink explains the fields.
struct PeerFrame {
  std::uint32_t min_protocol_version = kMinPeerProtocolVersion;
  std::uint32_t max_protocol_version = kMaxPeerProtocolVersion;
  Incarnation incarnation = 0;
  Incarnation recipient_incarnation = 0;
  std::uint64_t challenge = 0;
  std::uint64_t response = 0;
  std::uint64_t serial_number = 0;  // Orders the conditions over both channels.
  Channel channel = Channel::kControl;
  std::uint64_t frame_number = 0;  // In its channel; 0 if it needs no acknowledgement.
  std::uint64_t received_control_number = 0;
  std::uint64_t received_bulk_number = 0;
  std::uint64_t reset_count = 0;
  ServerCondition condition;
  std::vector<PeerMessage> messages;
  // The incarnation that this process of the sender accepted just before the recipient's.
  Incarnation recipient_predecessor = 0;
  HAUL_FIELDS(min_protocol_version, max_protocol_version, incarnation, recipient_incarnation,
              challenge, response, serial_number, channel, frame_number, received_control_number,
              received_bulk_number, reset_count, condition, messages, recipient_predecessor)
};

// Approximate encoded sizes, for limits on pages, frames and queues.
std::size_t estimate_size(const VersionKey& key, const UploadState& state);
std::size_t estimate_size(const MessageBody& body);
std::size_t estimate_size(const PeerFrame& frame);

Buffer encode_peer_frame(const PeerFrame& frame);
void append_peer_frame(Buffer& output, const PeerFrame& frame);
// The result's data refers to `input`.
Expected<PeerFrame> decode_peer_frame(const SharedBytes& input);

}  // namespace haul::cluster
