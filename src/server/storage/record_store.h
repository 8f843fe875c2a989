// The records on one server's disk. Whatever a callback or an observer reports is durable, and the
// changes of one version apply in call order, those through CopyStore included.
#pragma once

#include <vector>

#include "server/storage/callback.h"
#include "server/storage/proven_age.h"

namespace haul::storage {

// A subset of the records that is indexed by itself, so a scan costs only what it holds.
enum class RecordSet : std::uint8_t {
  kAll,
  // These two hold the records whose state or copy has changed since mark_processed().
  kUnprocessed,  // Sealed, or with a tombstone or a pending intent.
  kPartial,      // The others, if they have stored bytes.
  kDamaged,
};

struct ScanQuery {
  RecordSet set = RecordSet::kAll;
  std::optional<std::string> truck;
  std::optional<std::string> name;  // Only with `truck`.
  std::string name_prefix;          // Only with `truck`, and without `name`.
  std::optional<upload::VersionKey> after;
  // Only records written after get_change_sequence() had this value. Costs what changed.
  std::uint64_t changed_after = 0;
  std::uint32_t limit = kMaxPageSize;
};

// In VersionKey order. A page may be short or empty although more follow.
struct ScanPage {
  std::vector<UploadRecord> records;
  std::optional<upload::VersionKey> next;  // The next query's `after`; empty on the last page.
};

class RecordStore {
 public:
  virtual ~RecordStore() = default;

  // An unknown version has an empty state and no copy.
  virtual void find_record(upload::VersionKey key, Callback<UploadRecord> callback) = 0;
  // Empty unless the record is in kUnprocessed or kPartial.
  virtual void find_unprocessed_record(upload::VersionKey key,
                                       Callback<std::optional<UploadRecord>> callback) = 0;
  virtual void scan_records(ScanQuery query, Callback<ScanPage> callback) = 0;

  // Commits the bytes already appended and, with the same sync, applies merge_states(). A Seal is
  // compared with the copy. If a tombstone covers the copy's owner, it is freed and its writers
  // fail with ErrorCause::kRemoved. Writes nothing if nothing changes.
  virtual void merge_state(upload::VersionKey key, UploadState state,
                           Callback<UploadRecord> callback) = 0;
  // As merge_state(), for a state without which this replica cannot become current. On a full disk
  // it may use more of the reserve.
  virtual void merge_missed_state(upload::VersionKey key, UploadState state,
                                  Callback<UploadRecord> callback) = 0;
  // Adopts the age that another server has measured, if the record has `marker` and
  // should_adopt_age(). It shares the sync of a merge that directly precedes it.
  virtual void merge_age(upload::VersionKey key, AgeMarker marker, Duration age,
                         Callback<UploadRecord> callback) = 0;
  // Forgets the version, tombstone included: for a server that is no longer one of its replicas.
  virtual void erase_record(upload::VersionKey key, Callback<> callback) = 0;
  // Forgets a record that the catalog segments of this disk's root include. Does nothing if it
  // differs from `record`, has bytes or a writer, or is in kUnprocessed. A compaction follows a
  // tombstone.
  virtual void drop_record(UploadRecord record, Callback<> callback) = 0;
  // Soon rewrites the index files, so that none has a key or a value of a forgotten record.
  virtual void request_compaction() = 0;

  // The highest one that this disk has stored, or is about to. Read it after the truck's records.
  [[nodiscard]] virtual std::optional<AgedRoot> find_catalog_root(
      const std::string& truck) const = 0;
  // That of the first truck which is not below `first_truck`.
  [[nodiscard]] virtual std::optional<AgedRoot> find_next_catalog_root(
      const std::string& first_truck) const = 0;

  // Takes the record out of kUnprocessed and kPartial, if it still equals `record`.
  virtual void mark_processed(UploadRecord record, Callback<> callback) = 0;
  virtual void mark_unprocessed(upload::VersionKey key, Callback<> callback) = 0;

  // `observer` is called after each durable change of a record, in order, and before the callback
  // of the call that made the change. Changes that become durable together count as one.
  virtual void add_observer(std::function<void(const UploadRecord&)> observer) = 0;
  // Rises with every durable change, also across restarts of the same disk.
  [[nodiscard]] virtual std::uint64_t get_change_sequence() const = 0;
  // How long this store has been open at least, over all its starts. See compute_age().
  [[nodiscard]] virtual Duration get_uptime() const = 0;
  // Of all ordinals that this disk has stored for `truck`, or is about to, erased ones included.
  [[nodiscard]] virtual std::uint64_t get_highest_epoch(const std::string& truck) const = 0;
};

}  // namespace haul::storage
