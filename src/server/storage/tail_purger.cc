#include "server/storage/tail_purger.h"

#include "server/storage/extent_io.h"

namespace haul::storage {
namespace {

constexpr const char* kFinishedKey = "segment-tails-purged";
constexpr std::size_t kPageSize = 4096;

}  // namespace

void TailPurger::start_purge() {
  if (!parts_.index.is_recovery_final() || !metadata_.get_metadata(kFinishedKey).empty()) {
    return;
  }
  first_new_number_ = parts_.data_log.get_next_segment_number();
  scan_extents(make_prefix_range(make_key(KeyKind::kExtent)));
}

void TailPurger::scan_extents(const KeyRange& range) {
  parts_.index.scan(range, kPageSize, [this, range](const Expected<IndexPage>& page) {
    if (!page) return;
    for (const IndexEntry& entry : page->entries) {
      const Expected<Extent> extent = decode_index_value<Extent>(entry.get_bytes());
      if (!extent) return;
      if (extent->segment_number >= first_new_number_) continue;
      std::uint64_t& end_position = end_positions_[extent->segment_number];
      end_position = std::max(end_position, extent->position + round_up(extent->size));
    }
    page->last_key ? scan_extents({*page->last_key + '\0', range.end}) : punch_tails();
  });
}

void TailPurger::punch_tails() {
  if (end_positions_.empty())
    return metadata_.put_metadata(kFinishedKey, {1}, [](const Expected<>&) {});
  const auto [number, position] = *end_positions_.begin();
  end_positions_.erase(number);
  parts_.jobs.submit(std::bind_front(punch_tail, std::ref(file_system_), number, position),
                     [this](const Expected<>& result) {
                       if (result || result.error().cause == ErrorCause::kNotFound) punch_tails();
                     });
}

}  // namespace haul::storage
