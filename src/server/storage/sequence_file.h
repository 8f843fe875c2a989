// The number of the last journal record that was reported. A journal whose last records are damaged
// looks like one that a crash ended, so the evidence must be outside it.
#pragma once

#include <memory>

#include "base/disk.h"

namespace haul::storage {

// Blocking, and used by one job at a time. The number is a lower bound: it is written after the
// journal's sync. Unless `is_durable`, it is seldom synced itself, so a power loss may leave an
// earlier one, or none.
class SequenceFile {
 public:
  SequenceFile(FileSystem& file_system, std::uint64_t store_id, bool is_durable = false)
      : file_system_(file_system), store_id_(store_id), is_durable_(is_durable) {}

  [[nodiscard]] bool is_durable() const { return is_durable_; }

  // 0 if the file is missing, damaged or another store's.
  [[nodiscard]] std::uint64_t read_sequence() const;
  // Precondition: the record `sequence` is durable.
  Expected<> write_sequence(std::uint64_t sequence);

 private:
  FileSystem& file_system_;
  std::uint64_t store_id_;
  bool is_durable_;
  std::shared_ptr<File> file_;
  std::uint64_t write_count_ = 0;  // Since `file_` was opened.
};

}  // namespace haul::storage
