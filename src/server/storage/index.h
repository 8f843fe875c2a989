// A durable ordered map for the store's metadata: a journal, a table in memory, and sorted tables
// that are merged in the background (a log-structured merge tree).
#pragma once

#include <absl/container/flat_hash_map.h>

#include "server/storage/callback.h"
#include "server/storage/disk_error_log.h"
#include "server/storage/index_recovery.h"
#include "server/storage/index_scrub.h"
#include "server/storage/job_queue.h"
#include "server/storage/journal_writer.h"
#include "server/storage/lookup_cache.h"
#include "server/storage/sequence_file.h"
#include "server/storage/store_config.h"

namespace haul::storage {

struct IndexPage {
  std::vector<IndexEntry> entries;      // Without erased keys.
  std::optional<std::string> last_key;  // Set if more may follow this key.
};

// Reads see only durable changes. Changes become durable in order, and those made between two calls
// of process() atomically. A change never fails: after a disk error it is written again, to a new
// file, and get_failure() is set meanwhile.
class Index {
 public:
  // Blocks while it starts a journal.
  Index(JobQueue& jobs, FileSystem& file_system, DiskErrorLog& errors, const StoreConfig& config,
        RecoveredIndex recovered);

  void put(std::string key, Buffer value);
  void erase(std::string key);
  // Counts as a change, for one that is put later but before the next process().
  void begin_record();
  // Calls `on_durable` once the changes so far are durable.
  void call_when_durable(std::function<void()> on_durable);

  void find(const std::string& key, Callback<std::optional<Buffer>> callback);
  // Examines at most `limit` keys.
  void scan(const KeyRange& range, std::size_t limit, Callback<IndexPage> callback);
  // Blocks, so it is for start-up.
  [[nodiscard]] Expected<std::vector<IndexEntry>> load_prefix(const std::string& prefix) const;

  // Replaces the journals by a table from memory, verifies the other files and rewrites those with
  // a damaged copy. `callback` receives the count of verified bytes.
  void scrub_files(std::function<void(std::uint64_t)> callback);
  // Replaces the journals by a table.
  void request_flush() { is_flush_requested_ = true; }
  // The same, and then merges the newest tables, as many as one merge may take.
  void request_compaction() {
    request_flush();
    compaction_sequence_ = durable_sequence_;
  }
  // Replaces `table`, unless a merge does, by one without the entries that `is_dropped` selects in
  // a job. Each of those must have a newer entry in another table.
  void request_rewrite(std::shared_ptr<const IndexTable> table, EntryPredicate is_dropped) {
    rewrite_ = {std::move(table), std::move(is_dropped)};
  }
  [[nodiscard]] bool is_rewrite_pending() const { return rewrite_.table != nullptr; }
  [[nodiscard]] const TableList& get_tables() const { return tables_; }

  void process(TimePoint now);
  [[nodiscard]] TimePoint get_next_deadline() const;

  [[nodiscard]] const std::optional<Error>& get_failure() const { return failure_; }
  // The disk has no space for a new reserve.
  [[nodiscard]] bool is_reserve_missing() const { return is_reserve_missing_; }
  // The fraction of the reserve that is unused after `byte_count` further bytes, if the current
  // journal was made from it.
  [[nodiscard]] std::optional<double> get_unused_reserve_fraction(std::uint64_t byte_count) const {
    if (!unused_reserve_fraction_) return std::nullopt;
    return *unused_reserve_fraction_ -
           static_cast<double>(byte_count) / static_cast<double>(journal_file_size_);
  }
  // Index files were deleted or truncated. From then on get_failure() is set, reads fail, and
  // nothing is written, so that no answer rests on an incomplete index.
  [[nodiscard]] bool has_lost_records() const { return has_lost_records_; }
  // Set once both copies of a table's block are found damaged, which nothing here can repair.
  [[nodiscard]] const std::optional<Error>& get_damage() const { return damage_; }
  [[nodiscard]] std::uint64_t get_table_bytes() const;
  // The free space that the largest merge needs.
  [[nodiscard]] std::uint64_t get_merge_bytes() const;
  [[nodiscard]] std::uint64_t get_store_id() const { return table_context_.salt; }
  [[nodiscard]] std::uint64_t get_durable_sequence() const { return durable_sequence_; }
  // Of the journal record that a change made now will be in.
  [[nodiscard]] std::uint64_t get_pending_sequence() const {
    return (unwritten_ ? unwritten_->content->record.sequence : durable_sequence_) + 1;
  }
  [[nodiscard]] bool is_idle() const {
    return has_lost_records_ || (!unwritten_ && !has_pending_changes());
  }
  // During the start: a record has been written, so no later recovery finds other records.
  [[nodiscard]] bool is_recovery_final() const { return !has_lost_records_ && !unwritten_; }
  [[nodiscard]] bool is_writing_sequence() const { return is_writing_sequence_; }

