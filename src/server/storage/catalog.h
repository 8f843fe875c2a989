// Operator queries on saved uploads: answered by the store on a single server, and by the
// replication layer in a cluster.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "server/storage/callback.h"
#include "server/storage/record.h"
#include "server/storage/statistics.h"

namespace haul::storage {

// The live generation of one upload.
struct CatalogEntry {
  UploadIdentity identity;
  std::uint64_t generation = 0;
  std::uint64_t committed_offset = 0;
  std::uint64_t completion_sequence = 0;  // 0 while incomplete.
  std::string export_key;                 // Empty until exported.

  [[nodiscard]] bool is_complete() const { return completion_sequence > 0; }

  HAUL_FIELDS(identity, generation, committed_offset, completion_sequence, export_key)
  bool operator==(const CatalogEntry&) const = default;
};

struct VersionQuery {
  std::string truck;
  std::string name;
  std::optional<Sha256Digest> sha256;
  bool allow_partial = false;

  HAUL_FIELDS(truck, name, sha256, allow_partial)
};

struct ListQuery {
  std::optional<std::string> truck;
  std::optional<UploadIdentity> after;  // ListPage::next of the previous page.
  std::uint32_t limit = kMaxPageSize;

  HAUL_FIELDS(truck, after, limit)
};

// In UploadIdentity order. A page may be short or empty although more follow.
struct ListPage {
  std::vector<CatalogEntry> entries;
  std::optional<UploadIdentity> next;  // Empty on the last page.

  HAUL_FIELDS(entries, next)
};

// Errors: kNotFound if certainly absent, kTemporary if unknown now, kPermanent for damaged data.
class Catalog {
 public:
  virtual ~Catalog() = default;

  // See select_version().
  virtual void find_version(VersionQuery query, Callback<CatalogEntry> callback) = 0;
  // Returns between 1 and kMaxReadSize bytes at `offset`, none beyond entry.committed_offset.
  // Precondition: offset < entry.committed_offset. Stream a file by calling again.
  virtual void read_data(CatalogEntry entry, std::uint64_t offset,
                         Callback<SharedBytes> callback) = 0;
  virtual void list_uploads(ListQuery query, Callback<ListPage> callback) = 0;
  // Ends the live generation of every matching upload, complete or not.
  virtual void remove_upload(std::string truck, std::string name, Sha256Digest sha256,
                             Callback<> callback) = 0;
  [[nodiscard]] virtual StorageStatistics get_statistics() const = 0;
};

// Precondition: record.state.is_live().
CatalogEntry make_catalog_entry(const UploadRecord& record);

// Selects, among the versions of one name that match query.sha256, the one completed last. If none
// is complete and query.allow_partial is set, selects the longest committed prefix.
Expected<CatalogEntry> select_version(const VersionQuery& query,
                                      const std::vector<CatalogEntry>& versions);

}  // namespace haul::storage
