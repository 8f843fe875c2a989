// Appends the index's records to journal files.
//
// A journal has its full size from its creation, as a sparse file, and the format file names it
// before any of its records is reported. A deleted or truncated journal is therefore never mistaken
// for one that a crash ended. See journal/lost-index-files.md.
#pragma once

#include <utility>

#include "server/storage/append_file.h"
#include "server/storage/format_file.h"

namespace haul::storage {

// Blocking, and used by one job at a time.
class JournalWriter {
 public:
  // `numbers` are the existing journals, ascending. The last has no record beyond `newest_end`.
  JournalWriter(FileSystem& file_system, const DirectoryFormat& format,
                std::vector<std::uint64_t> numbers, std::uint64_t newest_end,
                std::uint64_t file_size);

  // After a failure, the next call must have the same `payload`. ErrorCause::kDamaged means that
  // reported records are no longer in the directory.
  Expected<> append_record(Bytes payload);
  // See AppendFile. Only the second blocks.
  [[nodiscard]] std::uint64_t compute_preallocation_size() const;
  Expected<> preallocate(std::uint64_t size);

  // The fraction of the reserve that is unused, if the current journal was made from it.
  [[nodiscard]] std::optional<double> get_unused_reserve_fraction() const;
  [[nodiscard]] std::uint64_t get_file_size() const { return format_.journal_size; }

  // Returns the journals so far. The next record starts another one.
  std::vector<std::uint64_t> take_journals();
  [[nodiscard]] const std::vector<std::uint64_t>& get_journals() const { return numbers_; }
  // The errors that a successful call has overcome, since the last call of this function.
  std::vector<Error> take_corrected_errors() { return std::exchange(corrected_errors_, {}); }

 private:
  Expected<> append_frame(Bytes frame);
  Expected<> start_journal(Bytes frame, bool uses_reserve);
  Expected<> resume_newest_journal(Bytes frame);
  void use_journal(std::unique_ptr<AppendFile> file, bool uses_reserve);
  Expected<> register_journal();

  FileSystem& file_system_;
  DirectoryFormat format_;  // Its journal is file_, if that is set.
  std::vector<std::uint64_t> numbers_;
  std::uint64_t newest_end_;  // 0 once this object has written a record.
  std::uint64_t file_size_;
  std::uint64_t last_number_;
  std::unique_ptr<AppendFile> file_;
  bool uses_reserve_ = false;
  bool is_registration_due_ = false;  // file_ has one record, and the format file does not name it.
  std::vector<Error> corrected_errors_;
};

// Blocks. Unless it exists or space is short, creates the file of `size` zeros that becomes the
// journal when the disk is full, so that evictions and removals can still be recorded. Returns
// false if space is short.
Expected<bool> create_reserve_file(FileSystem& file_system, std::uint64_t size);
// Blocks, and no journal may be written meanwhile. A copy of the directory may have made the
// reserve sparse, so it is written again.
Expected<> allocate_reserve_file(FileSystem& file_system);

}  // namespace haul::storage
