// What passes between sessions and their pools. A truck's connections arrive on different threads,
// and its uploads are reassembled on one, so these are values. Both directions keep their order.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <memory>
#include <optional>
#include <variant>

#include "upload/protocol/protocol.h"

namespace haul::upload {

// Unique in a server process. Its top 8 bits are the shard of its SessionTable.
using SessionId = std::uint64_t;
inline constexpr int kSessionShardShift = 56;

struct SessionStart {
  std::string truck;
  PoolId pool_id = 0;
  std::uint64_t connection_id = 0;
  std::size_t other_session_count = 0;  // In the server's other PoolTables.
  bool accepts_admission = false;
};

// Some original bytes of a Data message.
struct Payload {
  Handle handle = 0;
  std::uint64_t offset = 0;
  SharedBytes data;
  std::uint32_t encoded_size = 0;  // 0 unless it arrived compressed.
};

struct SessionEnd {
  bool is_rewritten = false;  // A path altered its bytes, so the truck is connecting again.
};

struct SessionInput {
  SessionId session_id = 0;
  std::variant<SessionStart, Payload, ReserveOrdinal, Open, AssignOrdinal, Attach, SealUpload,
               Close, Heartbeat, AbandonConnection, SessionEnd>
      body;
};

// What has happened since the session's last output.
struct SessionOutput {
  SessionId session_id = 0;
  Buffer frames;                      // To be sent at once, before the next receipt.
  std::size_t commit_frame_size = 0;  // Of the Committed messages in `frames`.
  // For the next receipt.
  std::uint64_t processed_bytes = 0;
  absl::InlinedVector<Window, 1> windows;
  absl::InlinedVector<Handle, 2> ended_handles;
  std::uint32_t completion_count = 0;
  bool is_receipt_urgent = false;
  // Flow control: this many Payload bytes have left memory. Also sent after SessionEnd.
  std::uint64_t released_bytes = 0;
  // Ends the session; with ErrorCause::kCancelled, by a reset.
  std::optional<Error> error;

  // The present state.
  bool has_handles = false;
  bool has_backlog = false;                     // See SessionActivity::kBacklogged.
  bool is_striped = false;                      // The pool has other connections.
  TimePoint storage_wait_time = kNever;         // Since when the pool has waited for its storage.
  std::optional<std::uint32_t> pipeline_share;  // See PipelineLimit.
};

using SessionInputSink = std::function<void(SessionInput)>;
using SessionOutputSink = std::function<void(SessionOutput)>;

}  // namespace haul::upload
