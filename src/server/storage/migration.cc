#include "server/storage/migration.h"

#include <spdlog/spdlog.h>

#include "server/storage/file_names.h"
#include "server/storage/format1_state.h"
#include "server/storage/scrubber.h"

namespace haul::storage {
namespace format1 {
namespace {

struct StoredExtent {
  Extent extent;
  HAUL_FIELDS(extent.segment_number, extent.position, extent.size, extent.crc32c)
};

struct HashState {
  std::array<std::uint32_t, 8> words{};
  Buffer partial_block;

  HAUL_FIELDS(words, partial_block)
};

struct Record {
  UploadIdentity identity;
  UploadState state;
  std::uint64_t stored_size = 0;
  bool is_verified = false;
  bool is_damaged = false;
  bool has_hash_mismatch = false;
  std::int64_t update_unix_seconds = 0;
  std::uint64_t copy_id = 0;
  std::optional<HashState> hash_state;  // Until the copy is verified.
  bool is_processed = false;

  HAUL_FIELDS(identity, state, stored_size, is_verified, is_damaged, has_hash_mismatch,
              update_unix_seconds, copy_id, hash_state, is_processed)
};

Copy migrate_copy(const Record& record) {
  const bool is_complete = record.state.completion_sequence > 0;
  if (is_complete && (record.identity.size == 0 || (record.is_verified && !record.is_damaged))) {
    return {VerifiedCopy{record.stored_size}};
  }
  if (record.stored_size == 0) return {};
  // A replica's verified copy without a completion has no Seal. A repair pass hashes it again.
  if (!record.hash_state) return {DamagedCopy{{record.stored_size, record.identity.sha256}}};
  Sha256State state{.words = record.hash_state->words, .byte_count = record.stored_size};
  const Buffer& block = record.hash_state->partial_block;
  std::copy_n(block.begin(), std::min(block.size(), state.partial_block.size()),
              state.partial_block.begin());
  if (record.is_damaged) return {DamagedCopy{{record.stored_size, state.compute_digest()}}};
  return {PrefixCopy{state}};
}

StoredRecord migrate_record(const Record& record) {
  return {.record = {.key = migrate_key(record.identity),
                     .state = migrate_state(record.identity, record.state),
                     .copy = migrate_copy(record),
                     .update_unix_seconds = record.update_unix_seconds},
          .copy_id = record.copy_id,
          .is_processed = record.is_processed};
}

template <typename Value>
Expected<Value> decode_value(const IndexEntry& entry) {
  std::optional<Value> value = decode<Value>(Bytes(entry.get_bytes()));
  if (value) return std::move(*value);
  return make_error(ErrorCause::kDamaged, "the index is damaged: a value of {} bytes is malformed",
                    entry.get_bytes().size());
}

}  // namespace
}  // namespace format1

namespace {

// Entries keep their sequence numbers, so that other replicas' change cursors stay valid.
class Migration {
 public:
  Migration(FileSystem& file_system, const RecoveredIndex& old_index, std::uint64_t table_bytes)
      : file_system_(file_system), old_index_(old_index), table_bytes_(table_bytes) {}

  Expected<> write_tables() {
    Expected<> result;
    HAUL_TRY(merge_entries(old_index_.memory_table.list_entries(), old_index_.tables, {},
                           [&](const IndexEntry& entry) {
                             if (entry.value.bytes && !entry.key.empty())
                               result = convert_entry(entry);
                             if (result && buffered_bytes_ >= table_bytes_)
                               result = flush_entries();
                             return result.has_value();
                           }));
    HAUL_TRY(result);
    for (const auto& [truck, usage] : truck_usages_) {
      add_entry(make_key(KeyKind::kTruckUsage, truck), old_index_.last_sequence,
                encode_tagged(usage));
    }
    add_entry(make_key(KeyKind::kTotals), old_index_.last_sequence, encode_tagged(totals_));
    return flush_entries();
  }

  void remove_tables() {
    for (const std::string& name : table_names_) file_system_.remove_file(name);
    file_system_.sync_directory();
  }

