// What a server stores about one version.
#pragma once

#include "server/storage/copy.h"
#include "server/storage/upload_state.h"

namespace haul::storage {

struct UploadRecord {
  upload::VersionKey key;
  UploadState state;  // The part that replicas exchange.
  Copy copy;
  std::int64_t update_unix_seconds = 0;  // When the copy last grew. Never used for ordering.
  // The store's uptime at which the state's AgeMarker had age 0. Negative for an earlier time.
  std::int64_t age_anchor_ns = 0;
  Provenance provenance = Provenance::kConfirmed;  // Of `copy`.

  // The attempt that owns the stored bytes. Without any, it is the latest one.
  [[nodiscard]] Attempt find_copy_owner() const {
    const std::uint64_t size = copy.get_stored_size();
    return size > 0 ? state.find_owner(size) : state.latest_attempt;
  }

  bool operator==(const UploadRecord&) const = default;
};

}  // namespace haul::storage
