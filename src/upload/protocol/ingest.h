// The messages between upload sessions and the coordinator that commits their data. They are
// values, so they can cross threads. docs/versions.md has the rules behind them.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/address.h"
#include "base/time.h"
#include "upload/protocol/labels.h"
#include "upload/protocol/version.h"

namespace haul::ingest {

// One reservation, or one opening of an attempt; unique in a server process. Its top 8 bits are the
// shard that receives the replies.
using WriterId = std::uint64_t;
inline constexpr int kWriterShardShift = 56;

// Takes a WriterId of its own, which ends with ReservedReply or FailedReply.
struct ReserveRequest {
  std::string truck;
  std::string name;                        // Empty for an epoch.
  std::uint64_t recorded_epoch = 0;        // The reserved epoch is higher.
  upload::VersionId upload_id{};           // For ReservedReply::stored_size.
  std::uint64_t known_session_number = 0;  // For upload::kSessionName: the ordinal is higher.
  // With a name and a recorded_epoch, an agent checks whether the name has an attempt above this
  // one, without the steps. Agents before 0.3.1 send none.
  upload::Ordinal known_ordinal;
};

// Several writers of one version may overlap. The request may wait for admission.
// What an Open shows about the earlier use of its upload id. See models/reused_id.m.
enum class IdOrigin : std::uint8_t {
  kOwn = 0,     // It is derived from the content, or no other process can have sealed it.
  kNew = 1,     // It is random, and this is its first Open.
  kStored = 2,  // It may come from an agent's restored state, and be sealed with other bytes.
};

struct OpenRequest {
  upload::VersionKey key;   // The name is not empty, and the upload id not all zeros.
  upload::Ordinal ordinal;  // Assigned.
  std::uint8_t priority = 0;
  // For people and for the space check. The Seal may differ from both.
  std::uint64_t expected_size = 0;
  std::optional<Sha256Digest> expected_sha256;
  std::int64_t modification_time_ns = 0;  // Since 1970.
  // The highest offset that the truck was told. It only counts bytes that have been lost.
  std::uint64_t known_committed_offset = 0;
  // Asks for OpenedReply::superseding_epoch. With an expected_size of 0, that reply also follows
  // the commit of the attempt.
  bool checks_order = false;
  std::int64_t recording_start_ns = 0;  // 0 if unknown.
  upload::Labels labels;
  IdOrigin id_origin = IdOrigin::kOwn;
  upload::StagingSupport staging = upload::StagingSupport::kUnknown;
};

// A writer's appends are one content. They may precede OpenedReply if they start at offset 0. If
// they continue at OpenedReply::resume_offset, the truck must have the prefix that it describes.
// Bytes already held are skipped, and a replica with another prefix refuses the others. An append
// that would leave a gap is discarded. ReleasedReply covers every append, stored or discarded.
struct AppendRequest {
  std::uint64_t offset = 0;
  SharedBytes data;
  bool should_flush = false;  // These bytes, and the earlier ones, wait for no further batch.
};

// Follows the last append, and may precede OpenedReply.
struct SealRequest {
  upload::Seal seal;
  std::int64_t modification_time_ns = 0;  // If later than in OpenRequest.
};

// The session no longer uses this writer. Appended data, and a Seal, are still committed.
struct CloseRequest {};

struct IngestRequest {
  WriterId writer_id = 0;
  std::variant<ReserveRequest, OpenRequest, AppendRequest, SealRequest, CloseRequest> body;
};

struct ReservedReply {
  upload::Ordinal ordinal;        // (epoch, 0, 0) for an epoch.
  bool is_first = false;          // The name had no attempt or reservation, except migrated ones.
  std::uint64_t stored_size = 0;  // A guess at OpenedReply::resume_offset.
};

struct OpenedReply {
  // May be lower than one reported earlier, while replicas are catching up.
  std::uint64_t committed_offset = 0;
  // Where to append: committed_offset, unless replicas must receive committed bytes again, or
  // staged ones follow.
  std::uint64_t resume_offset = 0;
  // At resume_offset. Empty only if that is the size in `seal`.
  std::optional<Sha256State> resume_state;
  // Of an earlier attempt. The version takes no other Seal, and no byte beyond this one.
  std::optional<upload::Seal> seal;
  std::uint64_t generation = 1;  // One more than the number of times that it was removed.
  // The highest epoch of the name's attempts, if that is above this attempt's; otherwise 0.
  std::uint64_t superseding_epoch = 0;
  // Bytes beyond resume_offset are only unavailable for now, so a later open may resume after them.
  bool may_restore_prefix = false;
};

// Sent after each commit that raises the offset, whichever writer supplied the bytes. The last one
// may be omitted before CompletedReply. If it passes this writer's bytes before the end of the
// version, a FailedReply with `should_reopen` follows.
struct CommittedReply {
  std::uint64_t committed_offset = 0;
};

// The replicas are reading the stored bytes back, and have advanced. May precede OpenedReply.
struct CheckedReply {
  std::uint64_t checked_size = 0;
};

// The entry server has these bytes, and commits them with its next chunk. They are not saved. It is
// repeated while the commit waits for the archive.
struct StagedReply {
  std::uint64_t staged_offset = 0;
};

// The stored bytes match `seal`, and the attempt's completion is committed. Follows SealRequest and
// OpenedReply, also for an empty or already complete version. Ends the writer.
struct CompletedReply {
  upload::Seal seal;
};

// Ends the writer, and may replace OpenedReply. By error.cause, the truck continues with:
//
//   kRemoved           a new attempt: a higher ordinal, from offset 0; `should_reopen` marks a
//                      fence, which leaves the bytes
//   kContentMismatch   a new upload id, since the stored bytes or their Seal are not the file's
//   a temporary one    the same attempt; at once if `should_reopen`, preferably on another server
//   any other          nothing: kInvalidArgument, kLimitExceeded
struct FailedReply {
  Error error;
  bool should_reopen = false;
};

// Flow control: `byte_count` more appended bytes have left memory. Also sent after a writer ends.
struct ReleasedReply {
  std::uint64_t byte_count = 0;
  Duration peer_delay{};  // Until the fastest other replica acknowledges a frame.
};

struct IngestReply {
  WriterId writer_id = 0;
  std::variant<ReservedReply, OpenedReply, CommittedReply, CompletedReply, FailedReply,
               ReleasedReply, CheckedReply, StagedReply>
      body;
};

// Requests and replies keep their order. Neither function calls the other side re-entrantly.
using IngestRequestSink = std::function<void(IngestRequest)>;
using IngestReplySink = std::function<void(IngestReply)>;

// Which servers a truck should use as its entry server.
struct Route {
  std::uint64_t map_version = 0;
  std::vector<SocketAddress> addresses;  // The best first. Empty on a single server.
  // This server is degraded, so the truck must move to addresses[0] now, even if it is idle.
  bool should_redirect = false;
  std::vector<std::vector<SocketAddress>> aliases;  // For each address, others of the same server.
  bool should_stay = false;  // The truck's other servers are as overloaded as this one.
};

enum class SessionActivity : std::uint8_t {
  kIdle,
  kBusy,        // Ask once a second, since these calls measure the load.
  kBacklogged,  // As kBusy, and it waits for admission or has enough bytes left to justify a move.
  kWaiting,     // As kBacklogged, without a recent commit: a move would restart its wait.
  kDelayed,     // Asks only for Route::should_stay, at any rate.
};

// Thread-safe. It limits the rate of redirections, so deliver each one.
using RouteFinder = std::function<Route(const std::string& truck, SessionActivity activity)>;

}  // namespace haul::ingest
