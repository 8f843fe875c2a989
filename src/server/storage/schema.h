// What the index holds. The first byte of a key is its KeyKind; values use base/tagged_codec.h.
#pragma once

#include "base/tagged_codec.h"
#include "server/storage/index.h"
#include "server/storage/record_store.h"

namespace haul::storage {

enum class KeyKind : char {
  kRecord = 'r',       // Version key: StoredRecord.
  kUnprocessed = 'u',  // Version key: nothing. This kind and the next two are RecordSets.
  kPartial = 'p',
  kDamaged = 'd',
  kExtent = 'x',       // Copy id and the offset in the copy at which the extent ends: Extent.
  kGarbage = 'g',      // Copy id of a dropped copy whose extents still exist: nothing.
  kPurge = 'e',        // See make_purge_key(): nothing.
  kSegment = 's',      // Segment number: SegmentUsage.
  kTruckUsage = 't',   // Truck: TruckUsage.
  kCatalogRoot = 'C',  // Truck: StoredRoot.
  kTotals = 'n',       // Nothing: StoreTotals.
  kMetadata = 'm',     // A caller's key: its bytes, without an encoding.
};

inline constexpr std::array kRecordSubsets{RecordSet::kUnprocessed, RecordSet::kPartial,
                                           RecordSet::kDamaged};

struct StoredRecord {
  UploadRecord record;        // Its key is stored only in the index key.
  std::uint64_t copy_id = 0;  // Names this disk's extents of the version; 0 if it has none.
  bool is_processed = false;
  std::uint64_t padding_bytes = 0;  // After its extents. Release 0.2.0 did not count it.

  [[nodiscard]] bool is_member(RecordSet set) const;

  HAUL_FIELDS(record.state, record.copy.state, record.update_unix_seconds, copy_id, is_processed,
              padding_bytes, record.age_anchor_ns, record.provenance, record.staging_attempt)
  bool operator==(const StoredRecord&) const = default;
};

// Consecutive bytes of one copy. It starts on a block boundary and shares no block.
struct Extent {
  std::uint64_t segment_number = 0;
  std::uint64_t position = 0;
  std::uint32_t size = 0;
  std::uint32_t crc32c = 0;
  PrefixDigest end_digest = 0;  // Of the copy up to the end of this extent.

  HAUL_FIELDS(segment_number, position, size, crc32c, end_digest)
};

struct SegmentUsage {
  std::uint64_t extent_count = 0;
  // The end of the last extent, while the file may have unindexed bytes after it; otherwise 0.
  std::uint64_t tail_position = 0;

  HAUL_FIELDS(extent_count, tail_position)
};

// Adds a record to a sum, or, wrapping around, subtracts it.
enum Sign : std::uint64_t { kAdd = 1, kSubtract = UINT64_MAX };

// About the disk space that the record of `key` takes in the index.
std::uint64_t estimate_index_bytes(const upload::VersionKey& key);

struct TruckUsage {
  std::uint64_t copy_bytes = 0;     // For the quota. A copy counts at least as much as its record.
  std::uint64_t index_bytes = 0;    // Of all records, with or without a copy.
  std::uint64_t highest_epoch = 0;  // Never decreases.
  // For the quota too. A copy that has more padding than bytes counts as its padding.
  std::uint64_t excess_padding_bytes = 0;

  void count_record(const StoredRecord& stored, Sign sign);

  HAUL_FIELDS(copy_bytes, index_bytes, highest_epoch, excess_padding_bytes)
  bool operator==(const TruckUsage&) const = default;
};

// A copy of the highest root that a record of the truck has had. It outlives that record.
struct StoredRoot {
  CatalogRoot root;
  std::int64_t age_anchor_ns = 0;

  HAUL_FIELDS(root, age_anchor_ns)
};

struct StoreTotals {
  std::uint64_t last_copy_id = 0;
  std::uint64_t complete_count = 0;
  std::uint64_t partial_count = 0;
  std::uint64_t exported_count = 0;
  std::uint64_t export_lost_count = 0;
  std::uint64_t damaged_count = 0;
  std::uint64_t stored_bytes = 0;
  std::int64_t uptime_ns = 0;  // See UptimeCounter.

  void count_record(const StoredRecord& stored, Sign sign);

  HAUL_FIELDS(last_copy_id, complete_count, partial_count, exported_count, export_lost_count,
              damaged_count, stored_bytes, uptime_ns)
};

KeyKind get_key_kind(RecordSet set);
std::string make_key(KeyKind kind, std::string_view suffix = {});
std::string make_key(KeyKind kind, std::initializer_list<std::uint64_t> numbers);
// Sorts as VersionKey does.
std::string make_key(KeyKind kind, const upload::VersionKey& version_key);
std::optional<upload::VersionKey> parse_version_key(const std::string& key);
// Marks the earlier values of `record_key` for IndexPurger. `sequence` tells two deletions apart.
// An empty `record_key` requests a compaction.
std::string make_purge_key(std::uint64_t sequence, const std::string& record_key);
// Returns the record key.
std::string parse_purge_key(const std::string& key);
// The number at the end of a key; 0 if the key is too short.
std::uint64_t parse_last_number(const std::string& key);
KeyRange make_scan_range(const ScanQuery& query);

// Allocates once, and no more than the index then keeps.
template <typename Value>
Buffer encode_index_value(const Value& value) {
  thread_local Buffer encoded;
  encoded.clear();
  append_tagged(encoded, value);
  return encoded;
}

template <typename Value>
Expected<Value> decode_index_value(Bytes bytes) {
  std::optional<Value> value = decode_tagged<Value>(bytes);
  if (value) return std::move(*value);
  return make_error(ErrorCause::kDamaged, "the index is damaged: a value of {} bytes is malformed",
                    bytes.size());
}

Expected<StoredRecord> decode_record(upload::VersionKey key, Bytes bytes);

// Blocks, so it is for start-up. Calls `visitor` with each key of `kind` and its value.
template <typename Value, typename Visitor>
Expected<> load_values(const Index& index, KeyKind kind, Visitor visitor) {
  const auto entries = index.load_prefix(make_key(kind));
  HAUL_TRY(entries);
  for (const IndexEntry& entry : *entries) {
    if constexpr (std::same_as<Value, Buffer>) {
      visitor(entry.key, entry.get_bytes());
    } else {
      Expected<Value> value = decode_index_value<Value>(entry.get_bytes());
      HAUL_TRY(value);
      visitor(entry.key, std::move(*value));
    }
  }
  return {};
}

}  // namespace haul::storage
