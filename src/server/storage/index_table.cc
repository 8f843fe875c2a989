#include "server/storage/index_table.h"

#include <algorithm>

#include "base/random.h"
#include "server/storage/file_names.h"

namespace haul::storage {
namespace {

constexpr std::size_t kBlockPayloadSize = 16 * kKibibyte - kFrameHeaderSize;
// The last key of each block stays in memory, so long keys get larger blocks.
constexpr std::size_t kMinBlockSizePerKeyByte = 128;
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

// The probe positions are part of the file format.
template <typename Predicate>
bool test_bloom_bits(const std::string& key, std::size_t filter_size, Predicate predicate) {
  SeededRandom positions(compute_crc32c(to_bytes(key)));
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
  if constexpr (std::same_as<Value, TableSummary>) value->format_version = frame->format_version;
  return std::move(*value);
}

// The remaining entries of one table, or of a list in memory.
class Cursor {
 public:
  explicit Cursor(std::vector<IndexEntry> entries) : entries_(std::move(entries)) {}
  Cursor(const IndexTable& table, const KeyRange& range)
      : table_(&table), next_block_(table.find_block(range.begin)) {}

  // Null at the end.
  Expected<IndexEntry*> peek_entry(const KeyRange& range) {
    while (position_ == entries_.size()) {
      if (table_ == nullptr || next_block_ == table_->get_summary().blocks.size()) return nullptr;
      const IndexTable& table = *table_;
      const TableSummary::Block& block = table.get_summary().blocks[next_block_++];
      if (range.is_past_end(block.last_key)) table_ = nullptr;
      if (block.highest_sequence <= range.changed_after) continue;
      auto entries = table.read_block(next_block_ - 1, range);
      HAUL_TRY(entries);
      entries_ = std::move(*entries);
      position_ = 0;
    }
    return &entries_[position_];
  }
  void skip_entry() { ++position_; }

 private:
  const IndexTable* table_ = nullptr;
  std::size_t next_block_ = 0;
  std::vector<IndexEntry> entries_;
  std::size_t position_ = 0;
};

class TableWriter {
 public:
  TableWriter(File& file, std::uint64_t salt, TableSummary& summary)
      : file_(file), salt_(salt), summary_(summary) {}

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
    Buffer& filter = summary_.bloom_filter;
    test_bloom_bits(entry.key, filter.size(), [&](std::size_t index, std::uint8_t mask) {
      filter[index] |= mask;
      return true;
    });
    return {};
  }

  Expected<> finish_table() {
    HAUL_TRY(finish_block());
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
    summary_.blocks.push_back(std::exchange(block_, {}));
    payload_.clear();
    return {};
  }

  Expected<FrameLocation> append_frame(Bytes payload) {
    const AlignedBuffer frame = encode_frame(salt_, payload);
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
  std::uint64_t salt_;
  TableSummary& summary_;
  TableSummary::Block block_;
  Buffer encoded_entry_;
  Buffer payload_;
  AlignedBuffer output_{kWriteSize};
  std::size_t output_size_ = 0;
  std::uint64_t written_size_ = 0;
};

}  // namespace

Expected<std::shared_ptr<const IndexTable>> IndexTable::open(FileSystem& file_system,
                                                             const std::string& name,
                                                             std::uint64_t salt) {
  const auto file = file_system.open_file(name);
  HAUL_TRY(file);
  const auto size = (*file)->get_size();
  HAUL_TRY(size);
  if (*size < 2 * kDiskBlockSize || *size % kDiskBlockSize != 0) {
    return make_malformed_error(name, *size);
  }
  const auto trailer =
      read_value<TableTrailer>(**file, name, salt, {*size - 2 * kDiskBlockSize, kDiskBlockSize});
  HAUL_TRY(trailer);
  auto summary = read_value<TableSummary>(**file, name, salt,
                                          {trailer->summary_offset, trailer->summary_frame_size});
  HAUL_TRY(summary);
  if (summary->bloom_filter.empty()) return make_malformed_error(name, trailer->summary_offset);
  return std::make_shared<const IndexTable>(*file, name, salt, std::move(*summary));
}

std::uint64_t IndexTable::get_byte_count() const {
  if (summary_.blocks.empty()) return 0;
  return summary_.blocks.back().offset + 2 * std::uint64_t{summary_.blocks.back().frame_size};
}

bool IndexTable::may_contain(const std::string& key) const {
  const Buffer& filter = summary_.bloom_filter;
  return test_bloom_bits(key, filter.size(), [&](std::size_t index, std::uint8_t mask) {
    return (filter[index] & mask) != 0;
  });
}

std::size_t IndexTable::find_block(const std::string& key) const {
  return std::ranges::lower_bound(summary_.blocks, key, {}, &TableSummary::Block::last_key) -
         summary_.blocks.begin();
}

Expected<std::vector<IndexEntry>> IndexTable::read_block(std::size_t block_index,
                                                         const KeyRange& range) const {
  const TableSummary::Block& block = summary_.blocks[block_index];
  const Expected<OwnedFrame> frame =
      read_frame(*file_, name_, salt_, {block.offset, block.frame_size});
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
    if (!is_frame_intact(*file_, salt_, {offset, static_cast<std::uint32_t>(frame_size)})) {
      return make_malformed_error(name_, offset);
    }
    offset += 2 * frame_size;
    return {};
  };
  for (const TableSummary::Block& block : summary_.blocks) {
    HAUL_TRY(verify_next_frame(block.frame_size));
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
    FileSystem& file_system, const std::string& name, std::uint64_t salt,
    const MemoryTable& memory_table, const TableList& tables, const TableList& older_tables,
    std::uint64_t first_sequence, std::uint64_t last_sequence) {
  std::vector<IndexEntry> newest_entries;
  newest_entries.reserve(memory_table.size());
  for (const auto& [key, value] : memory_table) newest_entries.push_back({key, value});
  std::uint64_t max_entry_count = newest_entries.size();
  for (const auto& table : tables) max_entry_count += table->get_summary().entry_count;

  TableSummary summary{.first_sequence = first_sequence,
                       .last_sequence = last_sequence,
                       .bloom_filter = Buffer(max_entry_count * kBloomBitsPerKey / 8 + 1)};
  const auto file = write_file_atomically(file_system, name, [&](File& output) -> Expected<> {
    TableWriter writer(output, salt, summary);
    Expected<> write_result;
    HAUL_TRY(merge_entries(std::move(newest_entries), tables, {}, [&](IndexEntry& entry) {
      const auto may_contain_key = [&](const auto& table) { return table->may_contain(entry.key); };
      if (entry.value.bytes || std::ranges::any_of(older_tables, may_contain_key)) {
        write_result = writer.add_entry(entry);
      }
      return write_result.has_value();
    }));
    HAUL_TRY(write_result);
    return writer.finish_table();
  });
  HAUL_TRY(file);
  return std::make_shared<const IndexTable>(*file, name, salt, std::move(summary));
}

}  // namespace haul::storage
