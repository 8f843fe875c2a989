#include "server/exporter/segment/segment_format.h"

#include <zstd.h>
#include <algorithm>
#include <bit>
#include <charconv>
#include <span>

#include "base/tagged_codec.h"
#include "server/catalog/catalog.h"
#include "server/exporter/core/version_rules.h"

namespace haul::exporter {
namespace {

constexpr std::size_t kMaxBlockEntryCount = 256;
constexpr std::size_t kBlockBytes = 256 * kKibibyte;  // A block ends once it has this size.
constexpr std::size_t kMaxDecompressedSize = 256 * kMebibyte;
constexpr std::size_t kFilterBytesPerName = 2;
constexpr int kFilterProbeCount = 11;
constexpr std::size_t kBlockRangeCount = 4;
constexpr std::size_t kSegmentRangeCount = 16;
constexpr std::size_t kRootRangeCount = 8;

// True if `predicate` accepts each byte index and bit mask of the name.
template <typename Predicate>
bool test_filter_bits(std::uint64_t name_hash, std::size_t filter_size, Predicate predicate) {
  for (int probe = 0; probe < kFilterProbeCount; ++probe) {
    const std::uint64_t bit = name_hash % (8 * filter_size);
    if (!predicate(bit / 8, static_cast<std::uint8_t>(1U << (bit % 8)))) return false;
    name_hash = std::rotl(name_hash * 0x9e3779b97f4a7c15, 32);
  }
  return true;
}

void lower_time(std::optional<std::int64_t>& lowest_ms,
                const std::optional<std::int64_t>& time_ms) {
  if (time_ms && (!lowest_ms || time_ms < lowest_ms)) lowest_ms = time_ms;
}

SegmentRange append_compressed(Buffer& output, const Buffer& content) {
  const std::size_t offset = output.size();
  output.resize(offset + ZSTD_compressBound(content.size()));
  const std::size_t size = ZSTD_compress(output.data() + offset, output.size() - offset,
                                         content.data(), content.size(), 1);
  HAUL_CHECK(ZSTD_isError(size) == 0);
  output.resize(offset + size);
  return {offset, size, compute_sha256(Bytes(output).subspan(offset))};
}

BlockReference describe_block(std::span<const SegmentEntry> entries) {
  BlockReference block{.first_key = entries.front().key,
                       .last_key = entries.back().key,
                       .name_filter = Buffer(entries.size() * kFilterBytesPerName)};
  for (const SegmentEntry& entry : entries) {
    test_filter_bits(hash_name(entry.key.name), block.name_filter.size(),
                     [&](std::size_t index, std::uint8_t mask) {
                       block.name_filter[index] |= mask;
                       return true;
                     });
    catalog::add_times(block.bounds.times, catalog::make_catalog_entry(entry.key, entry.state, 0));
    if (entry.state.is_live()) lower_time(block.bounds.first_save_time_ms, entry.save_time_ms);
    block.bounds.max_root_number = std::max(block.bounds.max_root_number, entry.root_number);
  }
  return block;
}

Payload duplicate_bytes(Buffer bytes) {
  const std::size_t size = bytes.size();
  bytes.resize(2 * size);
  std::copy_n(bytes.begin(), size, bytes.begin() + static_cast<std::ptrdiff_t>(size));
  return Payload::create(std::move(bytes));
}

}  // namespace

bool EntryBounds::may_match(const catalog::ListFilter& filter, std::int64_t now_ms) const {
  return filter.may_match(times) && max_root_number > filter.after_root_number &&
         (filter.min_age == 0ms ||
          (first_save_time_ms && now_ms - *first_save_time_ms >= filter.min_age.count()));
}

bool BlockReference::may_have_name(std::uint64_t name_hash) const {
  return name_filter.empty() ||
         test_filter_bits(name_hash, name_filter.size(), [&](std::size_t index, std::uint8_t mask) {
           return (name_filter[index] & mask) != 0;
         });
}

void RootObject::update_summary() {
  std::optional<std::int64_t> first_removal_time_ms;
  summary.version_count = 0;
  summary.times = {};
  for (const SegmentReference& segment : segments) {
    summary.version_count += segment.version_count;
    catalog::add_times(summary.times, segment.bounds.times);
    lower_time(first_removal_time_ms, segment.first_removal_time_ms);
  }
  catalog::limit_range_count(summary.times, kRootRangeCount);
  summary.removal_age_ms.reset();
  if (first_removal_time_ms) summary.removal_age_ms = time_ms - *first_removal_time_ms;
}

std::string make_root_prefix(const KeyLayout& layout, const std::string& truck) {
  return layout.make_catalog_prefix(truck) + "roots/";
}

std::string make_root_object_key(const KeyLayout& layout, const std::string& truck,
                                 std::uint64_t number) {
  return fmt::format("{}{:016x}", make_root_prefix(layout, truck), ~number);
}

std::string make_segment_prefix(const KeyLayout& layout, const std::string& truck) {
  return layout.make_catalog_prefix(truck) + "segments/";
}

std::string make_segment_key(const KeyLayout& layout, const std::string& truck,
                             const SegmentReference& segment) {
  return fmt::format("{}{:016x}-{:.32}", make_segment_prefix(layout, truck), segment.root_number,
                     to_hex(segment.index.sha256));
}

std::optional<std::uint64_t> parse_key_number(std::string_view key) {
  const std::string_view digits = key.substr(key.rfind('/') + 1, 16);
  std::uint64_t number = 0;
  const char* end = std::from_chars(digits.data(), digits.data() + digits.size(), number, 16).ptr;
  return end - digits.data() == 16 ? std::optional(number) : std::nullopt;
}

std::uint64_t hash_name(const std::string& name) {
  return load_big_endian<std::uint64_t>(compute_sha256(to_bytes(name)).data());
}

upload::VersionKey make_anonymous_key(const upload::VersionKey& key) {
  const Sha256Digest sha256 = compute_sha256(encode_tagged(key));
  return {key.truck, std::string(to_string_view(Bytes(sha256).first(16))), {}};
}

bool is_forgettable(const SegmentEntry& entry) {
  const storage::UploadState& state = entry.state;
  return storage::is_reservation_key(entry.key) ||
         (state.is_removed() && !state.kept_attempt.is_set() && !needs_purge(state));
}

EncodedSegment encode_segment(std::span<const SegmentEntry> entries, std::uint64_t root_number,
                              bool is_anonymous) {
  SegmentReference segment{
      .root_number = root_number, .entry_count = entries.size(), .is_anonymous = is_anonymous};
  SegmentIndex index;
  Buffer output;
  for (std::size_t first = 0, end = 0; first < entries.size(); first = end) {
    // In the tagged encoding, the concatenation of two blocks is the block of all their entries.
    Buffer content;
    for (;
         end < entries.size() && end - first < kMaxBlockEntryCount && content.size() < kBlockBytes;
         ++end) {
      const SegmentEntry& entry = entries[end];
      HAUL_CHECK(end == 0 || entries[end - 1].key < entry.key);
      append_tagged(content, SegmentBlock{{entry}});
      segment.version_count += entry.state.is_live() ? 1 : 0;
      if (!is_anonymous && is_forgettable(entry))
        lower_time(segment.first_removal_time_ms, entry.write_time_ms);
    }
    BlockReference& block =
        index.blocks.emplace_back(describe_block(entries.subspan(first, end - first)));
    block.range = append_compressed(output, content);
    catalog::add_times(segment.bounds.times, block.bounds.times);
    catalog::limit_range_count(block.bounds.times, kBlockRangeCount);
    lower_time(segment.bounds.first_save_time_ms, block.bounds.first_save_time_ms);
    segment.bounds.max_root_number =
        std::max(segment.bounds.max_root_number, block.bounds.max_root_number);
  }
  catalog::limit_range_count(segment.bounds.times, kSegmentRangeCount);
  segment.index = append_compressed(output, encode_tagged(index));
  return {std::move(segment), duplicate_bytes(std::move(output))};
}

std::optional<Buffer> decompress_range(const SegmentRange& range, Bytes bytes) {
  if (compute_sha256(bytes) != range.sha256) return std::nullopt;
  const std::uint64_t size = ZSTD_getFrameContentSize(bytes.data(), bytes.size());
  if (size > kMaxDecompressedSize) return std::nullopt;
  Buffer content(size);
  if (ZSTD_decompress(content.data(), content.size(), bytes.data(), bytes.size()) != size)
    return std::nullopt;
  return content;
}

Payload seal_content(Bytes content) {
  const Sha256Digest sha256 = compute_sha256(content);
  Buffer bytes(sha256.size() + content.size());
  std::ranges::copy(content, std::ranges::copy(sha256, bytes.begin()).out);
  return duplicate_bytes(std::move(bytes));
}

std::optional<Bytes> unseal_content(Bytes object) {
  for (const Bytes half : {object.first(object.size() / 2), object.last(object.size() / 2)}) {
    if (half.size() < sizeof(Sha256Digest)) break;
    const Bytes content = half.subspan(sizeof(Sha256Digest));
    if (std::ranges::equal(compute_sha256(content), half.first(sizeof(Sha256Digest))))
      return content;
  }
  return std::nullopt;
}

}  // namespace haul::exporter
