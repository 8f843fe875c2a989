// The objects of a truck's catalog. Neither kind is ever replaced.
//
// A root names segments, and no file. A segment has compressed blocks of sorted entries, and then
// their index. Each object holds its bytes twice, since it is the only copy of its records.
//
// A *catalog time* counts proven milliseconds from the truck's first root. Each root adds the age
// of its predecessor's record, so no wall clock enters an entry's age.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "server/catalog/segment_query.h"
#include "server/exporter/core/keys.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

inline constexpr std::size_t kMaxSegmentEntryCount = 16'384;
inline constexpr std::size_t kMaxCatalogObjectSize = 64 * kMebibyte;  // Of a root or a checkpoint.

struct SegmentEntry {
  upload::VersionKey key;
  storage::UploadState state;
  std::int64_t save_time_ms = 0;   // The catalog time at which its age was 0.
  std::int64_t write_time_ms = 0;  // That of the root with this state.
  std::uint64_t root_number = 0;   // As in catalog::CatalogedVersion.

  HAUL_FIELDS(key, state, save_time_ms, write_time_ms, root_number)
};
using SegmentEntries = std::vector<SegmentEntry>;

// What a catalog::ListFilter needs to skip some entries.
struct EntryBounds {
  storage::TimeIndex times;
  std::optional<std::int64_t> first_save_time_ms;  // Of the live ones.
  std::uint64_t max_root_number = 0;

  [[nodiscard]] bool may_match(const catalog::ListFilter& filter, std::int64_t now_ms) const;
  HAUL_FIELDS(times, first_save_time_ms, max_root_number)
};

// Compressed bytes in the first half of a segment.
struct SegmentRange {
  std::uint64_t offset = 0;
  std::uint64_t size = 0;
  Sha256Digest sha256{};

  HAUL_FIELDS(offset, size, sha256)
};

struct BlockReference {
  SegmentRange range;
  upload::VersionKey first_key;
  upload::VersionKey last_key;
  Buffer name_filter;
  EntryBounds bounds;

  [[nodiscard]] bool may_have_name(std::uint64_t name_hash) const;
  HAUL_FIELDS(range, first_key, last_key, name_filter, bounds)
};

struct SegmentIndex {
  std::vector<BlockReference> blocks;
  HAUL_FIELDS(blocks)
};

struct SegmentBlock {
  SegmentEntries entries;
  HAUL_FIELDS(entries)
};

struct SegmentReference {
  std::uint64_t root_number = 0;  // It was written for that root.
  SegmentRange index;             // It ends the first half.
  std::uint64_t entry_count = 0;
  std::uint64_t version_count = 0;  // The live ones.
  // Its keys come from make_anonymous_key(), and other such segments may have them too. Any other
  // key is in one segment.
  bool is_anonymous = false;
  std::optional<std::int64_t>
      first_removal_time_ms;  // The lowest write_time_ms that is_forgettable().
  EntryBounds bounds;

  HAUL_FIELDS(root_number, index, entry_count, version_count, is_anonymous, first_removal_time_ms,
              bounds)
};

struct RootObject {
  std::string truck;
  storage::CatalogRoot summary;
  std::int64_t time_ms = 0;
  std::vector<SegmentReference> segments;
  std::uint64_t location = 0;  // The catalog::LocationHash of the archive that it was written to.

  // Sets the fields of `summary` that derive from `segments`.
  void update_summary();
  HAUL_FIELDS(truck, summary, time_ms, segments, location)
};

struct EncodedSegment {
  SegmentReference reference;
  Payload payload;
};

// The keys of a truck's roots descend, so the first one is the latest.
std::string make_root_object_key(const KeyLayout& layout, const std::string& truck,
                                 std::uint64_t number);
std::string make_root_prefix(const KeyLayout& layout, const std::string& truck);
std::string make_segment_key(const KeyLayout& layout, const std::string& truck,
                             const SegmentReference& segment);
std::string make_segment_prefix(const KeyLayout& layout, const std::string& truck);
// The hexadecimal number that starts the key's last component.
std::optional<std::uint64_t> parse_key_number(std::string_view key);

std::uint64_t hash_name(const std::string& name);
// Only who knows the name and the upload id can recognize it.
upload::VersionKey make_anonymous_key(const upload::VersionKey& key);
// Nothing in the archive needs its name: a reservation, or a purged tombstone that keeps no object.
bool is_forgettable(const SegmentEntry& entry);

// Precondition: `entries` ascend, and are not empty.
EncodedSegment encode_segment(std::span<const SegmentEntry> entries, std::uint64_t root_number,
                              bool is_anonymous);
// Empty if `bytes` are not those of `range`.
std::optional<Buffer> decompress_range(const SegmentRange& range, Bytes bytes);

// For a whole object: its SHA-256 and `content`, twice.
Payload seal_content(Bytes content);
// Empty if both halves are damaged.
std::optional<Bytes> unseal_content(Bytes object);

}  // namespace haul::exporter
