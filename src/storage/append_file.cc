#include "storage/append_file.h"

#include "storage/file_names.h"

namespace haul::storage {

AppendFile::AppendFile(FileSystem& file_system, std::string_view prefix, std::uint64_t number)
    : file_system_(file_system), name_(make_file_name(prefix, number)), number_(number) {}

Expected<> AppendFile::append_and_sync(Bytes data) {
  HAUL_CHECK(!has_failed_);
  Expected<> result = write_and_sync(data);
  if (result) {
    size_ += data.size();
    return result;
  }
  has_failed_ = true;
  // Best effort: a write that ran out of space would otherwise keep the disk full.
  if (size_ == 0) {
    file_system_.remove_file(name_);
  } else {
    file_->punch_hole(size_, data.size());
  }
  return result;
}

Expected<> AppendFile::write_and_sync(Bytes data) {
  if (!file_) {
    auto file = file_system_.create_file(name_);
    HAUL_TRY(file);
    file_ = std::move(*file);
  }
  HAUL_TRY(file_->write(size_, data));
  HAUL_TRY(file_->sync());
  return size_ == 0 ? file_system_.sync_directory() : Expected<>();
}

}  // namespace haul::storage