 private:
  Expected<> convert_entry(const IndexEntry& entry) {
    const auto keep_key = [&](Buffer value) {
      add_entry(entry.key, entry.value.sequence, std::move(value));
    };
    switch (static_cast<KeyKind>(entry.key.front())) {
      case KeyKind::kRecord:
        return format1::decode_value<format1::Record>(entry).map([&](const auto& record) {
          add_record(format1::migrate_record(record), entry.value.sequence);
        });
      case KeyKind::kExtent:
        return format1::decode_value<format1::StoredExtent>(entry)
            .map(encode_tagged<format1::StoredExtent>)
            .map(keep_key);
      case KeyKind::kSegment:
        return format1::decode_value<std::uint64_t>(entry)
            .map([](std::uint64_t count) { return encode_tagged(SegmentUsage{count}); })
            .map(keep_key);
      case KeyKind::kGarbage:
        keep_key({});
        return {};
      case KeyKind::kMetadata:
        if (entry.key == make_key(KeyKind::kMetadata, kScrubPositionKey)) return {};
        return format1::decode_value<Buffer>(entry).map(keep_key);
      case KeyKind::kTotals:  // The last copy id, and six numbers that the records determine.
        return format1::decode_value<std::array<std::uint64_t, 7>>(entry).map(
            [&](const auto& numbers) { totals_.last_copy_id = numbers[0]; });
      default:  // The records determine the sets and each truck's usage.
        return {};
    }
  }

  void add_record(const StoredRecord& stored, std::uint64_t sequence) {
    const upload::VersionKey& key = stored.record.key;
    add_entry(make_key(KeyKind::kRecord, key), sequence, encode_tagged(stored));
    for (const RecordSet set : kRecordSubsets) {
      if (stored.is_member(set)) add_entry(make_key(get_key_kind(set), key), sequence, {});
    }
    totals_.count_record(stored, kAdd);
    truck_usages_[key.truck].count_record(stored, kAdd);
  }

  void add_entry(std::string key, std::uint64_t sequence, Buffer value) {
    buffered_bytes_ += sizeof(IndexEntry) + key.size() + value.size();
    entries_.put_entry({std::move(key), {sequence, std::move(value)}});
  }

  // Each table stands for one journal record after the last one of format 1.
  Expected<> flush_entries() {
    table_names_.push_back(
        make_file_name(kTablePrefix, old_index_.next_table_number + table_names_.size()));
    const std::uint64_t sequence = old_index_.last_sequence + table_names_.size();
    HAUL_TRY(write_table(old_index_.table_context, table_names_.back(), std::exchange(entries_, {}),
                         {}, {}, sequence, sequence));
    buffered_bytes_ = 0;
    return {};
  }

  FileSystem& file_system_;
  const RecoveredIndex& old_index_;
  std::uint64_t table_bytes_;
  MemoryTable entries_;
  std::uint64_t buffered_bytes_ = 0;
  std::vector<std::string> table_names_;
  StoreTotals totals_;
  absl::btree_map<std::string, TruckUsage> truck_usages_;
};

}  // namespace

Expected<> migrate_directory(FileSystem& file_system, const StoreConfig& config) {
  Expected<DirectoryFormat> format = read_format_file(file_system);
  if (!format && format.error().cause == ErrorCause::kNotFound) return {};
  HAUL_TRY(format);
  if (format->version == kFormatVersion) return {};
  spdlog::info("migrating the index from format {} to format {}", format->version, kFormatVersion);
  if (format->version == 2) {
    format->had_format2 = true;
    return update_format_file(file_system, *format).map([](bool) {});
  }
  const Expected<RecoveredIndex> old_index = read_index(file_system, config, *format);
  HAUL_TRY(old_index);
  // read_index() has removed the tables of an interrupted migration, which must not reappear.
  HAUL_TRY(file_system.sync_directory());
  Migration migration(file_system, *old_index, 4 * config.journal_bytes);
  if (const Expected<> result = migration.write_tables(); !result) {
    migration.remove_tables();
    return make_error(result.error().cause, "cannot migrate the index, which stays in format 1: {}",
                      result.error().message);
  }
  return write_format_file(
      file_system, {.store_id = format->store_id, .migrated_sequence = old_index->last_sequence});
}

}  // namespace haul::storage
