// Shares a pool's open credit between growing uploads, which may never release a handle, and files.
#pragma once

#include "upload/client/opening.h"

namespace haul::upload {

class GrowingUploadScheduler {
 public:
  // Sets `is_deferred` of each growing upload of `queue`: those beyond their share of `open_credit`
  // wait in round-robin order. The caller must close the handles of the deferred ones.
  void defer_uploads(TimePoint now, UploadQueue& queue, const std::map<Handle, Opening>& openings,
                     std::size_t open_credit);

 private:
  std::uint64_t admission_count_ = 0;
};

}  // namespace haul::upload
