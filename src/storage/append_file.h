// A numbered file that grows by synced appends: a journal file or a data segment.
#pragma once

#include <memory>
#include <string>

#include "base/disk.h"

namespace haul::storage {

// Blocking, and used by one job at a time. The first append creates the file.
class AppendFile {
 public:
  AppendFile(FileSystem& file_system, std::string_view prefix, std::uint64_t number);

  // Returns once `data` is durable. After a failure the file's unsynced content is undefined, so
  // the caller must continue in a new file; an empty one is removed.
  Expected<> append_and_sync(Bytes data);

  [[nodiscard]] std::uint64_t get_number() const { return number_; }
  [[nodiscard]] std::uint64_t get_size() const { return size_; }

 private:
  Expected<> write_and_sync(Bytes data);

  FileSystem& file_system_;
  std::string name_;
  std::uint64_t number_;
  std::shared_ptr<File> file_;
  std::uint64_t size_ = 0;
  bool has_failed_ = false;
};

}  // namespace haul::storage
