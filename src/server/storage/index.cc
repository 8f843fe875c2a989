#include "server/storage/index.h"

#include "server/storage/file_names.h"

namespace haul::storage {
namespace {

constexpr Duration kWriteRetryInterval = 200ms;
constexpr Duration kMaintenanceRetryInterval = 5s;
// Tables are merged when this many have a similar size, so their count grows logarithmically until
// they reach StoreConfig::max_merge_bytes.
constexpr std::size_t kMergeWidth = 4;
// Each start adds a journal file.
constexpr std::size_t kMaxJournalCount = 16;

using TableResult = Expected<std::shared_ptr<const IndexTable>>;

Expected<IndexPage> read_page(std::vector<IndexEntry> memory_entries, const TableList& tables,
                              const KeyRange& range, std::size_t limit) {
  IndexPage page;
  HAUL_TRY(merge_entries(std::move(memory_entries), tables, range, [&](IndexEntry& entry) {
    if (--limit == 0) page.last_key = entry.key;
    if (entry.value.bytes) page.entries.push_back(std::move(entry));
    return limit > 0;
  }));
  return page;
}

// Durably and oldest first, since a journal can hold a failed record that only a later journal
// overrides. After a failure the next start finds the remaining files.
Expected<> remove_journals(FileSystem& file_system, const std::vector<std::uint64_t>& numbers) {
  for (const std::uint64_t number : numbers) {
    HAUL_TRY(file_system.remove_file(make_file_name(kJournalPrefix, number)));
    HAUL_TRY(file_system.sync_directory());
  }
  return {};
}

}  // namespace

Index::Index(JobQueue& jobs, FileSystem& file_system, RecoveredIndex recovered,
             std::uint64_t max_journal_bytes, std::uint64_t max_merge_bytes)
    : jobs_(jobs),
      file_system_(file_system),
      max_journal_bytes_(max_journal_bytes),
      max_merge_bytes_(max_merge_bytes),
      store_id_(recovered.store_id),
      durable_sequence_(recovered.last_sequence),
      next_file_number_(recovered.next_file_number),
      journal_(std::move(recovered.journal)),
      journal_numbers_(std::move(recovered.journal_numbers)),
      journal_bytes_(recovered.journal_bytes),
      memory_table_(std::move(recovered.memory_table)),
      tables_(std::move(recovered.tables)) {
  if (recovered.rewrite_result) return;
  unwritten_ = {.record = {.sequence = durable_sequence_},
                .payload = std::move(recovered.last_payload)};
  handle_record_written(recovered.rewrite_result);
}

void Index::put(std::string key, Buffer value) {
  pending_changes_.insert_or_assign(std::move(key), std::move(value));
}

void Index::erase(std::string key) {
  pending_changes_.insert_or_assign(std::move(key), std::nullopt);
}

void Index::commit(std::function<void()> on_durable) {
  pending_callbacks_.push_back(std::move(on_durable));
}

void Index::find(const std::string& key, Callback<std::optional<Buffer>> callback) {
  for (const MemoryTable* table :
       {&std::as_const(memory_table_), frozen_ ? &frozen_->entries : nullptr}) {
    if (table == nullptr) continue;
    if (const auto entry = table->find(key); entry != table->end()) {
      return jobs_.post_result(std::move(callback), entry->second.bytes);
    }
  }
  TableList candidates;
  for (const auto& table : tables_) {
    if (table->may_contain(key)) candidates.push_back(table);
  }
  if (candidates.empty()) return jobs_.post_result(std::move(callback), std::optional<Buffer>());
  jobs_.submit(
      [key, candidates = std::move(candidates)]() -> Expected<std::optional<Buffer>> {
        auto page = read_page({}, candidates, {key, key + '\0'}, 1);
        HAUL_TRY(page);
        if (page->entries.empty()) return std::nullopt;
        return std::move(page->entries[0].value.bytes);
      },
      std::move(callback));
}

void Index::scan(const KeyRange& range, std::size_t limit, Callback<IndexPage> callback) {
  HAUL_CHECK(limit > 0);
  TableList tables;
  for (const auto& table : tables_) {
    if (table->get_summary().last_sequence > range.changed_after) tables.push_back(table);
  }
  const bool needs_disk = !tables.empty();
  auto job = [entries = collect_memory_entries(range, limit), tables = std::move(tables), range,
              limit]() mutable { return read_page(std::move(entries), tables, range, limit); };
  if (needs_disk) return jobs_.submit(std::move(job), std::move(callback));
  jobs_.post_result(std::move(callback), job());
}

Expected<std::vector<IndexEntry>> Index::load_prefix(const std::string& prefix) const {
  const KeyRange range = make_prefix_range(prefix);
  return read_page(collect_memory_entries(range, SIZE_MAX), tables_, range, SIZE_MAX)
      .map([](IndexPage page) { return std::move(page.entries); });
}

// The first `limit` keys of the result are the first `limit` keys that memory holds in `range`.
std::vector<IndexEntry> Index::collect_memory_entries(const KeyRange& range,
                                                      std::size_t limit) const {
  MemoryTable merged;
  for (const MemoryTable* table : {&memory_table_, frozen_ ? &frozen_->entries : nullptr}) {
    if (table == nullptr) continue;
    std::size_t count = 0;
    for (auto entry = table->lower_bound(range.begin);
         entry != table->end() && !range.is_past_end(entry->first) && count < limit; ++entry) {
      if (entry->second.sequence <= range.changed_after) continue;
      merged.insert(merged.end(), *entry);
      ++count;
    }
  }
  std::vector<IndexEntry> entries;
  entries.reserve(merged.size());
  for (auto& [key, value] : merged) entries.push_back({key, std::move(value)});
  return entries;
}

void Index::scrub_files(std::function<void(const IndexScrubResult&)> callback) {
  is_flush_requested_ = !journal_numbers_.empty();
  jobs_.submit([&file_system = file_system_, store_id = store_id_,
                tables = tables_] { return scrub_index_files(file_system, store_id, tables); },
               [this, callback = std::move(callback)](const IndexScrubResult& result) {
                 damaged_tables_ = result.damaged_tables;
                 callback(result);
               });
}

void Index::process(TimePoint now) {
  if (!unwritten_ && !is_writing_ && !frozen_ &&
      (is_flush_requested_ || journal_bytes_ >= max_journal_bytes_ ||
       journal_numbers_.size() > kMaxJournalCount)) {
    freeze_memory_table();
  }
  if (!is_writing_) {
    if (!unwritten_ && has_pending_changes()) seal_record();
    if (!unwritten_) {
      preallocate_journal();
    } else if (now >= write_retry_time_) {
      write_record();
    }
  }

  if (maintenance_retry_time_ != kNever && now < maintenance_retry_time_) return;
  maintenance_retry_time_ = kNever;
  if (frozen_ && !is_flushing_) flush_frozen_table();
  if (!is_merging_) start_due_merge();
}

TimePoint Index::get_next_deadline() const {
  if (is_writing_ || is_idle()) return maintenance_retry_time_;
  return std::min(maintenance_retry_time_, write_retry_time_);
}

std::uint64_t Index::get_table_bytes() const {
  std::uint64_t byte_count = 0;
  for (const auto& table : tables_) byte_count += table->get_byte_count();
  return byte_count;
}

std::uint64_t Index::get_merge_bytes() const {
  std::uint64_t byte_count = std::min(get_table_bytes(), max_merge_bytes_);
  // Release 0.1.0 had no limit, and a damaged table is rewritten whatever its size.
  for (const auto& table : tables_) byte_count = std::max(byte_count, table->get_byte_count());
  return byte_count;
}

void Index::seal_record() {
  JournalRecord record{.sequence = durable_sequence_ + 1};
  record.entries.reserve(pending_changes_.size());
  for (auto& [key, bytes] : pending_changes_) {
    record.entries.push_back({key, {record.sequence, std::move(bytes)}});
  }
  pending_changes_.clear();
  Buffer payload = encode(record);
  unwritten_ = {std::move(record), std::move(payload), std::exchange(pending_callbacks_, {})};
}

void Index::write_record() {
  if (!journal_) {
    journal_ = std::make_shared<AppendFile>(file_system_, kJournalPrefix, next_file_number_);
    journal_numbers_.push_back(next_file_number_++);
  }
  is_writing_ = true;
  jobs_.submit(
      [journal = journal_, salt = store_id_, payload = unwritten_->payload] {
        return journal->append_and_sync(encode_frame(salt, payload).get_bytes());
      },
      [this](const Expected<>& result) { handle_record_written(result); });
}

void Index::handle_record_written(const Expected<>& result) {
  is_writing_ = false;
  if (!result) {
    // One failure is retried at once and hidden, since the new file often works.
    if (write_retry_time_ != TimePoint{}) failure_ = result.error();
    write_retry_time_ = jobs_.get_time() + (failure_ ? kWriteRetryInterval : 1ns);
    ++error_count_;
    if (journal_->get_size() == 0) journal_numbers_.pop_back();
    journal_.reset();
    return;
  }
  failure_.reset();
  write_retry_time_ = {};
  UnwrittenRecord written = std::move(*unwritten_);
  unwritten_.reset();
  durable_sequence_ = written.record.sequence;
  journal_bytes_ += 2 * get_frame_size(written.payload.size());
  for (IndexEntry& entry : written.record.entries) {
    memory_table_.insert_or_assign(std::move(entry.key), std::move(entry.value));
  }
  for (const auto& callback : written.callbacks) callback();
}

// Only between records, so a busy journal, whose syncs are shared anyway, writes no zeros.
void Index::preallocate_journal() {
  const std::uint64_t size =
      journal_ ? journal_->compute_preallocation_size(max_journal_bytes_) : 0;
  if (size == 0) return;
  is_writing_ = true;
  jobs_.submit([journal = journal_, size] { return journal->preallocate(size); },
               [this](const Expected<>& result) {
                 is_writing_ = false;
                 if (result) return;
                 ++error_count_;
                 journal_.reset();
               });
}

void Index::freeze_memory_table() {
  frozen_ = std::make_shared<const FrozenTable>(FrozenTable{
      std::exchange(memory_table_, {}), durable_sequence_, std::exchange(journal_numbers_, {})});
  journal_.reset();
  journal_bytes_ = 0;
  is_flush_requested_ = false;
}

void Index::flush_frozen_table() {
  is_flushing_ = true;
  const std::uint64_t first_sequence =
      tables_.empty() ? 1 : tables_.back()->get_summary().last_sequence + 1;
  jobs_.submit(
      [&file_system = file_system_, name = make_file_name(kTablePrefix, next_file_number_++),
       salt = store_id_, frozen = frozen_, older_tables = tables_,
       first_sequence]() -> TableResult {
        TableResult table = write_table(file_system, name, salt, frozen->entries, {}, older_tables,
                                        first_sequence, frozen->last_sequence);
        HAUL_TRY(table);
        remove_journals(file_system, frozen->journal_numbers);
        return table;
      },
      [this](TableResult table) {
        is_flushing_ = false;
        if (!table) return delay_maintenance();
        tables_.push_back(std::move(*table));
        // Freeing the entries takes milliseconds, which a worker can spare.
        jobs_.submit([frozen = std::move(frozen_)]() mutable { return (frozen.reset(), true); },
                     [](bool) {});
      });
}

void Index::start_due_merge() {
  for (std::size_t index = unmergeable_table_count_; index < tables_.size(); ++index) {
    if (std::ranges::count(damaged_tables_, tables_[index]) > 0)
      return merge_tables(index, index + 1);
  }
  std::size_t first_index = tables_.size();
  std::uint64_t newer_entry_count = 0;
  std::uint64_t byte_count = 0;
  while (first_index > unmergeable_table_count_) {
    const IndexTable& table = *tables_[first_index - 1];
    const std::uint64_t entry_count = table.get_summary().entry_count;
    byte_count += table.get_byte_count();
    if (byte_count > max_merge_bytes_) break;
    if (newer_entry_count > 0 && entry_count > newer_entry_count * 3 / 2) break;
    newer_entry_count += entry_count;
    --first_index;
  }
  if (tables_.size() - first_index >= kMergeWidth) merge_tables(first_index, tables_.size());
}

void Index::merge_tables(std::size_t first_index, std::size_t end_index) {
  is_merging_ = true;
  const auto first = static_cast<std::ptrdiff_t>(first_index);
  const auto end = static_cast<std::ptrdiff_t>(end_index);
  jobs_.submit(
      [&file_system = file_system_, name = make_file_name(kTablePrefix, next_file_number_++),
       salt = store_id_, inputs = TableList(tables_.begin() + first, tables_.begin() + end),
       older_tables = TableList(tables_.begin(), tables_.begin() + first)] {
        TableResult table = write_table(file_system, name, salt, {}, inputs, older_tables,
                                        inputs.front()->get_summary().first_sequence,
                                        inputs.back()->get_summary().last_sequence);
        if (!table) return table;
        for (const auto& input : inputs) file_system.remove_file(input->get_name());
        file_system.sync_directory();  // A damaged input that reappeared would prevent a start.
        return table;
      },
      [this, first, end](TableResult table) {
        is_merging_ = false;
        if (!table && table.error().cause == ErrorCause::kFailed) {
          damage_ = table.error();
          unmergeable_table_count_ = end;
        }
        if (!table) return delay_maintenance();
        std::erase_if(damaged_tables_, [&](const auto& damaged) {
          return std::count(tables_.begin() + first, tables_.begin() + end, damaged) > 0;
        });
        tables_.insert(tables_.erase(tables_.begin() + first, tables_.begin() + end),
                       std::move(*table));
      });
}

void Index::delay_maintenance() {
  ++error_count_;
  maintenance_retry_time_ = jobs_.get_time() + kMaintenanceRetryInterval;
}

}  // namespace haul::storage
