#include "server/exporter/manifest/upgrade_cursor.h"

#include <algorithm>
#include <string>

#include "base/tagged_codec.h"
#include "server/exporter/manifest/manifest.h"

namespace haul::exporter {
namespace {

// In the store's metadata. Earlier releases wrote the first two, as manifest keys.
constexpr const char* kLastManifestKey = "export_last_manifest";
constexpr const char* kMedianManifestKey = "export_median_manifest";
constexpr const char* kReadNumberKey = "export_upgrade_position";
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

}  // namespace haul::exporter
