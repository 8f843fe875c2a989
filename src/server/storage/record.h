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
  Attempt staging_attempt;  // Owns `copy`, if that has had staged bytes. See CopyWriter.

  // The attempt that owns the stored bytes. Without any, it is the latest one.
  [[nodiscard]] Attempt find_copy_owner() const {
    const std::uint64_t size = copy.get_stored_size();
    return size > 0 ? std::max(state.find_owner(size), staging_attempt) : state.latest_attempt;
  }
  // The copy ends with bytes that `state` does not show. They count toward no commit.
  [[nodiscard]] bool has_staged_bytes() const {
    return staging_attempt.is_set() && state.find_owner(copy.get_stored_size()) < staging_attempt;
  }
  // The state whose merge makes the staged bytes ordinary ones, which the replicas then copy.
  [[nodiscard]] UploadState make_promotion() const {
    UploadState promotion;
    promotion.add_synced_size(copy.get_stored_size(), staging_attempt);
    promotion.last_append = {staging_attempt, copy.get_stored_size(), update_unix_seconds};
    return promotion;
  }

  bool operator==(const UploadRecord&) const = default;
};

}  // namespace haul::storage
