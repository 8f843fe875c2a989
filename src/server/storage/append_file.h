// A numbered file that grows by synced appends: a journal file or a data segment.
#pragma once

#include <memory>
#include <string>

#include "base/disk.h"

namespace haul::storage {

// The largest append that preallocation aims to cover.
inline constexpr std::uint64_t kMaxSmallAppendSize = 256 * kKibibyte;

// Blocking, and used by one job at a time. The first append creates the file.
class AppendFile {
 public:
  // The first append extends the file to `sparse_size` with a hole.
  AppendFile(FileSystem& file_system, std::string_view prefix, std::uint64_t number,
             std::uint64_t sparse_size = 0);

  // Before the first append: renames a file of zeros, so that appends need no free space.
  Expected<> adopt_file(const std::string& name);

  // Before the first append: continues the existing file at `size`, which is not 0, and overwrites
  // the rest of it with zeros.
  Expected<> resume_file(std::uint64_t size);

  // Returns once `data` is durable. After a failure the file's unsynced content is undefined, so
  // the caller must continue in a new file; an empty one is removed.
  Expected<> append_and_sync(Bytes data);

  // Writes and syncs `size` zero bytes after the file's end. An append that overwrites them changes
  // no metadata, so its sync needs no commit of the file system's journal; see
  // journal/slow-replica.md. Precondition: get_size() > 0. Fails as append_and_sync() does.
  Expected<> preallocate(std::uint64_t size);
  // Punches a hole over the zeros that no append has used. Precondition: there are some.
  Expected<> free_preallocated_space();
  // The size for preallocate(), so that the file ends at `max_file_size` at the latest. 0 while
  // enough zeros remain, or while the file is too short to suggest further appends.
  [[nodiscard]] std::uint64_t compute_preallocation_size(std::uint64_t max_file_size) const;

  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }
  [[nodiscard]] std::uint64_t get_preallocated_size() const { return file_size_ - size_; }
  [[nodiscard]] std::uint64_t get_file_size() const { return std::max(file_size_, sparse_size_); }

 private:
  // Fails with ErrorCause::kDamaged if another program has truncated the file.
  Expected<> check_size();
  Expected<> write_and_sync(std::uint64_t offset, Bytes data);
  Expected<> store_bytes(std::uint64_t offset, Bytes data);

  FileSystem& file_system_;
  std::string name_;
  std::uint64_t number_;
  std::uint64_t sparse_size_;
  std::shared_ptr<File> file_;
  std::uint64_t size_ = 0;       // Of the appended bytes.
  std::uint64_t file_size_ = 0;  // With the zeros that follow them.
  bool has_failed_ = false;
};

// Blocks. Overwrites `file` with zeros from `offset` to its end, syncs it, and returns its size.
Expected<std::uint64_t> write_zeros(File& file, std::uint64_t offset);

}  // namespace haul::storage
