// Whether a pool's uploads are worth a TLS handshake on each link that cannot join.
#pragma once

#include "upload/client/upload_queue.h"

namespace haul::upload {

// A few small files arrive before a further connection could carry a byte.
// See journal/needless-handshakes.md.
class LinkDemand {
 public:
  // `is_link_limited` means that bytes wait for a connection
  // that the server does not block. Once true, the result stays so until no upload is pending.
  bool update_demand(TimePoint now, const UploadQueue& queue, bool is_link_limited);

 private:
  TimePoint limit_start_time_ = kNever;
  bool needs_every_link_ = false;
};

}  // namespace haul::upload
