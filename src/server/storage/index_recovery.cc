#include "server/storage/index_recovery.h"

#include <algorithm>
#include <map>

#include "server/storage/file_names.h"
#include "server/storage/sequence_file.h"

namespace haul::storage {
namespace {

tl::unexpected<Error> make_gap_error(std::uint64_t last_sequence, const std::string& name) {
  return make_error(ErrorCause::kDamaged, "the index is damaged: record {} is missing before {}",
                    last_sequence + 1, name);
}

// Adds to `obsolete_names` the tables that a merged table covers, and those of another format: the
// input of a finished migration, or the output of an interrupted one.
Expected<> open_tables(const std::vector<std::uint64_t>& numbers, RecoveredIndex& index,
                       std::vector<std::string>& obsolete_names) {
  TableList tables;
  for (const std::uint64_t number : numbers) {
    auto table = IndexTable::open(index.table_context, make_file_name(kTablePrefix, number));
    HAUL_TRY(table);
    tables.push_back(std::move(*table));
  }
  std::ranges::reverse(tables);  // A rewritten table precedes the damaged one that it replaces.
  std::ranges::stable_sort(tables, {}, [](const auto& table) {
    return std::pair(table->get_summary().first_sequence, ~table->get_summary().last_sequence);
  });
  for (const auto& table : tables) {
    const TableSummary& summary = table->get_summary();
    if (table->has_format1() != (index.format.version == 1) ||
        summary.last_sequence <= index.last_sequence) {
      obsolete_names.push_back(table->get_name());
      continue;
    }
    if (summary.first_sequence > index.last_sequence + 1) {
      return make_gap_error(index.last_sequence, table->get_name());
    }
    index.last_sequence = summary.last_sequence;
    index.tables.push_back(table);
  }
  return {};
}

// Omits most of the zeros at the end of the file.
Expected<AlignedBuffer> read_used_bytes(File& file) {
  constexpr std::uint64_t kStepSize = 256 * kKibibyte;
  const auto size = file.get_size();
  HAUL_TRY(size);
  const std::uint64_t readable_size = *size / kDiskBlockSize * kDiskBlockSize;
  std::uint64_t end = readable_size;
  for (const AlignedBuffer step(kStepSize); end > kStepSize; end -= kStepSize) {
    const MutableBytes bytes = step.get_bytes();
    HAUL_TRY(file.read(end - kStepSize, bytes));
    if (bytes[0] != 0 || std::memcmp(bytes.data(), &bytes[1], kStepSize - 1) != 0) break;
  }
  // A payload may end in zeros.
  AlignedBuffer buffer(std::min(readable_size, 2 * end));
  HAUL_TRY(file.read(0, buffer.get_bytes()));
  return buffer;
}

using PayloadMap = std::map<std::uint64_t, Buffer>;  // By sequence.

// A file overrides the earlier ones from its first record on: a record whose write failed can be
// invisible at one start, have its sequence number reused, and appear after a power loss.
// Returns an offset beyond which the file has no record.
Expected<std::uint64_t> read_journal(FileSystem& file_system, const std::string& name,
                                     const DirectoryFormat& format, PayloadMap& payloads) {
  const auto file = file_system.open_file(name);
  HAUL_TRY(file);
  const Expected<AlignedBuffer> buffer = read_used_bytes(**file);
  HAUL_TRY(buffer);
  std::uint64_t last_sequence = 0;
  std::uint64_t end_offset = 0;
  for (std::size_t offset = 0; offset < buffer->get_bytes().size(); offset += kDiskBlockSize) {
    const auto frame = parse_frame(format.store_id, buffer->get_bytes().subspan(offset));
    if (!frame || (frame->format_version == 1) != (format.version == 1)) continue;
    const std::uint64_t frame_size = get_frame_size(frame->payload.size());
    end_offset = std::max(end_offset, offset + 2 * frame_size);  // It may be a first copy.
    std::uint64_t sequence = 0;
    if (!Decoder(frame->payload).read(sequence) || sequence <= last_sequence) continue;
    payloads.erase(payloads.lower_bound(sequence), payloads.end());
    payloads[sequence].assign(frame->payload.begin(), frame->payload.end());
    last_sequence = sequence;
  }
  return end_offset;
}

Expected<> replay_journals(FileSystem& file_system, RecoveredIndex& index) {
  PayloadMap payloads;
  for (const std::uint64_t number : index.journal_numbers) {
    const Expected<std::uint64_t> end_offset =
        read_journal(file_system, make_file_name(kJournalPrefix, number), index.format, payloads);
    HAUL_TRY(end_offset);
    index.newest_journal_end = *end_offset;
  }
  for (auto& [sequence, payload] : payloads) {
    if (sequence <= index.last_sequence) continue;
    auto record = decode<JournalRecord>(Bytes(payload));
    if (!record || sequence != index.last_sequence + 1) {
      return make_gap_error(index.last_sequence, "the end of the journal");
    }
    for (IndexEntry& entry : record->entries) {
      index.memory_table.put_entry(std::move(entry));
    }
    index.last_sequence = sequence;
    index.journal_bytes += 2 * get_frame_size(payload.size());
    index.last_payload = std::move(payload);
  }
  return {};
}

// Sets `index.loss` unless the journal that the format file names has its size.
Expected<> check_newest_journal(FileSystem& file_system, RecoveredIndex& index) {
  const DirectoryFormat& format = index.format;
  if (format.journal_size == 0) return {};
  const std::string name = make_file_name(kJournalPrefix, format.journal_number);
  const Expected<std::uint64_t> size =
      file_system.open_file(name).and_then([](const auto& file) { return file->get_size(); });
  if (!size && size.error().cause != ErrorCause::kNotFound) HAUL_TRY(size);
  if (size.value_or(0) >= format.journal_size) return {};
  index.loss = {
      ErrorCause::kDamaged,
      fmt::format("{0} {1}; restore it, or accept the loss with `truncate -s {2} {0}`", name,
                  size ? fmt::format("was truncated to {} bytes", *size) : "is missing",
                  format.journal_size)};
  // The journal's size is now the evidence, so one command accepts the loss.
  file_system.remove_file(std::string(kSequenceFileName));
  return {};
}

// Sets `index.loss` if a record that was reported could not be read.
void check_last_sequence(FileSystem& file_system, RecoveredIndex& index) {
  const std::uint64_t sequence = SequenceFile(file_system, index.format.store_id).read_sequence();
  if (sequence <= index.last_sequence) return;
  index.loss = {
      ErrorCause::kDamaged,
      fmt::format("records {} to {} at the end of the journal are unreadable; restore the "
                  "directory, or accept the loss with `rm {}`",
                  index.last_sequence + 1, sequence, kSequenceFileName)};
}

}  // namespace

Expected<RecoveredIndex> read_index(FileSystem& file_system, const StoreConfig& config,
                                    const DirectoryFormat& format) {
  const auto names = file_system.list_files();
  HAUL_TRY(names);
  const std::vector<std::uint64_t> table_numbers = find_file_numbers(*names, kTablePrefix);
  RecoveredIndex index{
      .format = format,
      .table_context = {&file_system, format.store_id,
                        std::make_shared<PartitionCache>(config.index_cache_bytes)},
      .last_sequence = format.migrated_sequence,
      .journal_numbers = find_file_numbers(*names, kJournalPrefix),
      .next_table_number = table_numbers.empty() ? 1 : table_numbers.back() + 1};
  std::vector<std::string> obsolete_names;
  std::ranges::copy_if(*names, std::back_inserter(obsolete_names), [](const std::string& name) {
    return name.starts_with(kTablePrefix) && name.ends_with(kTemporarySuffix);
  });
  HAUL_TRY(open_tables(table_numbers, index, obsolete_names));
  HAUL_TRY(replay_journals(file_system, index));
  // An index gets a record before any data, and a migration writes at least one table.
  if (index.last_sequence == format.migrated_sequence &&
      (format.migrated_sequence > 0 || !find_file_numbers(*names, kSegmentPrefix).empty())) {
    return make_error(ErrorCause::kDamaged,
                      "the index is damaged: the directory has been used, but has no index record");
  }
  HAUL_TRY(check_newest_journal(file_system, index));
  if (!index.loss) check_last_sequence(file_system, index);
  // A killed process may have renamed a file without syncing the directory.
  HAUL_TRY(file_system.sync_directory());
  for (const std::string& name : obsolete_names) file_system.remove_file(name);
  return index;
}

Expected<RecoveredIndex> recover_index(FileSystem& file_system, const StoreConfig& config,
                                       RandomSource& random) {
  if (config.directory_fault) return RecoveredIndex{.loss = config.directory_fault};
  Expected<DirectoryFormat> format = read_format_file(file_system);
  if (!format && format.error().cause == ErrorCause::kNotFound) {
    const auto names = file_system.list_files();
    HAUL_TRY(names);
    for (const std::string_view prefix : {kJournalPrefix, kTablePrefix, kSegmentPrefix}) {
      if (find_file_numbers(*names, prefix).empty()) continue;
      return make_error(ErrorCause::kDamaged, "the index is damaged: {}", format.error().message);
    }
    format = DirectoryFormat{.store_id = random.draw_u64() | 1};
    HAUL_TRY(write_format_file(file_system, *format));
  }
  HAUL_TRY(format);
  return read_index(file_system, config, *format);
}

}  // namespace haul::storage
