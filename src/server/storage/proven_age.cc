#include "server/storage/proven_age.h"

#include <algorithm>

namespace haul::storage {

AgeMarker get_age_marker(const UploadState& state) {
  using Kind = AgeMarker::Kind;
  if (state.catalog_root) return {Kind::kRoot, {}, state.catalog_root->number};
  if (state.is_complete()) return {Kind::kCompletion, state.completions.back().attempt};
  if (state.is_live()) return {Kind::kPrefix, state.removed_attempt, state.get_known_size()};
  return {state.is_removed() ? Kind::kRemoval : Kind::kAbsent, state.removed_attempt};
}

bool is_new_save(const UploadState& old_state, const UploadState& new_state) {
  const AgeMarker old_marker = get_age_marker(old_state);
  return old_marker != get_age_marker(new_state) &&
         (new_state.is_live() || new_state.catalog_root ||
          old_marker.kind == AgeMarker::Kind::kAbsent);
}

bool should_adopt_age(Duration own_age, Duration received_age) {
  return std::min(received_age, kMaxProvenAge) > own_age + std::clamp<Duration>(own_age, 1s, 1min);
}

}  // namespace haul::storage
