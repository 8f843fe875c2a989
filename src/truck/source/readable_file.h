// Blocking read access to one regular file, which other programs may change at any time.
#pragma once

#include <cstdint>

#include "base/codec.h"
#include "base/error.h"

namespace haul::upload {

struct FileStat {
  std::uint64_t device = 0;
  std::uint64_t inode = 0;
  std::uint64_t size = 0;
  std::int64_t modification_time_ns = 0;
  std::int64_t change_time_ns = 0;
  std::int64_t birth_time_ns = 0;  // 0 if the file system has none.

  HAUL_FIELDS(device, inode, size, modification_time_ns, change_time_ns, birth_time_ns)
  bool operator==(const FileStat&) const = default;
};

// The birth time separates files that reuse an inode number.
inline bool is_same_file(const FileStat& left, const FileStat& right) {
  return left.device == right.device && left.inode == right.inode &&
         left.birth_time_ns == right.birth_time_ns;
}

// Ignores the change time, which a rename, a new link or new permissions also move.
inline bool is_unmodified(FileStat left, const FileStat& right) {
  left.change_time_ns = right.change_time_ns;
  return left == right;
}

// Thread-safe.
class ReadableFile {
 public:
  virtual ~ReadableFile() = default;
  virtual Expected<FileStat> read_stat() = 0;
  // Returns the number of bytes read, which is below `output.size()` only at the end of the file.
  virtual Expected<std::size_t> read(std::uint64_t offset, MutableBytes output) = 0;
};

}  // namespace haul::upload
