// Operator queries on saved uploads, which the coordinator answers from current replicas.
#pragma once

#include <map>

#include "server/catalog/age_limit.h"
#include "server/catalog/list_filter.h"
#include "server/catalog/lock_report.h"
#include "server/storage/callback.h"
#include "server/storage/upload_state.h"

namespace haul::catalog {

using storage::Callback;

// A version that is complete or has committed bytes.
struct CatalogEntry {
  upload::VersionKey key;
  // From the Seal. Without one, as the truck declared them; `size` is at least committed_offset.
  std::uint64_t size = 0;
  std::optional<Sha256Digest> sha256;
  std::uint64_t committed_offset = 0;
  std::uint64_t generation = 0;
  std::uint64_t completion_sequence = 0;  // The latest completion's ordinal; 0 while incomplete.
  std::string export_key;                 // Empty until exported.
  std::int64_t modification_time_ns = 0;  // Since 1970; 0 if unknown, as is the next.
  std::int64_t completion_unix_seconds = 0;
  upload::Ordinal ordinal;  // Of the latest completion, or else of the latest attempt.
  // False only in a list, if one disk alone has the bytes and no other can take them now. They may
  // then never have been committed, so the offset and the completion must not be reported.
  bool is_replicated = true;
  // Set by a reader that compares all bytes with `sha256`. See Archive::read_object().
  bool is_seal_compared = false;
  bool is_removed = false;  // Only with ListQuery::includes_hidden.
  // From find_version(), for an incomplete version: the hash of what read_data() has returned from
  // offset 0. Its replicas can differ, and a read fails where it would change to another content.
  std::shared_ptr<Sha256State> read_state;
  // From find_version(). It names the objects, also once no replica has the record.
  std::shared_ptr<const storage::UploadState> found_state;
  // Of an incomplete version: when a server stored its last byte. 0 if unknown.
  std::int64_t append_unix_seconds = 0;
  // Only with ListQuery::changed_since or ListFilter::after_root_number: the first catalog root
  // with its completion, or 0.
  std::uint64_t root_number = 0;
  std::int64_t recording_start_ns = 0;     // As in UploadState.
  std::chrono::milliseconds proven_age{};  // Only with ListQuery::includes_hidden.
  bool is_being_removed = false;           // Its objects may already be deleted. See RemovalIntent.
  upload::Labels labels;
  bool is_start_estimated = false;  // As in UploadState, or the dates do not prove the start.
  // UploadState::get_highest_end_ns() if it exceeds a known modification_time_ns, and otherwise 0.
  // INT64_MAX if a date is that of an unset clock.
  std::int64_t highest_end_ns = 0;
  upload::Ordinal attempt_ordinal;  // Of the latest attempt, complete or not.

  [[nodiscard]] bool is_complete() const { return completion_sequence > 0; }
  [[nodiscard]] SaveTime get_save_time() const {
    return {proven_age, std::max(completion_unix_seconds, append_unix_seconds)};
  }
  // The modification time, or without one the time of the last byte. 0 if unknown, as is the next.
  [[nodiscard]] std::int64_t get_recording_end_ns() const;
  [[nodiscard]] std::int64_t estimate_recording_start_ns() const;
  [[nodiscard]] bool has_known_start() const {
    return !is_start_estimated && recording_start_ns != 0;
  }
  // The recording ends at a date of an unset clock, or starts after its save.
  [[nodiscard]] bool has_implausible_date() const;
  bool operator==(const CatalogEntry&) const = default;
};

// The versions of one name that match each field that is set.
struct VersionFilter {
  std::string truck;
  std::string name;
  std::optional<Sha256Digest> sha256;
  std::optional<upload::VersionId> upload_id;

  [[nodiscard]] bool matches(const CatalogEntry& entry) const;
  auto operator<=>(const VersionFilter&) const = default;
};

struct VersionQuery {
  VersionFilter filter;
  bool allow_partial = false;

