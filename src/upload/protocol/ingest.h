// The messages between upload sessions and whatever commits their data: the local store on a single
// server, or the replication layer in a cluster. They are values, so they can cross threads.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <variant>

#include "base/bytes.h"
#include "base/codec.h"
#include "base/error.h"
#include "base/sha256.h"

namespace haul::storage {

// One immutable byte stream. `truck` comes from the certificate; `name` is data, never a path.
struct UploadIdentity {
  std::string truck;
  std::string name;
  std::uint64_t size = 0;
  Sha256Digest sha256{};

  HAUL_FIELDS(truck, name, size, sha256)
  auto operator<=>(const UploadIdentity&) const = default;
};

// One opening of an upload by one session; unique in a server process. Its top 8 bits are the shard
// that receives the replies.
using WriterId = std::uint64_t;
inline constexpr int kWriterShardShift = 56;

// To be returned if the truck opens the upload again, which proves that it was still waiting when
// the server read these numbers. See journal/abandoned-opens.md.
struct Confirmation {
  UploadIdentity identity;
  std::uint64_t completion_sequence = 0;  // For a repeated completion.
  std::uint64_t ended_generation = 0;     // A later removal needs a new confirmation.
};

struct OpenRequest {
  UploadIdentity identity;
  // The last commit that the truck saw for this upload; 0 and 0 if none.
  std::uint64_t known_generation = 0;
  std::uint64_t known_committed_offset = 0;
  // The truck may have left this request behind, so a cluster answers with a Confirmation before it
  // repeats a completion or restarts an ended upload.
  bool may_be_abandoned = false;
  std::optional<Confirmation> confirmation;
};

// May follow OpenRequest before its reply. Bytes already held are skipped. An append that would
// leave a gap is discarded. ReleasedReply covers every append, stored or discarded.
struct AppendRequest {
  std::uint64_t offset = 0;
  SharedBytes data;
};

// The session no longer uses this writer. Appended data is still committed.
struct CloseRequest {};

struct IngestRequest {
  WriterId writer_id = 0;
  std::variant<OpenRequest, AppendRequest, CloseRequest> body;
};

struct OpenedReply {
  std::uint64_t generation = 0;
  std::uint64_t committed_offset = 0;
  std::uint64_t resume_offset = 0;  // Where to append; received but unsynced bytes count.
};

// Sent after each sync that raises the offset, whichever writer supplied the bytes.
struct CommittedReply {
  std::uint64_t generation = 0;
  std::uint64_t committed_offset = 0;
};

// The stored bytes match the SHA-256 and the completion is durable. Follows OpenedReply, also for
// an empty or already complete upload. Ends the writer.
struct CompletedReply {
  std::uint64_t generation = 0;
};

// Ends the writer, and may replace OpenedReply.
struct FailedReply {
  Error error;
  // True: open again at once (the generation ended, or the replicas changed). False: report
  // `error`.
  bool should_reopen = false;
  std::optional<Confirmation> confirmation;
};

// Flow control: `byte_count` more appended bytes have left memory. Also sent after a writer ends.
struct ReleasedReply {
  std::uint64_t byte_count = 0;
};

struct IngestReply {
  WriterId writer_id = 0;
  std::variant<OpenedReply, CommittedReply, CompletedReply, FailedReply, ReleasedReply> body;
};

// Requests and replies keep their order. Neither function calls the other side re-entrantly.
using IngestRequestSink = std::function<void(IngestRequest)>;
using IngestReplySink = std::function<void(IngestReply)>;

}  // namespace haul::storage
