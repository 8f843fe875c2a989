// Tells a restart from the restore of a backup, which nothing in the backup can.
#pragma once

#include <cstdint>

#include "base/file_descriptor.h"

namespace haul::server {

// Keeps the store's latest change sequence number in POSIX shared memory, which no backup has and a
// reboot clears. Without that evidence, the store counts as restored.
class RestoreDetector {
 public:
  struct Position {
    std::uint64_t store_id = 0;
    std::uint64_t change_sequence = 0;
    // Random, and new after each possible restore. Only numbers with the same one are comparable.
    std::uint64_t history_id = 0;

    bool operator==(const Position&) const = default;
  };

  // `position` is that of the store, which was just opened. Its copies under any path share
  // one record.
  explicit RestoreDetector(Position position);

  [[nodiscard]] bool may_be_restored() const { return may_be_restored_; }
  // Call it after each durable change, once the store has its whole history. It does not block.
  void record_position(Position position);

 private:
  void discard_position();

  FileDescriptor file_;
  Position recorded_position_;
  bool may_be_restored_ = true;
};

}  // namespace haul::server
