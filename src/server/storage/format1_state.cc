#include "server/storage/format1_state.h"

namespace haul::storage::format1 {
namespace {

// Format 1 never deleted an object, so its tombstones keep them.
storage::UploadState migrate_tombstone(std::uint64_t ended_generation) {
  if (ended_generation == 0) return {};
  const storage::UploadState ended{.latest_attempt = {.migrated_generation = ended_generation},
                                   .removal_count = ended_generation - 1};
  return ended.make_tombstone(/*keeps_objects=*/true);
}

storage::ExportRecord migrate_export_record(const UploadIdentity& identity,
                                            std::uint64_t generation, const ExportRecord& object) {
  const bool is_partial = object.key.starts_with(".partial/");
  return {.key = object.key,
          .attempt = {.migrated_generation = generation},
          .size = object.size,
          .is_partial = is_partial,
          .sha256 = is_partial ? std::nullopt : std::optional(identity.sha256)};
}

}  // namespace

upload::VersionKey migrate_key(const UploadIdentity& identity) {
  return {identity.truck, identity.name,
          upload::derive_upload_id({identity.size, identity.sha256})};
}

storage::UploadState migrate_state(const UploadIdentity& identity, const UploadState& state) {
  storage::UploadState migrated{.expected_size = identity.size, .expected_sha256 = identity.sha256};
  if (state.generation <= state.ended_generation) {
    migrated.latest_attempt.migrated_generation = state.ended_generation;
    return merge_states(migrated, migrate_tombstone(state.ended_generation));
  }
  migrated.latest_attempt = {{state.completion_sequence}, state.generation};
  migrated.add_synced_size(state.known_size);
  if (state.completion_sequence > 0) {
    migrated.seal = {identity.size, identity.sha256};
    migrated.completions = {{.attempt = migrated.latest_attempt,
                             .is_notified = state.notified_sequence >= state.completion_sequence}};
  }
  if (state.export_record) {
    migrated.exports = {migrate_export_record(identity, state.generation, *state.export_record)};
    migrated.add_synced_size(state.export_record->size);
  }
  // A generation superseded the earlier ones even on a replica that had missed their tombstone.
  return merge_states(migrated, migrate_tombstone(state.generation - 1));
}

}  // namespace haul::storage::format1
