#include "server/storage/index_table.h"

#include <algorithm>

#include "base/random.h"
#include "server/storage/file_names.h"

namespace haul::storage {
namespace {

constexpr std::size_t kBlockPayloadSize = 16 * kKibibyte - kFrameHeaderSize;
// A partition repeats the last key of each block, so long keys get larger blocks.
constexpr std::size_t kMinBlockSizePerKeyByte = 32;
constexpr std::size_t kBlocksPerPartition = 64;
constexpr std::size_t kWriteSize = kMebibyte;
// About 0.3% false positives.
constexpr std::size_t kBloomBitsPerKey = 12;
constexpr int kBloomProbeCount = 7;

// The last frame of the file.
struct TableTrailer {
  std::uint64_t summary_offset = 0;
  std::uint32_t summary_frame_size = 0;

  HAUL_FIELDS(summary_offset, summary_frame_size)
};

struct Format1Summary {
  TableSummary summary;
  TablePartition partition;

  HAUL_FIELDS(summary.first_sequence, summary.last_sequence, summary.entry_count, partition)
};

// The first frame that can hold `key` or a later key; the frame count if there is none.
std::size_t find_frame(const std::vector<TableFrame>& frames, const std::string& key) {
  return std::ranges::lower_bound(frames, key, {}, &TableFrame::last_key) - frames.begin();
}

// The probe positions are part of the file format.
template <typename Predicate>
bool test_bloom_bits(std::uint32_t key_crc32c, std::size_t filter_size, Predicate predicate) {
  SeededRandom positions(key_crc32c);
  for (int probe = 0; probe < kBloomProbeCount; ++probe) {
    const std::uint64_t bit = positions.draw_below(filter_size * 8);
    if (!predicate(bit / 8, static_cast<std::uint8_t>(1U << (bit % 8)))) return false;
  }
  return true;
}

tl::unexpected<Error> make_malformed_error(const std::string& name, std::uint64_t offset) {
  return make_error(ErrorCause::kDamaged,
                    "the index is damaged: the block at offset {} of {} is malformed", offset,
                    name);
}

template <typename Value>
Expected<Value> read_value(File& file, const std::string& name, std::uint64_t salt,
                           FrameLocation location) {
  const Expected<OwnedFrame> frame = read_frame(file, name, salt, location);
  HAUL_TRY(frame);
  std::optional<Value> value = decode<Value>(frame->payload);
  if (!value) return make_malformed_error(name, location.offset);
  return std::move(*value);
}

// The remaining entries of one table, or of a list in memory.
class Cursor {
 public:
  explicit Cursor(std::vector<IndexEntry> entries) : entries_(std::move(entries)) {}
  Cursor(const IndexTable& table, const KeyRange& range)
      : table_(&table), next_partition_(find_frame(table.get_summary().partitions, range.begin)) {}

  // Null at the end.
  Expected<IndexEntry*> peek_entry(const KeyRange& range) {
    while (position_ == entries_.size()) {
      if (partition_ && next_block_ < partition_->blocks.size()) {
        HAUL_TRY(read_next_block(range));
      } else if (table_ != nullptr && next_partition_ < table_->get_summary().partitions.size()) {
        HAUL_TRY(read_next_partition(range));
      } else {
        return nullptr;
      }
    }
    return &entries_[position_];
  }
  void skip_entry() { ++position_; }

 private:
  Expected<> read_next_partition(const KeyRange& range) {
    const std::size_t index = next_partition_++;
    const TableFrame& frame = table_->get_summary().partitions[index];
    if (range.is_past_end(frame.last_key)) next_partition_ = SIZE_MAX;
    if (frame.highest_sequence <= range.changed_after) return {};
    return table_->read_partition(index).map([&](auto partition) {
      partition_ = std::move(partition);
      next_block_ = find_frame(partition_->blocks, range.begin);
    });
  }

  Expected<> read_next_block(const KeyRange& range) {
    const TableFrame& block = partition_->blocks[next_block_++];
    if (range.is_past_end(block.last_key)) next_block_ = SIZE_MAX;
    if (block.highest_sequence <= range.changed_after) return {};
    return table_->read_block(block, range).map([&](auto entries) {
      entries_ = std::move(entries);
      position_ = 0;
    });
  }

