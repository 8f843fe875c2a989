#include "server/storage/schema.h"

#include <algorithm>

namespace haul::storage {
namespace {

void append_escaped(std::string& key, std::string_view text) {
  for (std::size_t end = 0; (end = text.find('\0')) != std::string_view::npos;) {
    key.append(text.substr(0, end + 1)).push_back('\xff');
    text.remove_prefix(end + 1);
  }
  key.append(text);
}

// A zero byte becomes 00 ff and the text ends with 00 01, which keeps the order of any two texts.
void append_text(std::string& key, std::string_view text) {
  append_escaped(key, text);
  key.append({'\0', '\1'});
}

bool consume_text(std::string_view& key, std::string& text) {
  while (key.size() >= 2) {
    const char character = key[0];
    const bool is_end = character == '\0' && key[1] == '\1';
    key.remove_prefix(character == '\0' ? 2 : 1);
    if (is_end) return true;
    text.push_back(character);
  }
  return false;
}

void append_number(std::string& key, std::uint64_t number) {
  std::array<std::uint8_t, sizeof(number)> bytes{};
  store_big_endian(bytes.data(), number);
  key.append(to_string_view(bytes));
}

}  // namespace

bool StoredRecord::is_member(RecordSet set) const {
  const bool has_ended = record.state.seal || record.state.removed_attempt.is_set() ||
                         record.state.has_pending_intent();
  switch (set) {
    case RecordSet::kAll:
      return !record.copy.is_absent() || record.state.latest_attempt.is_set() ||
             record.state != UploadState();
    case RecordSet::kUnprocessed:
      return !is_processed && has_ended;
    case RecordSet::kPartial:
      return !is_processed && !has_ended && !record.copy.is_absent();
    case RecordSet::kDamaged:
      return record.copy.is_damaged();
  }
  return false;
}

// The key is in the record and in one set, and every block is stored twice.
std::uint64_t estimate_index_bytes(const upload::VersionKey& key) {
  constexpr std::uint64_t kFixedBytes = 512;
  return kFixedBytes + 4 * (key.truck.size() + key.name.size());
}

void TruckUsage::count_record(const StoredRecord& stored, Sign sign) {
  if (!stored.is_member(RecordSet::kAll)) return;
  const std::uint64_t record_bytes = estimate_index_bytes(stored.record.key);
  index_bytes += sign * record_bytes;
  highest_epoch = std::max(highest_epoch, stored.record.state.get_highest_ordinal().get_epoch());
  if (stored.record.copy.is_absent()) return;
  // An empty copy cannot be evicted, so it counts until it is exported.
  const std::uint64_t stored_size = stored.record.copy.get_stored_size();
  if (stored_size == 0 && !stored.record.state.exports.empty()) return;
  const std::uint64_t counted_size = std::max(stored_size, record_bytes);
  copy_bytes += sign * counted_size;
  std::uint64_t excess_size = std::max(stored.padding_bytes, counted_size) - counted_size;
  // Release 0.2.0 drops the sum when it writes this entry.
  if (sign == kSubtract) excess_size = std::min(excess_size, excess_padding_bytes);
  excess_padding_bytes += sign * excess_size;
}

void StoreTotals::count_record(const StoredRecord& stored, Sign sign) {
  const auto count_if = [sign](bool condition) -> std::uint64_t { return condition ? sign : 0UL; };
  const UploadState& state = stored.record.state;
  damaged_count += count_if(stored.record.copy.is_damaged());
  stored_bytes += sign * stored.record.copy.get_stored_size();
  if (!state.is_live()) return;
  complete_count += count_if(state.is_complete());
  partial_count += count_if(!state.is_complete());
  const bool is_exported = state.find_object() != nullptr;
  exported_count += count_if(is_exported);
  export_lost_count +=
      count_if(!is_exported && std::ranges::any_of(state.exports, [&](const auto& object) {
        return object.status == ObjectStatus::kLost && !state.is_covered(object.attempt);
      }));
}

KeyKind get_key_kind(RecordSet set) {
  constexpr std::array kKinds{KeyKind::kRecord, KeyKind::kUnprocessed, KeyKind::kPartial,
                              KeyKind::kDamaged};
  return kKinds.at(static_cast<std::size_t>(set));
}

std::string make_key(KeyKind kind, std::string_view suffix) {
  return std::string(1, static_cast<char>(kind)).append(suffix);
}

std::string make_key(KeyKind kind, std::initializer_list<std::uint64_t> numbers) {
  std::string key = make_key(kind);
  for (const std::uint64_t number : numbers) append_number(key, number);
  return key;
}

std::string make_key(KeyKind kind, const upload::VersionKey& version_key) {
  std::string key = make_key(kind);
  key.reserve(version_key.truck.size() + version_key.name.size() + 24);
  append_text(key, version_key.truck);
  append_text(key, version_key.name);
  key.append(to_string_view(version_key.upload_id));
  return key;
}

std::optional<upload::VersionKey> parse_version_key(const std::string& key) {
  if (key.empty()) return std::nullopt;
  std::string_view rest = std::string_view(key).substr(1);
  upload::VersionKey version_key;
  if (!consume_text(rest, version_key.truck) || !consume_text(rest, version_key.name) ||
      !Decoder(to_bytes(rest)).read(version_key.upload_id)) {
    return std::nullopt;
  }
  return version_key;
}

Expected<StoredRecord> decode_record(upload::VersionKey key, Bytes bytes) {
  Expected<StoredRecord> stored = decode_index_value<StoredRecord>(bytes);
  if (stored) stored->record.key = std::move(key);
  return stored;
}

std::string make_purge_key(std::uint64_t sequence, const std::string& record_key) {
  return make_key(KeyKind::kPurge, {sequence}) + record_key;
}

std::string parse_purge_key(const std::string& key) {
  return key.substr(std::min(key.size(), sizeof(KeyKind) + sizeof(std::uint64_t)));
}

std::uint64_t parse_last_number(const std::string& key) {
  if (key.size() <= sizeof(std::uint64_t)) return 0;
  return load_big_endian<std::uint64_t>(to_bytes(key).last<sizeof(std::uint64_t)>().data());
}

KeyRange make_scan_range(const ScanQuery& query) {
  const KeyKind kind = get_key_kind(query.set);
  std::string prefix = make_key(kind);
  if (query.truck) append_text(prefix, *query.truck);
  if (query.truck && query.name) append_text(prefix, *query.name);
  if (query.truck && !query.name) append_escaped(prefix, query.name_prefix);
  KeyRange range = make_prefix_range(prefix);
  if (query.after) range.begin = std::max(range.begin, make_key(kind, *query.after) + '\0');
  range.changed_after = query.changed_after;
  return range;
}

}  // namespace haul::storage