 private:
  struct UnwrittenRecord {
    // The job that writes it encodes it first, unless it has a payload.
    struct Content {
      JournalRecord record;
      Buffer payload;
    };
    std::shared_ptr<Content> content;
    std::vector<std::function<void()>> callbacks;
  };
  // A full table in memory, until a file replaces it and its journals.
  struct FrozenTable {
    MemoryTable entries;
    std::uint64_t last_sequence = 0;
    std::vector<std::uint64_t> journal_numbers;
  };
  struct Rewrite {
    std::shared_ptr<const IndexTable> table;
    EntryPredicate is_dropped;
  };

  [[nodiscard]] bool has_pending_changes() const {
    return !pending_changes_.empty() || !pending_callbacks_.empty();
  }
  void add_change(std::string key, std::optional<Buffer> bytes);
  void seal_record();
  void write_record();
  void handle_record_written(const Expected<>& result);
  void write_sequence();
  void handle_loss(const Error& cause);
  [[nodiscard]] std::vector<std::string> list_required_files() const;
  void replenish_reserve();
  void handle_missing_reserve();
  void preallocate_journal();
  void freeze_memory_table();
  void flush_frozen_table();
  void start_due_merge();
  // Replaces the tables from `first_index` to before `end_index` by one.
  void merge_tables(std::size_t first_index, std::size_t end_index,
                    EntryPredicate is_dropped = nullptr);
  void delay_maintenance(const Error& cause);
  [[nodiscard]] std::vector<IndexEntry> collect_memory_entries(const KeyRange& range,
                                                               std::size_t limit) const;

  JobQueue& jobs_;
  FileSystem& file_system_;
  DiskErrorLog& errors_;
  std::uint64_t reserve_bytes_;
  std::uint64_t max_journal_bytes_;
  std::uint64_t max_merge_bytes_;
  TableContext table_context_;
  std::uint64_t durable_sequence_;
  std::uint64_t next_table_number_;

  std::vector<IndexEntry> pending_changes_;  // A later one overrides an earlier one.
  absl::flat_hash_map<std::size_t, std::size_t> pending_indexes_;  // By the hash of the key.
  std::vector<std::function<void()>> pending_callbacks_;
  std::optional<UnwrittenRecord> unwritten_;
  bool is_writing_ = false;
  std::optional<Error> failure_;
  TimePoint write_retry_time_;
  bool has_lost_records_ = false;
  TimePoint file_check_time_;
  bool is_replenishing_reserve_ = false;
  bool is_reserve_missing_ = false;  // For lack of space.
  TimePoint reserve_retry_time_ = kNever;
  std::optional<double> unused_reserve_fraction_;  // Of `journal_`, after its last record.
  std::uint64_t journal_file_size_ = 0;            // Likewise.

  std::shared_ptr<JournalWriter> journal_;  // A job uses it while is_writing_.
  std::shared_ptr<SequenceFile> sequence_file_;
  bool is_writing_sequence_ = false;
  std::uint64_t journal_bytes_;
  MemoryTable memory_table_;
  std::shared_ptr<const FrozenTable> frozen_;
  // An export looks a record up at each step. Reset whenever `tables_` changes.
  std::shared_ptr<LookupCache> lookup_cache_;
  TableList tables_;
  TableList damaged_tables_;
  Rewrite rewrite_;
  std::optional<Error> damage_;
  std::size_t unmergeable_table_count_ = 0;  // The oldest ones, among which damage_ lies.
  bool is_flush_requested_ = false;
  std::optional<std::uint64_t> compaction_sequence_;  // The tables must reach it first.
  bool is_flushing_ = false;
  TableList merging_tables_;
  TimePoint maintenance_retry_time_ = kNever;
};

}  // namespace haul::storage
