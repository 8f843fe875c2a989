#include "server/storage/index_purger.h"

namespace haul::storage {
namespace {

// Each batch replaces the journal by a table, so removals accumulate for this long.
constexpr Duration kBatchDelay = 5s;
constexpr Duration kPollInterval = 100ms;
constexpr std::size_t kMaxBatchSize = 16'384;

bool has_file_content(const IndexEntry& entry) {
  if (!entry.value.bytes || !entry.key.starts_with(make_key(KeyKind::kRecord))) return false;
  const Expected<StoredRecord> stored = decode_index_value<StoredRecord>(entry.get_bytes());
  return !stored || !(stored->record.copy.is_absent() || stored->record.copy.is_verified());
}

// Whether the newest entry of `key` in `tables` exists and satisfies `predicate`.
Expected<bool> test_entry(TableList tables, const std::string& key,
                          const EntryPredicate& predicate) {
  std::erase_if(tables,
                [&](const auto& table) { return !table->may_contain(key, /*may_block=*/true); });
  bool result = false;
  HAUL_TRY(merge_entries({}, tables, {key, key + '\0'}, [&](const IndexEntry& entry) {
    result = predicate(entry);
    return false;
  }));
  return result;
}

Expected<bool> is_superseded(const std::string& key, const TableList& newer_tables) {
  return test_entry(newer_tables, key, [](const IndexEntry&) { return true; });
}

Expected<bool> needs_rewrite(const std::shared_ptr<const IndexTable>& table,
                             const TableList& newer_tables, const std::vector<std::string>& keys) {
  for (const std::string& key : keys) {
    Expected<bool> is_affected = test_entry({table}, key, has_file_content);
    if (is_affected.value_or(false)) is_affected = is_superseded(key, newer_tables);
    if (is_affected.value_or(true)) return is_affected;
  }
  return false;
}

}  // namespace

void IndexPurger::process(TimePoint now) {
  if (!is_running_ && parts_.records.take_purge_request()) {
    is_running_ = true;
    schedule_step(kBatchDelay);
  }
  if (now < deadline_) return;
  deadline_ = kNever;
  batch_ ? continue_batch(*batch_) : start_batch();
}

void IndexPurger::start_batch() {
  KeyRange range = make_prefix_range(make_key(KeyKind::kPurge));
  if (last_key_) range.begin = *last_key_ + '\0';
  parts_.index.scan(range, kMaxBatchSize, [this](Expected<IndexPage> markers) {
    if (!markers) return schedule_step(kBatchDelay);
    const Batch& batch =
        batch_.emplace(Batch{std::move(*markers), parts_.index.get_durable_sequence()});
    if (batch.markers.entries.empty()) return finish_batch(batch);
    parts_.index.request_flush();
    schedule_step(kPollInterval);
  });
}

void IndexPurger::continue_batch(Batch& batch) {
  const TableList& tables = parts_.index.get_tables();
  if (tables.empty() || tables.back()->get_summary().last_sequence < batch.last_sequence ||
      parts_.index.is_rewrite_pending()) {
    return schedule_step(kPollInterval);
  }
  const auto table = std::ranges::find_if(tables, [&](const auto& candidate) {
    return candidate->get_summary().first_sequence <= batch.last_sequence &&
           !batch.purged_table_names.contains(candidate->get_name());
  });
  table == tables.end() ? finish_batch(batch) : check_table(batch, table);
}

void IndexPurger::check_table(Batch& batch, TableList::const_iterator table) {
  const TableList newer_tables(std::next(table), parts_.index.get_tables().end());
  std::vector<std::string> keys;
  keys.reserve(batch.markers.entries.size());
  for (const IndexEntry& marker : batch.markers.entries) {
    keys.push_back(parse_purge_key(marker.key));
  }
  parts_.jobs.submit(
      std::bind_front(needs_rewrite, *table, newer_tables, std::move(keys)),
      [this, &batch, table = *table, newer_tables](const Expected<bool>& is_affected) {
        if (!is_affected) return schedule_step(kBatchDelay);
        if (*is_affected) {
          // Also for other versions, so that their removals do not rewrite this table again.
          parts_.index.request_rewrite(table, [newer_tables](const IndexEntry& entry) {
            return has_file_content(entry) &&
                   is_superseded(entry.key, newer_tables).value_or(false);
          });
        } else {
          batch.purged_table_names.insert(table->get_name());
        }
        continue_batch(batch);
      });
}

void IndexPurger::finish_batch(const Batch& batch) {
  for (const IndexEntry& marker : batch.markers.entries) parts_.index.erase(marker.key);
  // It follows the erasure of the markers, whose keys have names too.
  if (std::ranges::any_of(batch.markers.entries, [](const IndexEntry& marker) {
        return parse_purge_key(marker.key).empty();
      })) {
    parts_.index.call_when_durable([this] { parts_.index.request_compaction(); });
  }
  last_key_ = batch.markers.last_key;
  batch_.reset();
  is_running_ = last_key_.has_value();
  if (is_running_) schedule_step(kPollInterval);
}

}  // namespace haul::storage
