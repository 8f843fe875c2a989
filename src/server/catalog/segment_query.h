// Reads of one truck's catalog segments. Each merges every segment of the given root or of a later
// one, or fails temporarily. See models/segment.m.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/text.h"
#include "server/catalog/list_filter.h"
#include "server/storage/proven_age.h"
#include "server/storage/record_store.h"

namespace haul::catalog {

struct CatalogedVersion {
  upload::VersionKey key;
  storage::UploadState state;     // Committed.
  Duration age{};                 // See storage/proven_age.h.
  std::uint64_t root_number = 0;  // Of the first root with its latest completion.
  // The segments no longer have its name. `state` is then only the tombstone.
  bool is_forgotten = false;
};

struct SegmentQuery {
  storage::AgedRoot root;
  std::optional<std::string> name;
  std::string name_prefix;
  std::optional<upload::VersionKey> after;
  std::optional<upload::VersionKey> last;  // Inclusive.
  ListFilter filter;
  std::size_t limit = storage::kMaxPageSize;
  bool includes_reservations = false;
};

// In key order, without forgotten versions.
struct SegmentPage {
  std::vector<CatalogedVersion> versions;
  bool is_truncated = false;  // Then `versions` is not empty.
};

// An element for each key of a lookup; empty if the segments lack it.
using CatalogedVersions = std::vector<std::optional<CatalogedVersion>>;

// The segments have this key, as forgotten, if a forgotten version had that name and content. A
// late DELETE may still reach the documented key of its object. See models/expiry.m.
inline upload::VersionKey make_content_marker(const upload::VersionKey& key,
                                              const Sha256Digest& sha256) {
  return {key.truck, key.name + to_hex(sha256), {}};
}

// The proven age of `merged`, which includes `cataloged` and `state`, whose age is `age`.
inline Duration merge_ages(const CatalogedVersion& cataloged, const storage::UploadState& state,
                           Duration age, const storage::UploadState& merged) {
  return std::max(storage::is_new_save(cataloged.state, merged) ? Duration() : cataloged.age,
                  storage::is_new_save(state, merged) ? Duration() : age);
}

}  // namespace haul::catalog