  const IndexTable* table_ = nullptr;
  std::size_t next_partition_ = 0;
  std::shared_ptr<const TablePartition> partition_;
  std::size_t next_block_ = 0;
  std::vector<IndexEntry> entries_;
  std::size_t position_ = 0;
};

class TableWriter {
 public:
  TableWriter(File& file, const TableContext& context, TableSummary& summary,
              std::vector<PartitionCache::Slot>& slots)
      : file_(file), context_(context), summary_(summary), slots_(slots) {}

  Expected<> add_entry(const IndexEntry& entry) {
    encoded_entry_.clear();
    Encoder(encoded_entry_).write(entry);
    if (payload_.size() + encoded_entry_.size() > kBlockPayloadSize &&
        payload_.size() >= kMinBlockSizePerKeyByte * block_.last_key.size()) {
      HAUL_TRY(finish_block());
    }
    Encoder(payload_).write_raw(encoded_entry_);
    block_.last_key = entry.key;
    block_.highest_sequence = std::max(block_.highest_sequence, entry.value.sequence);
    ++summary_.entry_count;
    key_crc32cs_.push_back(compute_crc32c(to_bytes(entry.key)));
    return {};
  }

  Expected<> finish_table() {
    HAUL_TRY(finish_block());
    HAUL_TRY(finish_partition());
    const auto location = append_frame(encode(summary_));
    HAUL_TRY(location);
    HAUL_TRY(append_frame(encode(TableTrailer{location->offset, location->frame_size})));
    return flush_output();
  }

 private:
  Expected<> finish_block() {
    if (payload_.empty()) return {};
    const auto location = append_frame(payload_);
    HAUL_TRY(location);
    block_.offset = location->offset;
    block_.frame_size = location->frame_size;
    partition_.blocks.push_back(std::exchange(block_, {}));
    payload_.clear();
    return partition_.blocks.size() == kBlocksPerPartition ? finish_partition() : Expected<>();
  }

  Expected<> finish_partition() {
    if (partition_.blocks.empty()) return {};
    Buffer& filter = partition_.bloom_filter;
    filter.resize(key_crc32cs_.size() * kBloomBitsPerKey / 8 + 1);
    for (const std::uint32_t key_crc32c : std::exchange(key_crc32cs_, {})) {
      test_bloom_bits(key_crc32c, filter.size(), [&](std::size_t index, std::uint8_t mask) {
        filter[index] |= mask;
        return true;
      });
    }
    const auto location = append_frame(encode(partition_));
    HAUL_TRY(location);
    summary_.partitions.push_back(
        {partition_.blocks.back().last_key,
         std::ranges::max_element(partition_.blocks, {}, &TableFrame::highest_sequence)
             ->highest_sequence,
         location->offset, location->frame_size});
    context_.cache->insert_partition(slots_.emplace_back(), std::exchange(partition_, {}));
    return {};
  }

  Expected<FrameLocation> append_frame(Bytes payload) {
    const AlignedBuffer frame = encode_frame(context_.salt, payload);
    const FrameLocation location{written_size_ + output_size_,
                                 static_cast<std::uint32_t>(get_frame_size(payload.size()))};
    for (Bytes rest = frame.get_bytes(); !rest.empty();) {
      const std::size_t size = std::min(rest.size(), kWriteSize - output_size_);
      std::memcpy(&output_.get_bytes()[output_size_], rest.data(), size);
      rest = rest.subspan(size);
      output_size_ += size;
      if (output_size_ == kWriteSize) HAUL_TRY(flush_output());
    }
    return location;
  }

  Expected<> flush_output() {
    HAUL_TRY(file_.write(written_size_, output_.get_bytes().first(output_size_)));
    written_size_ += std::exchange(output_size_, 0);
    return {};
  }

