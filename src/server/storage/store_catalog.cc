#include "server/storage/store_catalog.h"

namespace haul::storage {
namespace {

std::vector<CatalogEntry> list_live_entries(const ScanPage& page) {
  std::vector<CatalogEntry> entries;
  for (const UploadRecord& record : page.records) {
    if (record.state.is_live()) entries.push_back(make_catalog_entry(record));
  }
  return entries;
}

}  // namespace

void StoreCatalog::scan_catalog(ScanQuery query, Callback<ScanPage> callback) {
  scan_records(std::move(query),
               [cause = unavailability_, callback = std::move(callback)](Expected<ScanPage> page) {
                 callback(cause ? make_unexpected(*cause) : std::move(page));
               });
}

void StoreCatalog::find_version(VersionQuery query, Callback<CatalogEntry> callback) {
  find_version_from(std::move(query), std::nullopt, {}, std::move(callback));
}

void StoreCatalog::find_version_from(VersionQuery query, std::optional<UploadIdentity> after,
                                     std::vector<CatalogEntry> candidates,
                                     Callback<CatalogEntry> callback) {
  ScanQuery scan{.truck = query.truck, .name = query.name, .after = std::move(after)};
  scan_catalog(std::move(scan),
               [this, query = std::move(query), candidates = std::move(candidates),
                callback = std::move(callback)](const Expected<ScanPage>& page) mutable {
                 if (!page) return callback(make_unexpected(page.error()));
                 const auto best = select_version({.sha256 = query.sha256, .allow_partial = true},
                                                  list_live_entries(*page));
                 if (best) candidates.push_back(*best);
                 if (!page->next) return callback(select_version(query, candidates));
                 find_version_from(query, page->next, std::move(candidates), callback);
               });
}

void StoreCatalog::read_data(CatalogEntry entry, std::uint64_t offset,
                             Callback<SharedBytes> callback) {
  read_record_data(entry.identity, entry.generation, offset,
                   [max_size = entry.committed_offset - offset,
                    callback = std::move(callback)](Expected<SharedBytes> bytes) {
                     if (bytes && bytes->size() > max_size) bytes = bytes->slice(0, max_size);
                     callback(std::move(bytes));
                   });
}

void StoreCatalog::list_uploads(ListQuery query, Callback<ListPage> callback) {
  scan_catalog({.truck = query.truck, .after = query.after, .limit = query.limit},
               [callback = std::move(callback)](const Expected<ScanPage>& page) {
                 callback(page.map([](const ScanPage& found) {
                   return ListPage{list_live_entries(found), found.next};
                 }));
               });
}

void StoreCatalog::remove_upload(std::string truck, std::string name, Sha256Digest sha256,
                                 Callback<> callback) {
  remove_matches({std::move(truck), std::move(name), sha256, true}, std::nullopt,
                 std::move(callback));
}

// Uploads that claim one hash with different sizes are removed one after another.
void StoreCatalog::remove_matches(const VersionQuery& query,
                                  const std::optional<UploadIdentity>& removed,
                                  Callback<> callback) {
  find_version(query, [this, query, removed,
                       callback = std::move(callback)](const Expected<CatalogEntry>& entry) {
    if (!entry && !(removed && entry.error().cause == ErrorCause::kNotFound)) {
      return callback(make_unexpected(entry.error()));
    }
    if (!entry || entry->identity == removed) return callback({});
    merge_state(entry->identity, {.ended_generation = entry->generation},
                [this, query, callback](const Expected<UploadRecord>& record) {
                  if (!record) return callback(make_unexpected(record.error()));
                  remove_matches(query, record->identity, callback);
                });
  });
}

}  // namespace haul::storage
