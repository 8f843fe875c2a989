#include "server/storage/journal_writer.h"

#include <algorithm>

#include "server/storage/file_names.h"

namespace haul::storage {

JournalWriter::JournalWriter(FileSystem& file_system, const DirectoryFormat& format,
                             std::vector<std::uint64_t> numbers, std::uint64_t newest_end,
                             std::uint64_t file_size)
    : file_system_(file_system),
      format_(format),
      numbers_(std::move(numbers)),
      newest_end_(newest_end),
      file_size_(round_up(file_size)),
      last_number_(std::max(format.journal_number, numbers_.empty() ? 0 : numbers_.back())) {}

Expected<> JournalWriter::append_record(Bytes payload) {
  if (!is_registration_due_) {
    const AlignedBuffer frame = encode_frame(format_.store_id, payload);
    Expected<> result = append_frame(frame.get_bytes());
    if (!result && result.error().cause == ErrorCause::kNoSpace &&
        (start_journal(frame.get_bytes(), /*uses_reserve=*/true) ||
         resume_newest_journal(frame.get_bytes()))) {
      corrected_errors_.push_back(std::exchange(result, {}).error());
    }
    HAUL_TRY(result);
  }
  return is_registration_due_ ? register_journal() : Expected<>();
}

Expected<> JournalWriter::append_frame(Bytes frame) {
  if (!file_) return start_journal(frame, /*uses_reserve=*/false);
  Expected<> result = file_->append_and_sync(frame);
  if (!result) file_.reset();
  return result;
}

Expected<> JournalWriter::start_journal(Bytes frame, bool uses_reserve) {
  auto file = std::make_unique<AppendFile>(file_system_, kJournalPrefix, ++last_number_,
                                           uses_reserve ? 0 : file_size_);
  if (uses_reserve) HAUL_TRY(file->adopt_file(std::string(kReserveFileName)));
  HAUL_TRY(file->append_and_sync(frame));
  numbers_.push_back(last_number_);
  use_journal(std::move(file), uses_reserve);
  return {};
}

// For a restart on a full disk, after the previous run has made the reserve its journal.
Expected<> JournalWriter::resume_newest_journal(Bytes frame) {
  const auto names = file_system_.list_files();
  HAUL_TRY(names);
  // A later file, which a failed start_journal() may leave, would override the new records.
  if (newest_end_ == 0 || numbers_.empty() ||
      find_file_numbers(*names, kJournalPrefix) != numbers_) {
    return make_error(ErrorCause::kNoSpace, "no journal can be resumed");
  }
  HAUL_TRY(file_system_.sync_directory());
  auto file = std::make_unique<AppendFile>(file_system_, kJournalPrefix, numbers_.back());
  HAUL_TRY(file->resume_file(newest_end_));
  HAUL_TRY(file->append_and_sync(frame));
  use_journal(std::move(file), /*uses_reserve=*/true);
  return {};
}

void JournalWriter::use_journal(std::unique_ptr<AppendFile> file, bool uses_reserve) {
  newest_end_ = 0;
  uses_reserve_ = uses_reserve;
  format_.journal_number = file->get_number();
  format_.journal_size = file->get_file_size();
  file_ = std::move(file);
  is_registration_due_ = true;
}

Expected<> JournalWriter::register_journal() {
  const Expected<bool> was_intact = update_format_file(file_system_, format_);
  if (!was_intact && was_intact.error().cause == ErrorCause::kNotFound) {
    return make_error(ErrorCause::kDamaged, "{}", was_intact.error().message);
  }
  HAUL_TRY(was_intact);
  if (!*was_intact) {
    corrected_errors_.push_back(
        {ErrorCause::kDamaged,
         fmt::format("a damaged block of {} was rewritten", kFormatFileName)});
  }
  is_registration_due_ = false;
  return {};
}

std::uint64_t JournalWriter::compute_preallocation_size() const {
  return file_ ? file_->compute_preallocation_size(format_.journal_size) : 0;
}

Expected<> JournalWriter::preallocate(std::uint64_t size) {
  Expected<> result = file_->preallocate(size);
  if (!result) file_.reset();
  return result;
}

std::optional<double> JournalWriter::get_unused_reserve_fraction() const {
  if (!file_ || !uses_reserve_) return std::nullopt;
  return static_cast<double>(file_->get_preallocated_size()) /
         static_cast<double>(file_->get_file_size());
}

std::vector<std::uint64_t> JournalWriter::take_journals() {
  HAUL_CHECK(!is_registration_due_);
  file_.reset();
  return std::exchange(numbers_, {});
}

Expected<bool> create_reserve_file(FileSystem& file_system, std::uint64_t size) {
  const std::string name(kReserveFileName);
  const Expected<DiskSpace> space = file_system.get_space();
  HAUL_TRY(space);
  size = std::min(size, space->capacity_bytes / 100) / kDiskBlockSize * kDiskBlockSize;
  if (size == 0 || file_system.open_file(name)) return true;
  if (space->free_bytes < 2 * size) return false;
  HAUL_TRY(write_file_atomically(file_system, name, [&](File& file) {
    return file.write(0, make_zero_buffer(size).get_bytes());
  }));
  return true;
}

Expected<> allocate_reserve_file(FileSystem& file_system) {
  const auto file = file_system.open_file(std::string(kReserveFileName));
  if (!file && file.error().cause == ErrorCause::kNotFound) return {};
  HAUL_TRY(file);
  HAUL_TRY(write_zeros(**file, 0));
  return {};
}

}  // namespace haul::storage
