// One flat data directory: blocking file operations, and a queue that runs them off the caller's
// thread. The runtime implements it with worker threads, the simulation in virtual time.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/error.h"

namespace haul {

// Offsets, lengths and buffer addresses of file operations are multiples of this (O_DIRECT).
inline constexpr std::size_t kDiskBlockSize = 4096;

// Thread-safe. A write may be lost or torn by a power loss until a later sync() succeeds. After a
// failed sync() the earlier writes are undefined, even if another sync() succeeds.
class File {
 public:
  virtual ~File() = default;
  // Fails with ErrorCause::kDamaged if the file ends before `output` is full.
  virtual Expected<> read(std::uint64_t offset, MutableBytes output) = 0;
  virtual Expected<> write(std::uint64_t offset, Bytes data) = 0;
  // Fails with ErrorCause::kDamaged if the file was deleted.
  virtual Expected<> sync() = 0;
  // Frees the range where the file system supports it; its content is undefined afterwards.
  virtual Expected<> punch_hole(std::uint64_t offset, std::uint64_t length) = 0;
  virtual Expected<std::uint64_t> get_size() = 0;
};

struct DiskSpace {
  std::uint64_t capacity_bytes = 0;
  std::uint64_t free_bytes = 0;
};

struct FileRead {
  std::string file_name;
  std::uint64_t offset = 0;
  MutableBytes output;
};

// Thread-safe. A change of the directory may be lost until sync_directory() succeeds. A missing
// file is ErrorCause::kNotFound, a full disk kNoSpace, and every other failure kIo.
class FileSystem {
 public:
  virtual ~FileSystem() = default;
  // Replaces an existing file.
  virtual Expected<std::shared_ptr<File>> create_file(const std::string& name) = 0;
  virtual Expected<std::shared_ptr<File>> open_file(const std::string& name) = 0;
  virtual Expected<> rename_file(const std::string& old_name, const std::string& new_name) = 0;
  virtual Expected<> remove_file(const std::string& name) = 0;
  virtual Expected<std::vector<std::string>> list_files() = 0;
  virtual Expected<> sync_directory() = 0;
  virtual Expected<DiskSpace> get_space() = 0;
  // Fails as the first of `reads` that fails in open_file() or File::read().
  virtual Expected<> read_files(std::span<const FileRead> reads) {
    for (const FileRead& read : reads) {
      const auto file = open_file(read.file_name);
      HAUL_TRY(file);
      HAUL_TRY((*file)->read(read.offset, read.output));
    }
    return {};
  }
};

// Runs blocking jobs concurrently, in any order.
class Executor {
 public:
  virtual ~Executor() = default;
  // `completion` runs on the submitting thread after `job`, never inside submit().
  virtual void submit(std::function<void()> job, std::function<void()> completion) = 0;
};

class Disk : public Executor {
 public:
  // For jobs, and for recovery at start-up.
  virtual FileSystem& get_file_system() = 0;
};

}  // namespace haul
