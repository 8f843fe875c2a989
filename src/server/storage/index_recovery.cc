#include "server/storage/index_recovery.h"

#include <algorithm>
#include <map>

#include "server/storage/file_names.h"

namespace haul::storage {
namespace {

tl::unexpected<Error> make_gap_error(std::uint64_t last_sequence, const std::string& name) {
  return make_error(ErrorCause::kFailed, "the index is damaged: record {} is missing before {}",
                    last_sequence + 1, name);
}

Expected<std::uint64_t> read_store_id(FileSystem& file_system) {
  const std::string name(kFormatFileName);
  const auto file = file_system.open_file(name);
  HAUL_TRY(file);
  const auto payload = read_frame(**file, name, kFormatFileSalt, {0, kDiskBlockSize});
  HAUL_TRY(payload);
  const auto store_id = decode<std::uint64_t>(Bytes(*payload));
  if (!store_id) return make_error(ErrorCause::kFailed, "{} is malformed", name);
  return *store_id;
}

Expected<std::uint64_t> format_directory(FileSystem& file_system, RandomSource& random) {
  const std::uint64_t store_id = random.draw_u64() | 1;
  HAUL_TRY(write_format_file(file_system, store_id));
  return store_id;
}

// Adds the names of tables that a merged table covers to `obsolete_names`.
Expected<> open_tables(FileSystem& file_system, const std::vector<std::uint64_t>& numbers,
                       RecoveredIndex& index, std::vector<std::string>& obsolete_names) {
  TableList tables;
  for (const std::uint64_t number : numbers) {
    auto table =
        IndexTable::open(file_system, make_file_name(kTablePrefix, number), index.store_id);
    HAUL_TRY(table);
    tables.push_back(std::move(*table));
  }
  std::ranges::reverse(tables);  // A rewritten table precedes the damaged one that it replaces.
  std::ranges::stable_sort(tables, {}, [](const auto& table) {
    return std::pair(table->get_summary().first_sequence, ~table->get_summary().last_sequence);
  });
  for (const auto& table : tables) {
    const TableSummary& summary = table->get_summary();
    if (summary.last_sequence <= index.last_sequence) {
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

using PayloadMap = std::map<std::uint64_t, Buffer>;  // By sequence.

// A file overrides the earlier ones from its first record on: a record whose write failed can be
// invisible at one start, have its sequence number reused, and appear after a power loss.
Expected<> read_journal(FileSystem& file_system, const std::string& name, std::uint64_t salt,
                        PayloadMap& payloads) {
  const auto file = file_system.open_file(name);
  HAUL_TRY(file);
  const auto size = (*file)->get_size();
  HAUL_TRY(size);
  const AlignedBuffer buffer(*size / kDiskBlockSize * kDiskBlockSize);
  HAUL_TRY((*file)->read(0, buffer.get_bytes()));
  std::uint64_t last_sequence = 0;
  for (std::size_t offset = 0; offset < buffer.get_bytes().size(); offset += kDiskBlockSize) {
    const auto frame = parse_frame(salt, buffer.get_bytes().subspan(offset));
    std::uint64_t sequence = 0;
    if (!frame || !Decoder(frame->payload).read(sequence) || sequence <= last_sequence) continue;
    payloads.erase(payloads.lower_bound(sequence), payloads.end());
    payloads[sequence].assign(frame->payload.begin(), frame->payload.end());
    last_sequence = sequence;
  }
  return {};
}

Expected<> replay_journals(FileSystem& file_system, RecoveredIndex& index) {
  PayloadMap payloads;
  for (const std::uint64_t number : index.journal_numbers) {
    HAUL_TRY(read_journal(file_system, make_file_name(kJournalPrefix, number), index.store_id,
                          payloads));
  }
  for (auto& [sequence, payload] : payloads) {
    if (sequence <= index.last_sequence) continue;
    auto record = decode<JournalRecord>(Bytes(payload));
    if (!record || sequence != index.last_sequence + 1) {
      return make_gap_error(index.last_sequence, "the end of the journal");
    }
    for (IndexEntry& entry : record->entries) {
      index.memory_table[std::move(entry.key)] = std::move(entry.value);
    }
    index.last_sequence = sequence;
    index.journal_bytes += 2 * get_frame_size(payload.size());
    index.last_payload = std::move(payload);
  }
  return {};
}

// Starts a journal, which makes the result of this recovery final. It repeats the last record,
// since that may have been read from a cache that a killed process never synced. An empty index
// gets record 1 before any data, so data without a record means that the index was deleted.
Expected<> rewrite_last_record(FileSystem& file_system, RecoveredIndex& index) {
  if (index.last_payload.empty()) {
    index.last_payload = encode(JournalRecord{.sequence = ++index.last_sequence});
  }
  index.journal = std::make_shared<AppendFile>(file_system, kJournalPrefix, index.next_file_number);
  index.journal_numbers.push_back(index.next_file_number++);
  return index.journal->append_and_sync(
      encode_frame(index.store_id, index.last_payload).get_bytes());
}

}  // namespace

Expected<> write_format_file(FileSystem& file_system, std::uint64_t store_id) {
  HAUL_TRY(write_file_atomically(file_system, std::string(kFormatFileName), [&](File& file) {
    return file.write(0, encode_frame(kFormatFileSalt, encode(store_id)).get_bytes());
  }));
  return {};
}

Expected<RecoveredIndex> recover_index(FileSystem& file_system, RandomSource& random) {
  const auto names = file_system.list_files();
  HAUL_TRY(names);
  RecoveredIndex index{.journal_numbers = find_file_numbers(*names, kJournalPrefix)};
  const std::vector<std::uint64_t> table_numbers = find_file_numbers(*names, kTablePrefix);
  const bool has_data = !find_file_numbers(*names, kSegmentPrefix).empty();
  const bool is_empty = !has_data && index.journal_numbers.empty() && table_numbers.empty();
  const auto store_id =
      is_empty ? format_directory(file_system, random) : read_store_id(file_system);
  if (!store_id && store_id.error().cause == ErrorCause::kNotFound) {
    return make_error(ErrorCause::kFailed, "the index is damaged: {}", store_id.error().message);
  }
  HAUL_TRY(store_id);
  index.store_id = *store_id;
  for (const auto& numbers : {index.journal_numbers, table_numbers}) {
    if (numbers.empty()) continue;
    index.next_file_number = std::max(index.next_file_number, numbers.back() + 1);
  }

  std::vector<std::string> obsolete_names;
  std::ranges::copy_if(*names, std::back_inserter(obsolete_names), [](const std::string& name) {
    return name.starts_with(kTablePrefix) && name.ends_with(kTemporarySuffix);
  });
  HAUL_TRY(open_tables(file_system, table_numbers, index, obsolete_names));
  HAUL_TRY(replay_journals(file_system, index));
  if (has_data && index.last_sequence == 0) {
    return make_error(ErrorCause::kFailed,
                      "the index is damaged: the directory has data files but no index record");
  }
  // A killed process may have renamed a table without syncing the directory.
  HAUL_TRY(file_system.sync_directory());
  for (const std::string& name : obsolete_names) file_system.remove_file(name);
  index.rewrite_result = rewrite_last_record(file_system, index);
  return index;
}

}  // namespace haul::storage