  File& file_;
  const TableContext& context_;
  TableSummary& summary_;
  std::vector<PartitionCache::Slot>& slots_;
  TablePartition partition_;
  std::vector<std::uint32_t> key_crc32cs_;  // Of the entries in partition_ and block_.
  TableFrame block_;
  Buffer encoded_entry_;
  Buffer payload_;
  AlignedBuffer output_{kWriteSize};
  std::size_t output_size_ = 0;
  std::uint64_t written_size_ = 0;
};

}  // namespace

IndexTable::IndexTable(TableContext context, std::shared_ptr<File> file, std::string name,
                       TableSummary summary, std::vector<PartitionCache::Slot> slots)
    : context_(std::move(context)),
      file_(std::move(file)),
      name_(std::move(name)),
      summary_(std::move(summary)),
      slots_(std::move(slots)) {
  slots_.resize(summary_.partitions.size());
}

Expected<std::shared_ptr<const IndexTable>> IndexTable::open(const TableContext& context,
                                                             const std::string& name) {
  const std::uint64_t salt = context.salt;
  const auto file = context.file_system->open_file(name);
  HAUL_TRY(file);
  const auto size = (*file)->get_size();
  HAUL_TRY(size);
  if (*size < 2 * kDiskBlockSize || *size % kDiskBlockSize != 0) {
    return make_malformed_error(name, *size);
  }
  const auto trailer =
      read_value<TableTrailer>(**file, name, salt, {*size - 2 * kDiskBlockSize, kDiskBlockSize});
  HAUL_TRY(trailer);
  const std::uint64_t offset = trailer->summary_offset;
  const auto frame = read_frame(**file, name, salt, {offset, trailer->summary_frame_size});
  HAUL_TRY(frame);
  const auto make_table = [&](TableSummary summary) {
    return std::make_shared<IndexTable>(context, *file, name, std::move(summary),
                                        std::vector<PartitionCache::Slot>());
  };
  if (frame->format_version > 1) {
    if (auto summary = decode<TableSummary>(frame->payload)) return make_table(std::move(*summary));
  } else if (auto old = decode<Format1Summary>(frame->payload);
             old && !old->partition.bloom_filter.empty()) {
    if (const std::vector<TableFrame>& blocks = old->partition.blocks; !blocks.empty()) {
      old->summary.partitions = {{blocks.back().last_key, old->summary.last_sequence, offset}};
    }
    const auto table = make_table(std::move(old->summary));
    table->format1_partition_ = std::make_shared<TablePartition>(std::move(old->partition));
    return table;
  }
  return make_malformed_error(name, offset);
}

std::uint64_t IndexTable::get_byte_count() const {
  if (summary_.partitions.empty()) return 0;
  return summary_.partitions.back().offset +
         2 * std::uint64_t{summary_.partitions.back().frame_size};
}

bool IndexTable::may_contain(const std::string& key, bool may_block) const {
  const std::size_t partition_index = find_frame(summary_.partitions, key);
  if (partition_index == summary_.partitions.size()) return false;
  const auto partition = may_block ? read_partition(partition_index).value_or(nullptr)
                                   : context_.cache->find_partition(slots_[partition_index]);
  if (!partition) return true;
  const Buffer& filter = partition->bloom_filter;
  return test_bloom_bits(
      compute_crc32c(to_bytes(key)), filter.size(),
      [&](std::size_t index, std::uint8_t mask) { return (filter[index] & mask) != 0; });
}

Expected<std::shared_ptr<const TablePartition>> IndexTable::read_partition(
    std::size_t index) const {
  if (format1_partition_) return format1_partition_;
  if (auto cached = context_.cache->find_partition(slots_[index])) return cached;
  const TableFrame& frame = summary_.partitions[index];
  auto partition =
      read_value<TablePartition>(*file_, name_, context_.salt, {frame.offset, frame.frame_size});
  HAUL_TRY(partition);
  if (partition->bloom_filter.empty()) return make_malformed_error(name_, frame.offset);
  return context_.cache->insert_partition(slots_[index], std::move(*partition));
}

Expected<std::vector<IndexEntry>> IndexTable::read_block(const TableFrame& block,
                                                         const KeyRange& range) const {
  const Expected<OwnedFrame> frame =
      read_frame(*file_, name_, context_.salt, {block.offset, block.frame_size});
  HAUL_TRY(frame);
  std::vector<IndexEntry> entries;
  Decoder decoder(frame->payload);
  for (IndexEntry entry; !decoder.get_remaining().empty();) {
    if (!decoder.read(entry)) return make_malformed_error(name_, block.offset);
    if (range.is_past_end(entry.key)) break;
    if (entry.key >= range.begin && entry.value.sequence > range.changed_after) {
      entries.push_back(std::exchange(entry, {}));
    }
  }
  return entries;
}

Expected<std::uint64_t> IndexTable::verify_frames() const {
  std::uint64_t offset = 0;
  const auto verify_next_frame = [&](std::size_t frame_size) -> Expected<> {
    if (!is_frame_intact(*file_, context_.salt, {offset, static_cast<std::uint32_t>(frame_size)})) {
      return make_malformed_error(name_, offset);
    }
    offset += 2 * frame_size;
    return {};
  };
  for (std::size_t index = 0; index < summary_.partitions.size(); ++index) {
    const auto partition = read_partition(index);
    HAUL_TRY(partition);
    for (const TableFrame& block : (*partition)->blocks)
      HAUL_TRY(verify_next_frame(block.frame_size));
    HAUL_TRY(verify_next_frame(summary_.partitions[index].frame_size));
  }
  HAUL_TRY(verify_next_frame(get_frame_size(encode(summary_).size())));
  HAUL_TRY(verify_next_frame(kDiskBlockSize));
  return offset;
}

Expected<> merge_entries(std::vector<IndexEntry> newest_entries, const TableList& tables,
                         const KeyRange& range, const std::function<bool(IndexEntry&)>& visitor) {
  std::vector<Cursor> cursors;  // Newest first.
  cursors.emplace_back(std::move(newest_entries));
  for (auto table = tables.rbegin(); table != tables.rend(); ++table) {
    cursors.emplace_back(**table, range);
  }
  std::vector<IndexEntry*> heads(cursors.size());
  while (true) {
    IndexEntry* smallest = nullptr;
    for (std::size_t index = 0; index < cursors.size(); ++index) {
      const auto head = cursors[index].peek_entry(range);
      HAUL_TRY(head);
      heads[index] = *head;
      if (*head != nullptr && (smallest == nullptr || (*head)->key < smallest->key)) {
        smallest = *head;
      }
    }
    if (smallest == nullptr) return {};
    for (std::size_t index = 0; index < cursors.size(); ++index) {
      if (heads[index] != nullptr && heads[index]->key == smallest->key) {
        cursors[index].skip_entry();
      }
    }
    if (!visitor(*smallest)) return {};
  }
}

Expected<std::shared_ptr<const IndexTable>> write_table(
    const TableContext& context, const std::string& name, const MemoryTable& memory_table,
    const TableList& tables, const TableList& older_tables, std::uint64_t first_sequence,
    std::uint64_t last_sequence, const EntryPredicate& is_dropped) {
  TableSummary summary{.first_sequence = first_sequence, .last_sequence = last_sequence};
  std::vector<PartitionCache::Slot> slots;
  const auto file =
      write_file_atomically(*context.file_system, name, [&](File& output) -> Expected<> {
        TableWriter writer(output, context, summary, slots);
        Expected<> write_result;
        HAUL_TRY(merge_entries(memory_table.list_entries(), tables, {}, [&](IndexEntry& entry) {
          if (is_dropped && is_dropped(entry)) return true;
          const auto may_contain_key = [&](const auto& table) {
            return table->may_contain(entry.key, /*may_block=*/true);
          };
          if (entry.value.bytes || std::ranges::any_of(older_tables, may_contain_key)) {
            write_result = writer.add_entry(entry);
          }
          return write_result.has_value();
        }));
        HAUL_TRY(write_result);
        return writer.finish_table();
      });
  HAUL_TRY(file);
  return std::make_shared<const IndexTable>(context, *file, name, std::move(summary),
                                            std::move(slots));
}

}  // namespace haul::storage
