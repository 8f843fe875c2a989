// What the index holds. The first byte of a key is its KeyKind; values use base/codec.h.
#pragma once

#include "server/storage/index.h"
#include "server/storage/store.h"

namespace haul::storage {

enum class KeyKind : char {
  kRecord = 'r',       // Identity: StoredRecord.
  kUnprocessed = 'u',  // Identity: nothing. This kind and the next two are RecordSets.
  kPartial = 'p',
  kDamaged = 'd',
  kExtent = 'x',      // Copy id and the upload offset at which the extent ends: Extent.
  kGarbage = 'g',     // Copy id of a dropped copy whose extents still exist: the same id.
  kSegment = 's',     // Segment number: the count of its extents.
  kTruckBytes = 't',  // Truck: its stored bytes.
  kTotals = 'n',      // Nothing: StoreTotals.
  kMetadata = 'm',    // A caller's key: its value.
};

struct StoredHashState {
  std::array<std::uint32_t, 8> words{};
  Buffer partial_block;

  HAUL_FIELDS(words, partial_block)
  bool operator==(const StoredHashState&) const = default;
};

struct StoredRecord {
  UploadRecord record;
  std::uint64_t copy_id = 0;  // Names this disk's extents of the upload; 0 if it has none.
  std::optional<StoredHashState> hash_state;  // After stored_size bytes, until verified.
  bool is_processed = false;

  [[nodiscard]] Sha256State get_hash_state() const;
  void set_hash_state(const Sha256State& state);
  [[nodiscard]] bool is_member(RecordSet set) const;
  // Forgets this disk's copy.
  void clear_copy();
  // Applies merge_states(), and clears the copy of a generation that is no longer live.
  void merge_state(const UploadState& state);

  HAUL_FIELDS(record, copy_id, hash_state, is_processed)
  bool operator==(const StoredRecord&) const = default;
};

// Consecutive bytes of one upload. It starts on a block boundary and shares no block.
struct Extent {
  std::uint64_t segment_number = 0;
  std::uint64_t position = 0;
  std::uint32_t size = 0;
  std::uint32_t crc32c = 0;

  HAUL_FIELDS(segment_number, position, size, crc32c)
};

struct StoreTotals {
  std::uint64_t last_copy_id = 0;
  std::uint64_t highest_completion_sequence = 0;
  std::uint64_t complete_count = 0;
  std::uint64_t partial_count = 0;
  std::uint64_t exported_count = 0;
  std::uint64_t damaged_count = 0;
  std::uint64_t stored_bytes = 0;

  HAUL_FIELDS(last_copy_id, highest_completion_sequence, complete_count, partial_count,
              exported_count, damaged_count, stored_bytes)
};

KeyKind get_key_kind(RecordSet set);
std::string make_key(KeyKind kind, std::string_view suffix = {});
std::string make_key(KeyKind kind, std::initializer_list<std::uint64_t> numbers);
// Sorts as UploadIdentity does.
std::string make_key(KeyKind kind, const UploadIdentity& identity);
std::optional<UploadIdentity> parse_identity_key(const std::string& key);
// The number at the end of a key; 0 if the key is too short.
std::uint64_t parse_last_number(const std::string& key);
KeyRange make_scan_range(const ScanQuery& query);

template <typename Value>
Expected<Value> decode_index_value(const Buffer& bytes) {
  std::optional<Value> value = decode<Value>(Bytes(bytes));
  if (value) return std::move(*value);
  return make_error(ErrorCause::kFailed, "the index is damaged: a value of {} bytes is malformed",
                    bytes.size());
}

// Blocks, so it is for start-up. Calls `visitor` with each key of `kind` and its value.
template <typename Value, typename Visitor>
Expected<> load_values(const Index& index, KeyKind kind, Visitor visitor) {
  const auto entries = index.load_prefix(make_key(kind));
  HAUL_TRY(entries);
  for (const IndexEntry& entry : *entries) {
    Expected<Value> value = decode_index_value<Value>(entry.get_bytes());
    HAUL_TRY(value);
    visitor(entry.key, std::move(*value));
  }
  return {};
}

}  // namespace haul::storage
