#include "server/storage/index.h"

#include "server/storage/file_names.h"

namespace haul::storage {
namespace {

constexpr Duration kWriteRetryInterval = 200ms;
constexpr Duration kReserveRetryInterval = 1s;
constexpr Duration kMaintenanceRetryInterval = 5s;
// Tables are merged when this many have a similar size, so their count grows logarithmically until
// they reach StoreConfig::max_merge_bytes.
constexpr std::size_t kMergeWidth = 4;
// Each start adds a journal file.
constexpr std::size_t kMaxJournalCount = 16;
// A journal write also checks that the other index files exist, at most this often.
constexpr Duration kFileCheckInterval = 100ms;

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

// A replica that has lost its last records regains them from its peers. A single server must notice
// the loss, so it reports a record only after its number is durable too. Returns both results.
std::pair<Expected<>, Expected<>> write_journal_record(JournalWriter& journal,
                                                       SequenceFile& sequence_file,
                                                       std::uint64_t sequence, Bytes payload) {
  const Expected<> result = journal.append_record(payload);
  return {result, result && sequence_file.is_durable() ? sequence_file.write_sequence(sequence)
                                                       : Expected<>()};
}

}  // namespace

Index::Index(JobQueue& jobs, FileSystem& file_system, DiskErrorLog& errors,
             const StoreConfig& config, RecoveredIndex recovered)
    : jobs_(jobs),
      file_system_(file_system),
      errors_(errors),
      reserve_bytes_(config.reserve_bytes),
      max_journal_bytes_(config.journal_bytes),
      max_merge_bytes_(config.max_merge_bytes),
      table_context_(std::move(recovered.table_context)),
      durable_sequence_(recovered.last_sequence),
      next_table_number_(recovered.next_table_number),
      journal_(std::make_shared<JournalWriter>(file_system, recovered.format,
                                               std::move(recovered.journal_numbers),
                                               recovered.newest_journal_end, config.journal_bytes)),
      sequence_file_(std::make_shared<SequenceFile>(file_system, recovered.format.store_id,
                                                    config.is_single_server)),
      journal_bytes_(recovered.journal_bytes),
      memory_table_(std::move(recovered.memory_table)),
      tables_(std::move(recovered.tables)) {
  if (recovered.loss) {
    handle_loss(*recovered.loss);
    return;
  }
  if (const Expected<> result = allocate_reserve_file(file_system_); !result) {
    errors_.record_error(result.error());
  }
  // A new journal makes the result of the recovery final. It repeats the last record, since that
  // may have been read from a cache that a killed process never synced. A disk that cannot be
  // written can still be read, so a failure is retried like any other.
  if (recovered.last_payload.empty()) {
    recovered.last_payload = encode(JournalRecord{.sequence = ++durable_sequence_});
  }
  unwritten_ = {std::make_shared<UnwrittenRecord::Content>(UnwrittenRecord::Content{
      {.sequence = durable_sequence_}, std::move(recovered.last_payload)})};
  const auto [result, sequence_result] = write_journal_record(
      *journal_, *sequence_file_, durable_sequence_, unwritten_->content->payload);
  if (!sequence_result) errors_.record_error(sequence_result.error());
  handle_record_written(result);
  replenish_reserve();
}

void Index::put(std::string key, Buffer value) { add_change(std::move(key), std::move(value)); }

void Index::erase(std::string key) { add_change(std::move(key), std::nullopt); }

void Index::add_change(std::string key, std::optional<Buffer> bytes) {
  const auto [position, is_new] = pending_indexes_.try_emplace(absl::HashOf(key));
  if (is_new || pending_changes_[position->second].key != key) {
    position->second = pending_changes_.size();
    pending_changes_.push_back({std::move(key)});
  }
  pending_changes_[position->second].value = {get_pending_sequence(), std::move(bytes)};
}

void Index::begin_record() {
  if (!has_pending_changes()) pending_callbacks_.emplace_back([] {});
}

void Index::call_when_durable(std::function<void()> on_durable) {
  (unwritten_ && !has_pending_changes() ? unwritten_->callbacks : pending_callbacks_)
      .push_back(std::move(on_durable));
}

void Index::find(const std::string& key, Callback<std::optional<Buffer>> callback) {
  if (has_lost_records_ && failure_) {
    return jobs_.post_result(std::move(callback), make_unexpected(*failure_));
  }
  const IndexValue* value = memory_table_.find_value(key);
  if (value == nullptr && frozen_) value = frozen_->entries.find_value(key);
  if (value != nullptr) return jobs_.post_result(std::move(callback), value->bytes);
  if (!lookup_cache_) lookup_cache_ = std::make_shared<LookupCache>(max_journal_bytes_ / 4);
  if (const Buffer* cached = lookup_cache_->find_value(key)) {
    return jobs_.post_result(std::move(callback), std::optional(*cached));
  }
  TableList candidates;
  for (const auto& table : tables_) {
    if (table->may_contain(key, /*may_block=*/false)) candidates.push_back(table);
  }
  if (candidates.empty()) return jobs_.post_result(std::move(callback), std::optional<Buffer>());
  jobs_.submit(
      [key, candidates = std::move(candidates)]() mutable -> Expected<std::optional<Buffer>> {
        std::erase_if(candidates, [&](const auto& table) {
          return !table->may_contain(key, /*may_block=*/true);
        });
        auto page = read_page({}, candidates, {key, key + '\0'}, 1);
        HAUL_TRY(page);
        if (page->entries.empty()) return std::nullopt;
        return std::move(page->entries[0].value.bytes);
      },
      [key, cache = lookup_cache_,
       callback = std::move(callback)](Expected<std::optional<Buffer>> found) {
        if (found && *found) cache->insert_value(key, **found);
        callback(std::move(found));
      });
}

void Index::scan(const KeyRange& range, std::size_t limit, Callback<IndexPage> callback) {
  HAUL_CHECK(limit > 0);
  if (has_lost_records_ && failure_) {
    return jobs_.post_result(std::move(callback), make_unexpected(*failure_));
  }
  TableList tables;
  for (const auto& table : tables_) {
    const TableSummary& summary = table->get_summary();
    const bool ends_before_range =
        !summary.partitions.empty() && summary.partitions.back().last_key < range.begin;
    if (summary.last_sequence > range.changed_after && !ends_before_range) tables.push_back(table);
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
  std::vector<IndexEntry> newer = memory_table_.list_entries(range, limit);
  if (!frozen_) return newer;
  std::vector<IndexEntry> entries;
  std::ranges::set_union(newer, frozen_->entries.list_entries(range, limit),
                         std::back_inserter(entries), {}, &IndexEntry::key, &IndexEntry::key);
  return entries;
}

void Index::scrub_files(std::function<void(std::uint64_t)> callback) {
  if (has_lost_records_) return;
  is_flush_requested_ = true;  // The new journal also rewrites the format file.
  replenish_reserve();
  jobs_.submit(
      [tables = tables_] { return scrub_tables(tables); },
      [this, callback = std::move(callback)](const IndexScrubResult& result) {
        damaged_tables_ = result.damaged_tables;
        for (const auto& table : damaged_tables_) {
          errors_.record_error({ErrorCause::kDamaged, table->get_name() + " has a damaged block"});
        }
        callback(result.byte_count);
      });
}

void Index::replenish_reserve() {
  reserve_retry_time_ = kNever;
  if (reserve_bytes_ == 0) return;
  if (std::exchange(is_replenishing_reserve_, true)) {
    if (is_reserve_missing_) handle_missing_reserve();
    return;
  }
  jobs_.submit([&file_system = file_system_,
                size = reserve_bytes_] { return create_reserve_file(file_system, size); },
               [this](const Expected<bool>& has_reserve) {
                 is_replenishing_reserve_ = false;
                 if (!has_reserve) errors_.record_error(has_reserve.error());
                 if (!has_reserve.value_or(!is_reserve_missing_)) return handle_missing_reserve();
                 // The journal may have taken the reserve during the job.
                 is_reserve_missing_ = reserve_retry_time_ != kNever;
               });
}

void Index::handle_missing_reserve() {
  is_reserve_missing_ = true;
  reserve_retry_time_ = jobs_.get_time() + kReserveRetryInterval;
}

void Index::process(TimePoint now) {
  if (has_lost_records_) return;
  if (now >= reserve_retry_time_) replenish_reserve();
  // A full disk has no room for another journal.
  const bool depends_on_reserve = is_reserve_missing_ && unused_reserve_fraction_ > 0.0;
  if (!unwritten_ && !is_writing_ && !frozen_ && !depends_on_reserve &&
      (is_flush_requested_ || journal_bytes_ >= max_journal_bytes_ ||
       journal_->get_journals().size() > kMaxJournalCount)) {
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
  // The old journals may go only after the format file names a new one.
  if (frozen_ && !is_flushing_ && durable_sequence_ > frozen_->last_sequence) flush_frozen_table();
  if (merging_tables_.empty()) start_due_merge();
}

TimePoint Index::get_next_deadline() const {
  if (has_lost_records_) return kNever;
  const TimePoint deadline = std::min(maintenance_retry_time_, reserve_retry_time_);
  return is_writing_ || is_idle() ? deadline : std::min(deadline, write_retry_time_);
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
  JournalRecord record{get_pending_sequence(), std::exchange(pending_changes_, {})};
  pending_changes_.reserve(record.entries.size());
  pending_indexes_.clear();
  unwritten_ = {
      std::make_shared<UnwrittenRecord::Content>(UnwrittenRecord::Content{std::move(record)}),
      std::exchange(pending_callbacks_, {})};
}

void Index::write_record() {
  std::vector<std::string> required_names;
  if (jobs_.get_time() >= file_check_time_) {
    file_check_time_ = jobs_.get_time() + kFileCheckInterval;
    required_names = list_required_files();
  }
  is_writing_ = true;
  jobs_.submit(
      [&file_system = file_system_, journal = journal_, sequence_file = sequence_file_,
       content = unwritten_->content, required_names = std::move(required_names)] {
        if (content->payload.empty()) content->payload = encode(content->record);
        auto results = write_journal_record(*journal, *sequence_file, content->record.sequence,
                                            content->payload);
        return std::pair(std::move(results), find_missing_files(file_system, required_names));
      },
      [this](const auto& outcome) {
        const auto& [results, missing_names] = outcome;
        const auto& [result, sequence_result] = results;
        if (!sequence_result) errors_.record_error(sequence_result.error());
        // A merge may have started meanwhile and removed its inputs.
        for (const std::string& name : missing_names) {
          if (std::ranges::count(list_required_files(), name) == 0) continue;
          return handle_loss({ErrorCause::kDamaged, name + " was deleted"});
        }
        handle_record_written(result);
      });
}

std::vector<std::string> Index::list_required_files() const {
  std::vector<std::string> names{std::string(kFormatFileName)};
  for (const std::uint64_t number : journal_->get_journals()) {
    names.push_back(make_file_name(kJournalPrefix, number));
  }
  for (const auto& table : tables_) {
    if (std::ranges::count(merging_tables_, table) == 0) names.push_back(table->get_name());
  }
  return names;
}

// The cause is temporary for callers, since another replica or an operator can supply the records.
void Index::handle_loss(const Error& cause) {
  const std::string message =
      "the index is damaged, and saved files may be missing from it: " + cause.message;
  has_lost_records_ = true;
  failure_ = {ErrorCause::kUnavailable, message};
  errors_.record_error(*failure_);
}

void Index::handle_record_written(const Expected<>& result) {
  is_writing_ = false;
  for (const Error& error : journal_->take_corrected_errors()) {
    errors_.record_error(error);
    if (error.cause == ErrorCause::kNoSpace && reserve_bytes_ > 0) handle_missing_reserve();
  }
  unused_reserve_fraction_ = journal_->get_unused_reserve_fraction();
  journal_file_size_ = journal_->get_file_size();
  if (!result && result.error().cause == ErrorCause::kDamaged) return handle_loss(result.error());
  if (!result) {
    Error error = result.error();
    if (!error.is_temporary()) error.cause = ErrorCause::kIo;
    errors_.record_error(error);
    // One failure is retried at once and hidden, since the new file often works.
    if (write_retry_time_ != TimePoint{}) failure_ = std::move(error);
    write_retry_time_ = jobs_.get_time() + (failure_ ? kWriteRetryInterval : 1ns);
    return;
  }
  failure_.reset();
  write_retry_time_ = {};
  UnwrittenRecord written = std::move(*unwritten_);
  unwritten_.reset();
  durable_sequence_ = written.content->record.sequence;
  journal_bytes_ += 2 * get_frame_size(written.content->payload.size());
  for (IndexEntry& entry : written.content->record.entries) {
    memory_table_.put_entry(std::move(entry));
  }
  if (!sequence_file_->is_durable()) write_sequence();
  for (const auto& callback : written.callbacks) callback();
}

// Beside the next record, so that commits do not wait for it.
void Index::write_sequence() {
  if (std::exchange(is_writing_sequence_, true)) return;
  const std::uint64_t sequence = durable_sequence_;
  jobs_.submit([file = sequence_file_, sequence] { return file->write_sequence(sequence); },
               [this, sequence](const Expected<>& result) {
                 is_writing_sequence_ = false;
                 if (!result) errors_.record_error(result.error());
                 if (durable_sequence_ > sequence) write_sequence();
               });
}

// Only between records, so a busy journal, whose syncs are shared anyway, writes no zeros.
void Index::preallocate_journal() {
  const std::uint64_t size = journal_->compute_preallocation_size();
  if (size == 0) return;
  is_writing_ = true;
  jobs_.submit([journal = journal_, size] { return journal->preallocate(size); },
               [this](const Expected<>& result) {
                 is_writing_ = false;
                 if (result) return;
                 if (result.error().cause == ErrorCause::kDamaged)
                   return handle_loss(result.error());
                 errors_.record_error(result.error());
               });
}

void Index::freeze_memory_table() {
  frozen_ = std::make_shared<const FrozenTable>(
      FrozenTable{std::exchange(memory_table_, {}), durable_sequence_, journal_->take_journals()});
  begin_record();  // Starts the next journal.
  journal_bytes_ = 0;
  is_flush_requested_ = false;
}

void Index::flush_frozen_table() {
  is_flushing_ = true;
  const std::uint64_t first_sequence =
      tables_.empty() ? 1 : tables_.back()->get_summary().last_sequence + 1;
  jobs_.submit(
      [context = table_context_, name = make_file_name(kTablePrefix, next_table_number_++),
       frozen = frozen_, older_tables = tables_, first_sequence]() -> TableResult {
        TableResult table = write_table(context, name, frozen->entries, {}, older_tables,
                                        first_sequence, frozen->last_sequence);
        HAUL_TRY(table);
        remove_journals(*context.file_system, frozen->journal_numbers);
        return table;
      },
      [this](TableResult table) {
        is_flushing_ = false;
        if (!table) return delay_maintenance(table.error());
        lookup_cache_.reset();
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
  const bool is_compaction_due =
      compaction_sequence_ && !tables_.empty() &&
      tables_.back()->get_summary().last_sequence >= *compaction_sequence_;
  if (is_compaction_due) compaction_sequence_.reset();
  std::size_t first_index = tables_.size();
  std::uint64_t newer_entry_count = 0;
  std::uint64_t byte_count = 0;
  while (first_index > unmergeable_table_count_) {
    const IndexTable& table = *tables_[first_index - 1];
    const std::uint64_t entry_count = table.get_summary().entry_count;
    byte_count += table.get_byte_count();
    if (byte_count > max_merge_bytes_) break;
    if (!is_compaction_due && newer_entry_count > 0 && entry_count > newer_entry_count * 3 / 2)
      break;
    newer_entry_count += entry_count;
    --first_index;
  }
  if (tables_.size() - first_index >= (is_compaction_due ? 1 : kMergeWidth)) {
    return merge_tables(first_index, tables_.size());
  }
  const std::size_t index = std::ranges::find(tables_, rewrite_.table) - tables_.begin();
  if (index == tables_.size()) {
    rewrite_ = {};
  } else if (index >= unmergeable_table_count_) {
    merge_tables(index, index + 1, rewrite_.is_dropped);
  }
}

void Index::merge_tables(std::size_t first_index, std::size_t end_index,
                         EntryPredicate is_dropped) {
  const auto first = static_cast<std::ptrdiff_t>(first_index);
  const auto end = static_cast<std::ptrdiff_t>(end_index);
  merging_tables_.assign(tables_.begin() + first, tables_.begin() + end);
  jobs_.submit(
      [context = table_context_, name = make_file_name(kTablePrefix, next_table_number_++),
       inputs = merging_tables_, is_dropped = std::move(is_dropped),
       older_tables = TableList(tables_.begin(), tables_.begin() + first)] {
        TableResult table = write_table(context, name, {}, inputs, older_tables,
                                        inputs.front()->get_summary().first_sequence,
                                        inputs.back()->get_summary().last_sequence, is_dropped);
        if (!table) return table;
        for (const auto& input : inputs) context.file_system->remove_file(input->get_name());
        // A damaged input that reappeared would prevent a start.
        context.file_system->sync_directory();
        return table;
      },
      [this, first, end](TableResult table) {
        merging_tables_.clear();
        if (!table && table.error().cause == ErrorCause::kDamaged) {
          damage_ = table.error();
          unmergeable_table_count_ = end;
        }
        if (!table) return delay_maintenance(table.error());
        std::erase_if(damaged_tables_, [&](const auto& damaged) {
          return std::count(tables_.begin() + first, tables_.begin() + end, damaged) > 0;
        });
        lookup_cache_.reset();
        tables_.insert(tables_.erase(tables_.begin() + first, tables_.begin() + end),
                       std::move(*table));
      });
}

void Index::delay_maintenance(const Error& cause) {
  errors_.record_error(cause);
  maintenance_retry_time_ = jobs_.get_time() + kMaintenanceRetryInterval;
}

}  // namespace haul::storage
