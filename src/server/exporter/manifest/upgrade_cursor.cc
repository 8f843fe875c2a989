#include "server/exporter/manifest/upgrade_cursor.h"

#include <algorithm>
#include <charconv>
#include <string>

#include "base/codec.h"
#include "base/tagged_codec.h"
#include "server/exporter/manifest/manifest.h"

namespace haul::exporter {
namespace {

// In the store's metadata. Earlier releases wrote the first two, as manifest keys.
constexpr const char* kLastManifestKey = "export_last_manifest";
constexpr const char* kMedianManifestKey = "export_median_manifest";
constexpr const char* kUnverifiedUpgradeKey = "export_unverified_upgrade";
constexpr const char* kReadNumberKey = "export_upgrade_position";
constexpr const char* kUpgradeSequenceKey = "export_upgrade_sequence";
// Members of those releases wrote no manifest this far below a time that another one had stored.
constexpr std::uint64_t kMaxSkewMilliseconds = 60'000;

std::uint64_t get_stored_number(const Context& context, const char* name) {
  const std::string key(to_string_view(context.store.get_metadata(name)));
  const catalog::ManifestCursor position = get_manifest_position(key);
  return key.starts_with(context.archive.get_layout().get_manifest_prefix()) &&
                 position.stream == catalog::kTimeKeyedStream
             ? position.number
             : 0;
}

}  // namespace

bool has_upgrade_cursor(const storage::MetadataStore& store) {
  return !store.get_metadata(kLastManifestKey).empty();
}

// A single server has read the later manifests before it wrote one, so its times always ascend.
UpgradeCursor get_upgrade_cursor(const Context& context) {
  const std::uint64_t last_number = get_stored_number(context, kLastManifestKey);
  if (context.is_single_server) return {last_number, last_number};
  const std::uint64_t median_number = get_stored_number(context, kMedianManifestKey);
  const std::uint64_t number =
      std::min(last_number, median_number > 0 ? median_number : UINT64_MAX);
  const auto position =
      decode_tagged<catalog::ManifestCursor>(Bytes(context.store.get_metadata(kReadNumberKey)));
  return {last_number, number - std::min(number, kMaxSkewMilliseconds),
          position ? position->number : 0};
}

// If the write fails, a restart only repeats reads.
void store_read_number(Context& context, std::uint64_t number) {
  if (context.store.is_disk_full()) return;
  context.store.put_metadata(
      kReadNumberKey, encode_tagged(catalog::ManifestCursor{catalog::kTimeKeyedStream, number}),
      [](const Expected<>&) {});
}

// Its put precedes every change of a record.
std::uint64_t load_upgrade_sequence(Context& context) {
  if (!has_upgrade_cursor(context.store)) return 0;
  const Buffer stored = context.store.get_metadata(kUpgradeSequenceKey);
  if (!stored.empty()) return decode<std::uint64_t>(stored).value_or(0);
  const std::uint64_t sequence = context.store.get_change_sequence();
  context.store.put_metadata(kUpgradeSequenceKey, encode(sequence), [](const Expected<>&) {});
  return sequence;
}

void ReferencedManifests::add_reference(const storage::ManifestReference& reference) {
  if (reference.stream == catalog::kTimeKeyedStream)
    hashes_.insert(load_big_endian<std::uint64_t>(reference.sha256.data()));
}

void ReferencedManifests::remove_reference(const storage::ManifestReference& reference) {
  hashes_.erase(load_big_endian<std::uint64_t>(reference.sha256.data()));
}

bool ReferencedManifests::contains(const std::string& manifest_key) const {
  constexpr std::size_t kDigitCount = 2 * sizeof(Sha256Digest);
  if (hashes_.empty() || manifest_key.size() < kDigitCount ||
      get_manifest_position(manifest_key).stream != catalog::kTimeKeyedStream)
    return false;
  const char* digits = manifest_key.data() + manifest_key.size() - kDigitCount;
  std::uint64_t hash = 0;
  std::from_chars(digits, digits + 2 * sizeof(hash), hash, 16);
  return hashes_.contains(hash);
}

bool check_upgrade_cursor(Context& context) {
  if (!context.store.get_metadata(kUnverifiedUpgradeKey).empty()) return false;
  if (context.is_single_server || !context.coordinator.may_lack_history() ||
      !has_upgrade_cursor(context.store)) {
    return true;
  }
  context.store.put_metadata(kUnverifiedUpgradeKey, {1}, [](const Expected<>&) {});
  return false;
}

}  // namespace haul::exporter
