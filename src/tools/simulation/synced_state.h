// What a server would still have after a power loss that keeps no unsynced write.
#pragma once

#include <memory>

#include "base/random.h"
#include "server/storage/store.h"
#include "tools/simulated_disk/simulated_disk.h"
#include "tools/simulation/file_library.h"

namespace haul::simulation {

struct SyncedPrefix {
  std::uint64_t size = 0;    // Of the leading bytes that can be read and are right.
  bool is_complete = false;  // A completion is recorded, whether or not all bytes are there.
  bool ends_at_wrong_bytes = false;

  [[nodiscard]] std::string to_string() const {
    return std::to_string(size) + (is_complete ? " (complete)" : "");
  }
  [[nodiscard]] bool covers(const SyncedPrefix& other) const {
    return size >= other.size && (is_complete || !other.is_complete);
  }
};

// A second store, recovered from a snapshot of the disk. If recovery fails, it holds nothing.
class SyncedState {
 public:
  explicit SyncedState(const storage::SimulatedDisk& disk);

  // Reads the version back from `first_offset` on. Earlier bytes are taken as right.
  SyncedPrefix find_prefix(const FileLibrary& files, const upload::VersionKey& key,
                           std::uint64_t first_offset = 0);
  Expected<storage::UploadRecord> find_record(const upload::VersionKey& key);
  // For the diagnosis of a failure.
  std::string describe_record(const upload::VersionKey& key);

 private:
  template <typename Value, typename Start>
  Expected<Value> await_result(Start start);

  TimePoint now_{};
  SeededRandom random_{0};
  storage::SimulatedDisk disk_{0};
  std::unique_ptr<storage::Store> store_;
};

}  // namespace haul::simulation