  auto operator<=>(const VersionQuery&) const = default;
};

struct RemoveQuery {
  VersionFilter filter;
  bool keep_exported = false;
  // Also repeats the deletion for a version that is already removed, and returns its kept keys.
  bool includes_hidden = false;
  // Conditions. They still hold for everything that was committed when the tombstone is written.
  std::optional<std::uint64_t> completion_sequence;
  std::optional<std::int64_t> append_unix_seconds;  // CatalogEntry's is not later.
  std::optional<AgeLimit> age_limit;
  // A version with a later attempt stays, and the removal fails temporarily. A request that its
  // client has abandoned then covers no later upload.
  std::optional<std::uint64_t> max_attempt_sequence;
  bool is_dry_run = false;  // Only reads RemoveResult::max_attempt_sequence.
};

struct RemoveResult {
  std::vector<std::string> kept_keys;  // Objects that remain because a tombstone keeps them.
  std::optional<std::uint64_t> max_attempt_sequence;  // Of the matches; only in a dry run.
};

// How far a list has read one server's changes.
struct ChangePosition {
  std::uint64_t server_id = 0;
  std::uint64_t incarnation = 0;
  std::uint64_t change_sequence = 0;

  bool operator==(const ChangePosition&) const = default;
};

struct ListQuery {
  std::optional<std::string> truck;
  std::string name_prefix;
  std::optional<upload::VersionKey> after;  // ListPage::next of the previous page.
  std::uint32_t limit = storage::kMaxPageSize;
  // Lists all that may hold bytes: also versions without a commit, and removed ones whose objects
  // may remain. It reads and replicates no bytes, so an offset may never have been committed.
  // It asks every replica. See ListPage::missing_servers.
  bool includes_hidden = false;
  ListFilter filter;
  upload::Labels selector;
  // Lists only the records of the index that have changed on some server since its position, or on
  // a server without one. ListPage::root_numbers shows where others have left the index.
  std::optional<std::vector<ChangePosition>> changed_since;
  // With `truck`: ListFilter::after_root_number applies only if that root has this CatalogRoot::id.
  std::optional<std::uint64_t> after_root_id;

  bool operator==(const ListQuery&) const = default;
};

// In VersionKey order. A page may be short or empty although more follow.
struct ListPage {
  std::vector<CatalogEntry> entries;
  std::optional<upload::VersionKey> next;  // Empty on the last page.
  // Only with ListQuery::includes_hidden: the servers that may hold further versions.
  std::vector<std::string> missing_servers;
  std::int64_t unix_seconds = 0;  // Likewise: the cluster's time, read after the ages.
  // These three only with ListQuery::changed_since. A first page's position applies to the next
  // list, if every page has one of that server.
  std::vector<ChangePosition> positions;
  std::map<std::string, std::uint64_t> root_numbers;  // By truck.
  std::map<std::string, std::uint64_t> root_ids;
  bool is_root_replaced = false;  // ListQuery::after_root_id did not match, so nothing is skipped.
};

// Errors: kNotFound if certainly absent, kDamaged if no copy of committed bytes is intact, and a
// temporary cause if the answer is not known now.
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
  // Commits a tombstone for each matching version, complete or not, and then deletes its objects.
  // After a failure either step may have happened; repeat the call to finish it. A version that is
  // held, or has a locked object, stays, and the call fails with kPermissionDenied.
  virtual void remove_versions(RemoveQuery query, Callback<RemoveResult> callback) = 0;
  // The result of remove_versions() for each query. All have an upload id, and differ only in it,
  // the name and the two sequences.
  virtual void remove_batch(std::vector<RemoveQuery> queries,
                            Callback<std::vector<Expected<RemoveResult>>> callback) = 0;
  virtual void check_locks(upload::VersionKey key, Callback<LockReport> callback) = 0;
};

CatalogEntry make_catalog_entry(const upload::VersionKey& key, const storage::UploadState& state,
                                std::uint64_t committed_offset);

// Selects the matching version with the highest ordinal. An incomplete one needs
// query.allow_partial, and ranks below a complete one if the query names their hash.
Expected<CatalogEntry> select_version(const VersionQuery& query,
                                      const std::vector<CatalogEntry>& versions);

// For messages.
std::string describe_filter(const VersionFilter& filter);

}  // namespace haul::catalog
