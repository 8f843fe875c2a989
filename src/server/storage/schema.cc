#include "server/storage/schema.h"

#include <algorithm>

namespace haul::storage {
namespace {

// A zero byte becomes 00 ff and the text ends with 00 01, which keeps the order of any two texts.
void append_text(std::string& key, std::string_view text) {
  for (const char character : text) {
    key.push_back(character);
    if (character == '\0') key.push_back('\xff');
  }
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

Sha256State StoredRecord::get_hash_state() const {
  if (!hash_state) return {};
  Sha256State state{.words = hash_state->words, .byte_count = record.stored_size};
  std::copy_n(hash_state->partial_block.begin(),
              std::min(hash_state->partial_block.size(), state.partial_block.size()),
              state.partial_block.begin());
  return state;
}

void StoredRecord::set_hash_state(const Sha256State& state) {
  const Bytes partial_block =
      Bytes(state.partial_block).first(state.byte_count % state.partial_block.size());
  hash_state = {state.words, {partial_block.begin(), partial_block.end()}};
}

bool StoredRecord::is_member(RecordSet set) const {
  const bool is_complete = record.state.is_complete();
  switch (set) {
    case RecordSet::kAll:
      return record.state.generation > 0;
    case RecordSet::kUnprocessed:
      if (record.state.generation > 0 && !record.state.is_live()) return !is_processed;
      return !is_processed && is_complete && (record.is_verified || record.is_fully_exported());
    case RecordSet::kPartial:
      return !is_processed && !is_complete && record.stored_size > 0;
    case RecordSet::kDamaged:
      return record.is_damaged;
  }
  return false;
}

void StoredRecord::clear_copy() {
  copy_id = 0;
  hash_state.reset();
  record.stored_size = 0;
  record.is_verified = false;
  record.is_damaged = false;
}

void StoredRecord::merge_state(const UploadState& state) {
  const UploadState merged = merge_states(record.state, state);
  if (!merged.is_live() || merged.generation != record.state.generation) {
    clear_copy();
    record.has_hash_mismatch = false;
  }
  if (merged.generation != record.state.generation || merged.is_live() != record.state.is_live() ||
      merged.completion_sequence != record.state.completion_sequence) {
    is_processed = false;
  }
  record.state = merged;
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

std::string make_key(KeyKind kind, const UploadIdentity& identity) {
  std::string key = make_key(kind);
  key.reserve(identity.truck.size() + identity.name.size() + 48);
  append_text(key, identity.truck);
  append_text(key, identity.name);
  append_number(key, identity.size);
  return key.append(to_string_view(identity.sha256));
}

std::optional<UploadIdentity> parse_identity_key(const std::string& key) {
  if (key.empty()) return std::nullopt;
  std::string_view rest = std::string_view(key).substr(1);
  UploadIdentity identity;
  if (!consume_text(rest, identity.truck) || !consume_text(rest, identity.name)) {
    return std::nullopt;
  }
  Decoder decoder(to_bytes(rest));
  if (!decoder.read(identity.size) || !decoder.read(identity.sha256)) return std::nullopt;
  return identity;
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
  KeyRange range = make_prefix_range(prefix);
  if (query.after) range.begin = std::max(range.begin, make_key(kind, *query.after) + '\0');
  range.changed_after = query.changed_after;
  return range;
}

}  // namespace haul::storage
