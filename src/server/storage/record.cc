#include "server/storage/record.h"

#include <algorithm>

#include "base/text.h"

namespace haul::storage {

UploadState merge_states(const UploadState& left, const UploadState& right) {
  UploadState merged;
  merged.ended_generation = std::max(left.ended_generation, right.ended_generation);
  merged.generation = std::max({left.generation, right.generation, merged.ended_generation});
  for (const UploadState* state : {&left, &right}) {
    if (!merged.is_live() || state->generation != merged.generation) continue;
    merged.known_size = std::max(merged.known_size, state->known_size);
    merged.completion_sequence = std::max(merged.completion_sequence, state->completion_sequence);
    merged.notified_sequence = std::max(merged.notified_sequence, state->notified_sequence);
    merged.export_record = std::max(merged.export_record, state->export_record);
  }
  return merged;
}

std::uint64_t UploadRecord::get_committed_offset() const {
  return std::max(stored_size, state.export_record ? state.export_record->size : 0);
}

std::string describe_upload(const std::string& truck, const std::string& name) {
  return fmt::format("upload '{}' of truck '{}'", escape_unprintable(name),
                     escape_unprintable(truck));
}

}  // namespace haul::storage
