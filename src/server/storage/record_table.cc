#include "server/storage/record_table.h"

#include <algorithm>

namespace haul::storage {
namespace {

bool is_deleted(const StoredRecord& stored) {
  return stored.record.state.is_removed() || !stored.is_member(RecordSet::kAll);
}

}  // namespace

Expected<> RecordTable::load() {
  HAUL_TRY(load_values<StoreTotals>(index_, KeyKind::kTotals,
                                    [&](const std::string&, auto totals) { totals_ = totals; }));
  HAUL_TRY(load_values<StoredRoot>(index_, KeyKind::kCatalogRoot,
                                   [&](const std::string& key, auto stored) {
                                     cataloged_count_ += stored.root.version_count;
                                     roots_[key.substr(1)] = std::move(stored);
                                   }));
  return load_values<TruckUsage>(
      index_, KeyKind::kTruckUsage,
      [&](const std::string& key, auto usage) { truck_usages_[key.substr(1)] = usage; });
}

void RecordTable::find_record(upload::VersionKey key, Callback<StoredRecord> callback) {
  const std::string index_key = make_key(KeyKind::kRecord, key);
  index_.find(index_key, [key = std::move(key), callback = std::move(callback)](
                             const Expected<std::optional<Buffer>>& found) mutable {
    if (!found) return callback(make_unexpected(found.error()));
    const std::optional<Buffer>& bytes = *found;
    if (!bytes) return callback(StoredRecord{.record = {.key = std::move(key)}});
    callback(decode_record(std::move(key), *bytes));
  });
}

void RecordTable::scan_records(const ScanQuery& query, Callback<ScanPage> callback) {
  index_.scan(
      make_scan_range(query), std::clamp<std::size_t>(query.limit, 1, kMaxPageSize),
      [this, set = query.set, callback = std::move(callback)](Expected<IndexPage> index_page) {
        if (!index_page) return callback(make_unexpected(index_page.error()));
        ScanPage page;
        if (index_page->last_key) page.next = parse_version_key(*index_page->last_key);
        if (set != RecordSet::kAll) return find_members(set, *index_page, page, callback);
        page.records.reserve(index_page->entries.size());
        for (const IndexEntry& entry : index_page->entries) {
          auto stored = decode_record(parse_version_key(entry.key).value_or(upload::VersionKey()),
                                      entry.get_bytes());
          if (!stored) return callback(make_unexpected(stored.error()));
          page.records.push_back(std::move(stored->record));
        }
        callback(std::move(page));
      });
}

void RecordTable::find_members(RecordSet set, const IndexPage& index_page, ScanPage page,
                               Callback<ScanPage> callback) {
  struct Search {
    Expected<ScanPage> page;
    Callback<ScanPage> callback;
    std::size_t remaining_count = 1;

    void finish_lookup() {
      if (--remaining_count > 0) return;
      if (page) std::ranges::sort(page->records, {}, &UploadRecord::key);
      callback(std::move(page));
    }
  };
  const auto search = std::make_shared<Search>(Search{std::move(page), std::move(callback)});
  for (const IndexEntry& entry : index_page.entries) {
    std::optional<upload::VersionKey> key = parse_version_key(entry.key);
    if (!key) continue;
    ++search->remaining_count;
    find_record(std::move(*key), [search, set](Expected<StoredRecord> stored) {
      if (!stored) search->page = make_unexpected(stored.error());
      if (search->page && stored->is_member(set)) {
        search->page->records.push_back(std::move(stored->record));
      }
      search->finish_lookup();
    });
  }
  search->finish_lookup();
}

void RecordTable::write_record(const StoredRecord& old_value, const StoredRecord& new_value) {
  const upload::VersionKey& key = new_value.record.key;
  if (new_value.is_member(RecordSet::kAll)) {
    index_.put(make_key(KeyKind::kRecord, key), encode_index_value(new_value));
  } else {
    index_.erase(make_key(KeyKind::kRecord, key));
  }
  for (const RecordSet set : kRecordSubsets) {
    if (old_value.is_member(set) == new_value.is_member(set)) continue;
    if (new_value.is_member(set)) {
      index_.put(make_key(get_key_kind(set), key), {});
    } else {
      index_.erase(make_key(get_key_kind(set), key));
    }
  }
}

void RecordTable::count_change(const StoredRecord& old_value, const StoredRecord& new_value) {
  const upload::VersionKey& key = new_value.record.key;
  if (old_value.copy_id != 0 && old_value.copy_id != new_value.copy_id) {
    index_.put(make_key(KeyKind::kGarbage, {old_value.copy_id}), {});
  }
  if (new_value.record.state.catalog_root) store_root(new_value.record);
  // The removal of a record that has left for a segment marks it, and so does a compaction.
  const bool is_cataloged = !new_value.is_member(RecordSet::kAll) &&
                            old_value.record.copy.get_stored_size() == 0 &&
                            roots_.contains(key.truck);
  if (is_cataloged ? old_value.record.state.is_removed()
                   : is_deleted(new_value) && !is_deleted(old_value)) {
    index_.put(make_purge_key(index_.get_durable_sequence(),
                              is_cataloged ? "" : make_key(KeyKind::kRecord, key)),
               {});
    index_.call_when_durable([this] { is_purge_requested_ = true; });
  }

  totals_.count_record(old_value, kSubtract);
  totals_.count_record(new_value, kAdd);
  has_changed_totals_ = true;
  TruckUsage& usage = truck_usages_[key.truck];
  const TruckUsage old_usage = usage;
  usage.count_record(old_value, kSubtract);
  usage.count_record(new_value, kAdd);
  if (usage != old_usage) changed_trucks_.insert(key.truck);
}

void RecordTable::store_root(const UploadRecord& record) {
  const CatalogRoot root = record.state.catalog_root.value_or(CatalogRoot());
  StoredRoot& stored = roots_[record.key.truck];
  if (root < stored.root || (root == stored.root && record.age_anchor_ns >= stored.age_anchor_ns))
    return;
  cataloged_count_ += root.version_count - stored.root.version_count;
  stored = {root, record.age_anchor_ns};
  index_.put(make_key(KeyKind::kCatalogRoot, record.key.truck), encode_index_value(stored));
}

std::optional<AgedRoot> RecordTable::find_root(const std::string& truck, bool may_follow) const {
  const auto entry = may_follow ? roots_.lower_bound(truck) : roots_.find(truck);
  if (entry == roots_.end()) return std::nullopt;
  return AgedRoot{entry->first, entry->second.root,
                  std::max<std::int64_t>(totals_.uptime_ns - entry->second.age_anchor_ns, 0)};
}

bool RecordTable::is_empty() const {
  return roots_.empty() && totals_.complete_count + totals_.partial_count == 0 &&
         std::ranges::none_of(truck_usages_,
                              [](const auto& entry) { return entry.second.index_bytes > 0; });
}

void RecordTable::write_totals() {
  if (!std::exchange(has_changed_totals_, false)) return;
  index_.put(make_key(KeyKind::kTotals), encode_index_value(totals_));
  for (const std::string& truck : changed_trucks_) {
    index_.put(make_key(KeyKind::kTruckUsage, truck), encode_index_value(truck_usages_[truck]));
  }
  changed_trucks_.clear();
}

std::uint64_t RecordTable::allocate_copy_id() {
  has_changed_totals_ = true;
  return ++totals_.last_copy_id;
}

TruckUsage RecordTable::get_truck_usage(const std::string& truck) const {
  const auto entry = truck_usages_.find(truck);
  return entry == truck_usages_.end() ? TruckUsage() : entry->second;
}

}  // namespace haul::storage
