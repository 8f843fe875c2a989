#include "server/storage/record_table.h"

#include <algorithm>

namespace haul::storage {

Expected<> RecordTable::load() {
  HAUL_TRY(load_values<StoreTotals>(index_, KeyKind::kTotals,
                                    [&](const std::string&, auto totals) { totals_ = totals; }));
  HAUL_TRY(load_values<std::uint64_t>(
      index_, KeyKind::kTruckBytes,
      [&](const std::string& key, auto byte_count) { truck_bytes_[key.substr(1)] = byte_count; }));
  return load_values<Buffer>(index_, KeyKind::kMetadata, [&](const std::string& key, auto value) {
    metadata_[key.substr(1)] = std::move(value);
  });
}

void RecordTable::find_record(const UploadIdentity& identity, Callback<StoredRecord> callback) {
  index_.find(make_key(KeyKind::kRecord, identity),
              [identity, callback = std::move(callback)](Expected<std::optional<Buffer>> bytes) {
                if (!bytes) return callback(make_unexpected(bytes.error()));
                if (!*bytes) return callback(StoredRecord{.record = {.identity = identity}});
                callback(decode_index_value<StoredRecord>(**bytes));
              });
}

void RecordTable::scan_records(const ScanQuery& query, Callback<ScanPage> callback) {
  index_.scan(
      make_scan_range(query), std::clamp<std::size_t>(query.limit, 1, kMaxPageSize),
      [this, set = query.set, callback = std::move(callback)](Expected<IndexPage> index_page) {
        if (!index_page) return callback(make_unexpected(index_page.error()));
        ScanPage page;
        if (index_page->last_key) page.next = parse_identity_key(*index_page->last_key);
        if (set != RecordSet::kAll) return find_members(set, *index_page, page, callback);
        for (const IndexEntry& entry : index_page->entries) {
          auto stored = decode_index_value<StoredRecord>(entry.get_bytes());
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
      if (page) std::ranges::sort(page->records, {}, &UploadRecord::identity);
      callback(std::move(page));
    }
  };
  const auto search = std::make_shared<Search>(Search{std::move(page), std::move(callback)});
  for (const IndexEntry& entry : index_page.entries) {
    const std::optional<UploadIdentity> identity = parse_identity_key(entry.key);
    if (!identity) continue;
    ++search->remaining_count;
    find_record(*identity, [search, set](Expected<StoredRecord> stored) {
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
  const UploadIdentity& identity = new_value.record.identity;
  for (const RecordSet set :
       {RecordSet::kAll, RecordSet::kUnprocessed, RecordSet::kPartial, RecordSet::kDamaged}) {
    const bool was_member = old_value.is_member(set);
    if (!new_value.is_member(set)) {
      if (was_member) index_.erase(make_key(get_key_kind(set), identity));
    } else if (set == RecordSet::kAll) {
      index_.put(make_key(KeyKind::kRecord, identity), encode(new_value));
    } else if (!was_member) {
      index_.put(make_key(get_key_kind(set), identity), {});
    }
  }
  if (old_value.copy_id != 0 && old_value.copy_id != new_value.copy_id) {
    index_.put(make_key(KeyKind::kGarbage, {old_value.copy_id}), encode(old_value.copy_id));
  }

  count_record(old_value.record, ~std::uint64_t{0});
  count_record(new_value.record, 1);
  totals_.highest_completion_sequence =
      std::max(totals_.highest_completion_sequence, new_value.record.state.completion_sequence);
  index_.put(make_key(KeyKind::kTotals), encode(totals_));
  if (old_value.record.stored_size != new_value.record.stored_size) {
    std::uint64_t& byte_count = truck_bytes_[identity.truck];
    byte_count += new_value.record.stored_size - old_value.record.stored_size;
    index_.put(make_key(KeyKind::kTruckBytes, identity.truck), encode(byte_count));
  }
}

void RecordTable::count_record(const UploadRecord& record, std::uint64_t sign) {
  const UploadState& state = record.state;
  if (!state.is_live()) return;
  (state.is_complete() ? totals_.complete_count : totals_.partial_count) += sign;
  totals_.exported_count += state.export_record ? sign : 0;
  totals_.damaged_count += record.is_damaged ? sign : 0;
  totals_.stored_bytes += sign * record.stored_size;
}

Buffer RecordTable::get_metadata(const std::string& key) const {
  const auto entry = metadata_.find(key);
  return entry == metadata_.end() ? Buffer() : entry->second;
}

void RecordTable::put_metadata(std::string key, Buffer value, std::function<void()> on_durable) {
  if (value.empty()) {
    index_.erase(make_key(KeyKind::kMetadata, key));
  } else {
    index_.put(make_key(KeyKind::kMetadata, key), encode(value));
  }
  index_.commit(
      [this, key = std::move(key), value = std::move(value), on_durable = std::move(on_durable)] {
        if (value.empty()) {
          metadata_.erase(key);
        } else {
          metadata_[key] = value;
        }
        jobs_.post(on_durable);
      });
}

std::uint64_t RecordTable::get_truck_bytes(const std::string& truck) const {
  const auto entry = truck_bytes_.find(truck);
  return entry == truck_bytes_.end() ? 0 : entry->second;
}

}  // namespace haul::storage
