// Finds the manifests that lie beyond a disk's cursors, without listing the others.
#pragma once

#include <string>
#include <vector>

#include "server/exporter/core/keys.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

// Lists one range of keys in order. After each page it skips to the cursor of the stream in which
// the page ends, so a stream costs at most one request beyond its unread manifests, and none once
// its manifests are deleted.
class ManifestListing {
 public:
  // The ranges of one cluster's manifests, which may be listed concurrently.
  static std::vector<ManifestListing> plan_listings(const KeyLayout& layout,
                                                    const catalog::ManifestCursors& cursors);
  static ManifestListing plan_format1_listing() { return {{}, kFormat1ManifestDirectory}; }

  [[nodiscard]] bool is_finished() const { return is_finished_; }
  void list_page(Target& target, Callback<KeyPage> callback) const;
  // Advances past `page`, and returns its manifests that are beyond `cursors`.
  std::vector<std::string> select_keys(const KeyPage& page,
                                       const catalog::ManifestCursors& cursors);

 private:
  ManifestListing(const KeyLayout& layout, std::string prefix)
      : layout_(layout), prefix_(std::move(prefix)) {}

  KeyLayout layout_;
  std::string prefix_;
  std::string last_key_;
  std::string end_key_;  // Exclusive. If empty, the range ends with `prefix_`.
  bool is_finished_ = false;
};

}  // namespace haul::exporter
