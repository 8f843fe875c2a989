#include "truck/agent/capture/capture_journal.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace haul::agent {
namespace {

constexpr std::string_view kJournalName = "journal";
constexpr std::size_t kJournalSize = 512 * kKibibyte;
constexpr std::size_t kBlockSize = 4 * kKibibyte;
constexpr std::size_t kMaxFrameDataSize = kJournalSize / 4;

struct JournalFrame {
  std::vector<CaptureWrite> writes;

  HAUL_FIELDS(writes)
};

std::string get_journal_path() { return std::string(kCaptureDirectory).append(kJournalName); }

// The appends by offset, then the patches by number. Frames of an earlier pass are harmless, since
// their captures were synced.
Expected<std::vector<CaptureWrite>> read_writes(CaptureFileSystem& captures) {
  std::vector<CaptureWrite> writes;
  const auto file = captures.open_file(get_journal_path(), /*creates_file=*/false);
  if (!file && file.error().cause == ErrorCause::kNotFound) return writes;
  HAUL_TRY(file);
  Buffer bytes(kJournalSize);
  HAUL_TRY((*file)->read(0, bytes));
  for (std::size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
    const std::optional<Bytes> payload = decode_frame(Bytes(bytes).subspan(offset));
    if (auto frame = payload ? decode_tagged<JournalFrame>(*payload) : std::nullopt)
      std::ranges::move(frame->writes, std::back_inserter(writes));
  }
  std::ranges::stable_sort(writes, {}, [](const CaptureWrite& write) {
    return std::pair(write.patch_number, write.offset);
  });
  return writes;
}

}  // namespace

Expected<std::vector<std::shared_ptr<CaptureFile>>> CaptureJournal::load_captures(
    SpoolFileSystem& spool, CaptureFileSystem& captures, const std::string& boot_id,
    std::vector<std::string>& erased_paths) {
  std::vector<std::shared_ptr<CaptureFile>> files;
  const std::string directory(kCaptureDirectory);
  const auto entries = spool.list_directory(directory);
  if (!entries && entries.error().cause == ErrorCause::kNotFound) return files;
  HAUL_TRY(entries);
  const auto writes = read_writes(captures);
  HAUL_TRY(writes);
  for (const auto& [base_name, is_directory] : *entries) {
    const std::string path = directory + base_name;
    if (is_directory || path.size() != make_capture_path(0).size() ||
        base_name.find_first_not_of("0123456789abcdef") != std::string::npos)
      continue;
    const auto file = captures.open_file(path, /*creates_file=*/false).and_then([&](auto opened) {
      return CaptureFile::load_file(std::move(opened), *writes, boot_id);
    });
    if (!file) {
      spdlog::error("skipping the capture {:?}: {}", path, file.error().message);
      skip_error_ = file.error();
    } else if (*file == nullptr) {
      if (!spool.remove_file(path)) erased_paths.push_back(path);
    } else if (make_capture_path((*file)->get_header().id) == path) {
      files.push_back(*file);
      if ((*file)->needs_journal()) recovered_captures_.push_back(*file);
    }
  }
  // A killed process may not have synced their entries.
  std::ignore = spool.sync_directory(directory);
  std::ignore = spool.sync_directory("");
  std::ranges::sort(files, {}, [](const auto& file) { return file->get_header().number; });
  return files;
}

std::vector<bool> CaptureJournal::sync_captures(SpoolFileSystem& spool, CaptureFileSystem& captures,
                                                const std::vector<CaptureSync>& syncs) {
  if (!file_ && !syncs.empty()) std::ignore = create_file(spool, captures);
  JournalFrame frame;
  std::vector<bool> results(syncs.size());
  std::size_t data_size = 0;
  for (std::size_t index = 0; index < syncs.size(); ++index) {
    const CaptureSync& sync = syncs[index];
    const std::uint64_t size = sync.size - sync.append_offset.value_or(0);
    std::optional<std::vector<CaptureWrite>> writes = sync.file->take_patches();
    if (!sync.append_offset || !writes || size > kMaxJournaledSize) continue;
    CaptureWrite& append = writes->emplace_back(
        CaptureWrite{sync.id, *sync.append_offset, Buffer(size), sync.modification_time_ns});
    const std::size_t new_data_size = data_size + compute_journaled_size(*writes);
    if (new_data_size > kMaxFrameDataSize || !sync.file->read_bytes(append.offset, append.bytes))
      continue;
    data_size = new_data_size;
    std::ranges::move(*writes, std::back_inserter(frame.writes));
    results[index] = true;
  }
  const bool is_written =
      !frame.writes.empty() && file_ && write_frame(encode_frame(encode_tagged(frame)));
  for (std::size_t index = 0; index < syncs.size(); ++index) {
    if (results[index] && is_written) {
      unsynced_captures_.insert(syncs[index].file);
    } else {
      unsynced_captures_.erase(syncs[index].file);
      results[index] = syncs[index].file->sync().has_value();
    }
  }
  return results;
}

Expected<> CaptureJournal::create_file(SpoolFileSystem& spool, CaptureFileSystem& captures) {
  std::erase_if(recovered_captures_, [](const auto& entry) {
    const std::shared_ptr<CaptureFile> capture = entry.lock();
    return !capture || (capture->sync() && !capture->needs_journal());
  });
  if (!recovered_captures_.empty())
    return make_error(ErrorCause::kNoSpace, "the journal has bytes that a capture lacks");
  const auto file = create_private_file(spool, captures, get_journal_path());
  HAUL_TRY(file);
  // Block by block, since the kernel caches a large write in large pages, and writes back a whole
  // page when one of its bytes changes.
  Expected<> result;
  for (std::size_t offset = 0; result && offset < kJournalSize; offset += kBlockSize)
    result = (*file)->write(offset, Buffer(kBlockSize));
  if (result) result = (*file)->sync();
  if (result) result = spool.sync_directory(std::string(kCaptureDirectory));
  if (!result) std::ignore = spool.remove_file(get_journal_path());
  HAUL_TRY(result);
  file_ = *file;
  return {};
}

Expected<> CaptureJournal::write_frame(Buffer frame) {
  frame.resize((frame.size() + kBlockSize - 1) / kBlockSize * kBlockSize);
  if (end_offset_ + frame.size() > kJournalSize) {
    for (const auto& entry : unsynced_captures_) {
      // A capture whose sync has failed never uses the journal again.
      if (const std::shared_ptr<CaptureFile> capture = entry.lock()) std::ignore = capture->sync();
    }
    unsynced_captures_.clear();
    end_offset_ = 0;
  }
  HAUL_TRY(file_->write(std::exchange(end_offset_, end_offset_ + frame.size()), frame));
  return file_->sync();
}

bool CaptureJournal::remove_files(SpoolFileSystem& spool, std::vector<std::string> paths) {
  *this = {};
  paths.push_back(get_journal_path());
  std::erase_if(paths, [&](const std::string& path) {
    return spool.remove_file(path) || !spool.read_stat(path);
  });
  std::ignore = spool.remove_directory(std::string(kCaptureDirectory));
  return paths.empty();
}

}  // namespace haul::agent
