// Whether a pool's uploads are worth a TLS handshake on each link that cannot join.
#pragma once

#include "upload/client/upload_queue.h"

namespace haul::upload {

// A few small files arrive before a further connection could carry a byte, and an upload that
// must wait for its time slice needs none yet. See journal/needless-handshakes.md.
class LinkDemand {
 public:
  struct PoolState {
    bool is_welcomed = false;
    bool has_opened_upload = false;  // At the current server.
    bool is_waiting = false;         // See AdmissionState.
    bool is_link_limited = false;    // Bytes wait for a connection that the server does not block.
  };

  // Once true, the result stays so until the pool waits or no upload is pending.
  bool update_demand(TimePoint now, const UploadQueue& queue, const PoolState& pool);

 private:
  [[nodiscard]] bool has_large_or_urgent_uploads(const UploadQueue& queue,
                                                 const PoolState& pool) const;

  TimePoint limit_start_time_ = kNever;
  TimePoint busy_start_time_ = kNever;
  bool has_waited_ = false;  // Since the queue was empty.
  bool needs_every_link_ = false;
};

}  // namespace haul::upload
