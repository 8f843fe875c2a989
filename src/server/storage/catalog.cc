#include "server/storage/catalog.h"

#include <tuple>

namespace haul::storage {

CatalogEntry make_catalog_entry(const UploadRecord& record) {
  const UploadState& state = record.state;
  return {.identity = record.identity,
          .generation = state.generation,
          .committed_offset =
              state.is_complete() ? record.identity.size : record.get_committed_offset(),
          .completion_sequence = state.completion_sequence,
          .export_key = state.export_record ? state.export_record->key : ""};
}

Expected<CatalogEntry> select_version(const VersionQuery& query,
                                      const std::vector<CatalogEntry>& versions) {
  const auto get_rank = [](const CatalogEntry& entry) {
    return std::tie(entry.completion_sequence, entry.committed_offset, entry.identity);
  };
  const CatalogEntry* best = nullptr;
  for (const CatalogEntry& entry : versions) {
    if (query.sha256 && entry.identity.sha256 != *query.sha256) continue;
    if (best == nullptr || get_rank(entry) > get_rank(*best)) best = &entry;
  }
  const std::string description = describe_upload(query.truck, query.name) +
                                  (query.sha256 ? " with SHA-256 " + to_hex(*query.sha256) : "");
  if (best == nullptr) return make_error(ErrorCause::kNotFound, "{} does not exist", description);
  if (!best->is_complete() && !query.allow_partial) {
    return make_error(ErrorCause::kNotFound, "{} is incomplete: {} of {} bytes are committed",
                      description, best->committed_offset, best->identity.size);
  }
  return *best;
}

}  // namespace haul::storage
