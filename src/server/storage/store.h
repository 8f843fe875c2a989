// The durable store of one server: synced prefixes of uploads, and their records.
#pragma once

#include <memory>

#include "base/disk.h"
#include "base/random.h"
#include "base/task.h"
#include "server/storage/catalog.h"
#include "server/storage/store_config.h"
#include "upload/protocol/ingest.h"

namespace haul::storage {

// A subset of the records that is indexed by itself, so a scan costs only what it holds.
enum class RecordSet : std::uint8_t {
  kAll,          // Tombstones included.
  kUnprocessed,  // Verified and complete, or ended, until mark_processed().
  kPartial,      // Incomplete with stored bytes, until mark_processed().
  kDamaged,
};

struct ScanQuery {
  RecordSet set = RecordSet::kAll;
  std::optional<std::string> truck;
  std::optional<std::string> name;  // Only with `truck`.
  std::optional<UploadIdentity> after;
  // Only records written after get_change_sequence() had this value. Costs what changed.
  std::uint64_t changed_after = 0;
  std::uint32_t limit = kMaxPageSize;
};

// In UploadIdentity order. A page may be short or empty although more follow.
struct ScanPage {
  std::vector<UploadRecord> records;
  std::optional<UploadIdentity> next;  // The next query's `after`; empty on the last page.
};

// Sans-I/O and single-threaded. Replies and callbacks run inside process(), and may call the store.
// Whatever they report is durable. Changes of one upload apply in call order.
class Store : public Task, public Catalog {
 public:
  // Reads up to `length` bytes at `offset` of an exported copy.
  using ExportReader = std::function<void(const ExportRecord& record, std::uint64_t offset,
                                          std::size_t length, Callback<SharedBytes>)>;
  // Reads at least one byte at `offset` of a generation from another server.
  using ReplicaReader = std::function<void(const UploadIdentity& identity, std::uint64_t generation,
                                           std::uint64_t offset, Callback<SharedBytes>)>;

  // Blocks while it recovers the directory, or formats an empty one. `unix_seconds` is the wall
  // clock at `now`. Every index block is stored twice; kPermanent means that both copies of one
  // are damaged, or that the format is newer. `disk` must outlive the store.
  static Expected<std::unique_ptr<Store>> open(const StoreConfig& config, Disk& disk,
                                               RandomSource& random, TimePoint now,
                                               std::int64_t unix_seconds);
  virtual void reload_config(const StoreConfig& config) = 0;

  // A single server: the store selects generations and completion sequence numbers.
  virtual void set_reply_sink(IngestReplySink sink) = 0;
  virtual void handle_request(IngestRequest request) = 0;

  // A replica: opens a writer on `generation`, which durably supersedes any older one. Continue
  // with handle_request(AppendRequest or CloseRequest); `writer_id` shares that number space,
  // and an append after the writer has ended is released through the sink of set_reply_sink().
  // Replies go to `sink` and describe this disk only: CompletedReply means is_verified (or fully
  // exported), and takes no completion sequence number. FailedReply has should_reopen if
  // `generation` has ended or is superseded, or if this disk's copy was dropped. A hash mismatch
  // drops the copy, sets has_hash_mismatch and leaves the generation to the caller. A damaged copy
  // is dropped on opening.
  virtual void open_replica_writer(WriterId writer_id, UploadIdentity identity,
                                   std::uint64_t generation, IngestReplySink sink) = 0;

  // An unknown upload has generation 0.
  virtual void find_record(UploadIdentity identity, Callback<UploadRecord> callback) = 0;
  // Empty unless the record is in kUnprocessed or kPartial.
  virtual void find_unprocessed_record(UploadIdentity identity,
                                       Callback<std::optional<UploadRecord>> callback) = 0;
  virtual void scan_records(ScanQuery query, Callback<ScanPage> callback) = 0;
  // Returns between 1 and kMaxReadSize checksummed bytes at `offset` of the live generation, from
  // this disk or else the export target. kNotFound if neither has them. A checksum failure is
  // kPermanent and sets is_damaged.
  virtual void read_record_data(UploadIdentity identity, std::uint64_t generation,
                                std::uint64_t offset, Callback<SharedBytes> callback) = 0;

  // Applies merge_states() and returns the result, after committing the bytes already appended.
  // Data of a superseded or ended generation is freed and its writers fail. Writes nothing if
  // nothing changes.
  virtual void merge_state(UploadIdentity identity, UploadState state,
                           Callback<UploadRecord> callback) = 0;
  // Frees this disk's copy if `generation` is still the live one, and keeps the state: for eviction
  // and for a damaged copy. With `only_if_exported`, does nothing unless the export record covers
  // every stored byte and no writer is open.
  virtual void drop_data(UploadIdentity identity, std::uint64_t generation, bool only_if_exported,
                         Callback<UploadRecord> callback) = 0;
  // Forgets the upload, tombstone included: for a server that is no longer one of its replicas.
  virtual void erase_record(UploadIdentity identity, Callback<> callback) = 0;
  // Takes `record` out of kUnprocessed and kPartial, unless it has since grown or completed again.
  virtual void mark_processed(UploadRecord record, Callback<> callback) = 0;
  // Puts the upload's record back.
  virtual void mark_unprocessed(UploadIdentity identity, Callback<> callback) = 0;

  // Small durable values. Puts become durable in call order with every other change; get_metadata()
  // returns the last durable one. An empty value removes the key.
  [[nodiscard]] virtual Buffer get_metadata(const std::string& key) const = 0;
  virtual void put_metadata(std::string key, Buffer value, Callback<> callback) = 0;

  // Random at formatting, so it changes when the disk is wiped, but not when a copy is restored.
  [[nodiscard]] virtual std::uint64_t get_store_id() const = 0;
  // Rises with every durable change, also across restarts of the same disk.
  [[nodiscard]] virtual std::uint64_t get_change_sequence() const = 0;
  // At least every completion_sequence that this disk has stored.
  [[nodiscard]] virtual std::uint64_t get_highest_completion_sequence() const = 0;
  [[nodiscard]] virtual std::int64_t get_unix_seconds() const = 0;

  // `observer` is called after each durable change of a record, damage found by the scrub included.
  virtual void add_observer(std::function<void(const UploadRecord&)> observer) = 0;
  virtual void set_export_reader(ExportReader reader) = 0;
  // From now on, bytes that this disk fails to read twice are fetched with `reader` and stored
  // anew.
  virtual void set_replica_reader(ReplicaReader reader, std::uint64_t bytes_per_second) = 0;
  // While `cause` is set, a single server, or the whole cluster, refuses uploads and Catalog calls:
  // the index is incomplete, so "not found" and the order of versions could be wrong.
  virtual void set_unavailable(std::optional<Error> cause) = 0;
  [[nodiscard]] virtual const std::optional<Error>& get_unavailability() const = 0;
  // False while received bytes or changes are not yet durable; for a graceful stop.
  [[nodiscard]] virtual bool is_idle() const = 0;
};

}  // namespace haul::storage
