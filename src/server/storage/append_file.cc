#include "server/storage/append_file.h"

#include <algorithm>

#include "server/storage/file_names.h"
#include "server/storage/frame.h"

namespace haul::storage {
namespace {

constexpr std::uint64_t kMinPreallocationSize = 128 * kKibibyte;
constexpr std::uint64_t kMaxPreallocationSize = kMebibyte;

}  // namespace

AppendFile::AppendFile(FileSystem& file_system, std::string_view prefix, std::uint64_t number,
                       std::uint64_t sparse_size)
    : file_system_(file_system),
      name_(make_file_name(prefix, number)),
      number_(number),
      sparse_size_(sparse_size) {}

Expected<> AppendFile::adopt_file(const std::string& name) {
  auto file = file_system_.open_file(name);
  HAUL_TRY(file);
  const Expected<std::uint64_t> size = (*file)->get_size();
  HAUL_TRY(size);
  HAUL_TRY(file_system_.rename_file(name, name_));
  // Otherwise a power loss could leave appended bytes under the old name.
  HAUL_TRY(file_system_.sync_directory());
  file_ = std::move(*file);
  file_size_ = *size;
  return {};
}

Expected<> AppendFile::resume_file(std::uint64_t size) {
  auto file = file_system_.open_file(name_);
  HAUL_TRY(file);
  const Expected<std::uint64_t> file_size = write_zeros(**file, size);
  HAUL_TRY(file_size);
  file_ = std::move(*file);
  size_ = size;
  file_size_ = std::max(size, *file_size);
  return {};
}

Expected<> AppendFile::check_size() {
  const Expected<std::uint64_t> size = file_->get_size();
  HAUL_TRY(size);
  if (*size >= get_file_size()) return {};
  return make_error(ErrorCause::kDamaged, "{} was truncated from {} to {} bytes", name_,
                    get_file_size(), *size);
}

Expected<> AppendFile::append_and_sync(Bytes data) {
  HAUL_TRY(store_bytes(size_, data));
  size_ += data.size();
  return {};
}

Expected<> AppendFile::preallocate(std::uint64_t size) {
  HAUL_CHECK(size_ > 0);
  static const AlignedBuffer kZeros = make_zero_buffer(kMaxPreallocationSize);
  return store_bytes(file_size_, kZeros.get_bytes().first(size));
}

Expected<> AppendFile::free_preallocated_space() {
  HAUL_TRY(file_->punch_hole(size_, get_preallocated_size()));
  file_size_ = size_;
  return {};
}

std::uint64_t AppendFile::compute_preallocation_size(std::uint64_t max_file_size) const {
  if (size_ < kMinPreallocationSize ||
      get_preallocated_size() >= std::min(size_, kMaxSmallAppendSize) ||
      file_size_ >= max_file_size) {
    return 0;
  }
  return round_up(std::min({size_, kMaxPreallocationSize, max_file_size - file_size_}));
}

Expected<> AppendFile::store_bytes(std::uint64_t offset, Bytes data) {
  HAUL_CHECK(!has_failed_);
  // A write would hide a truncation behind a hole.
  Expected<> result = file_ ? check_size() : Expected<>();
  file_size_ = std::max(file_size_, offset + data.size());
  if (result) result = write_and_sync(offset, data);
  if (result) return result;
  has_failed_ = true;
  // Best effort: a write that ran out of space would otherwise keep the disk full.
  if (size_ == 0) {
    file_system_.remove_file(name_);
  } else {
    file_->punch_hole(size_, get_preallocated_size());
  }
  return result;
}

Expected<> AppendFile::write_and_sync(std::uint64_t offset, Bytes data) {
  if (!file_) {
    auto file = file_system_.create_file(name_);
    HAUL_TRY(file);
    file_ = std::move(*file);
    if (sparse_size_ > data.size()) {
      HAUL_TRY(file_->write(sparse_size_ - kDiskBlockSize,
                            make_zero_buffer(kDiskBlockSize).get_bytes()));
    }
  }
  HAUL_TRY(file_->write(offset, data));
  HAUL_TRY(file_->sync());
  return size_ == 0 ? file_system_.sync_directory() : Expected<>();
}

Expected<std::uint64_t> write_zeros(File& file, std::uint64_t offset) {
  Expected<std::uint64_t> size = file.get_size();
  HAUL_TRY(size);
  const std::uint64_t end_offset = *size / kDiskBlockSize * kDiskBlockSize;
  for (const AlignedBuffer zeros = make_zero_buffer(kMaxPreallocationSize); offset < end_offset;
       offset += kMaxPreallocationSize) {
    HAUL_TRY(file.write(
        offset, zeros.get_bytes().first(std::min(kMaxPreallocationSize, end_offset - offset))));
  }
  HAUL_TRY(file.sync());
  return size;
}

}  // namespace haul::storage
