#include "server/exporter/manifest/manifest_listing.h"

#include <algorithm>
#include <string_view>

#include "server/exporter/manifest/manifest.h"

namespace haul::exporter {
namespace {

// With this many streams, each first digit of their ids has its own range.
constexpr std::size_t kMinSplitStreamCount = 8;

bool ends_with_hash(std::string_view key) {
  constexpr std::size_t kHashLength = 2 * sizeof(Sha256Digest);
  return key.size() - (key.find_last_not_of("0123456789abcdef") + 1) >= kHashLength;
}

// Below every key of the manifests after `cursor`, and above the others of its stream.
std::string make_cursor_key(const KeyLayout& layout, const catalog::ManifestCursor& cursor) {
  return make_manifest_key(layout, {.number = cursor.number + 1, .stream = cursor.stream});
}

}  // namespace

std::vector<ManifestListing> ManifestListing::plan_listings(
    const KeyLayout& layout, const catalog::ManifestCursors& cursors) {
  const std::string stream_prefix = layout.get_stream_prefix();
  std::vector<ManifestListing> listings{{layout, layout.get_manifest_prefix()}};
  listings.front().end_key_ = stream_prefix;
  if (const auto cursor = cursors.find(catalog::kTimeKeyedStream); cursor != cursors.end()) {
    listings.front().last_key_ = make_cursor_key(layout, {cursor->first, cursor->second});
  }
  if (cursors.size() < kMinSplitStreamCount) {
    listings.push_back({layout, stream_prefix});
    return listings;
  }
  for (const char digit : std::string_view("0123456789abcdef")) {
    listings.push_back({layout, stream_prefix + digit});
  }
  return listings;
}

void ManifestListing::list_page(Target& target, Callback<KeyPage> callback) const {
  target.list_objects(prefix_, last_key_, std::move(callback));
}

std::vector<std::string> ManifestListing::select_keys(const KeyPage& page,
                                                      const catalog::ManifestCursors& cursors) {
  is_finished_ = !page.is_truncated;
  std::vector<std::string> keys;
  for (const std::string& key : page.keys) {
    if (!end_key_.empty() && key >= end_key_) {
      is_finished_ = true;
      break;
    }
    last_key_ = std::max(last_key_, key);
    // Some S3 tools create empty objects for directories, and NFS leaves files of its own.
    if (!ends_with_hash(key)) continue;
    const catalog::ManifestCursor position = get_manifest_position(key);
    const auto cursor = cursors.find(position.stream);
    if (cursor != cursors.end() && position.number != 0 && position.number <= cursor->second) {
      last_key_ = std::max(last_key_, make_cursor_key(layout_, {cursor->first, cursor->second}));
    } else {
      keys.push_back(key);
    }
  }
  return keys;
}

}  // namespace haul::exporter
