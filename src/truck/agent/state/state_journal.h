// The files that hold the agent's state. See "State format" in docs/agent.md.
#pragma once

#include <array>

#include "base/disk.h"
#include "truck/agent/state/state.h"

namespace haul::agent {

// Keeps two copies, each a snapshot followed by updates. They are overwritten in place, so a full
// disk does not stop the writes. A kill can tear that write, so an unsynced spare file holds the
// snapshot meanwhile. Every method blocks; calls must not overlap.
class StateJournal {
 public:
  // `file_system` must outlive the journal.
  explicit StateJournal(FileSystem& file_system) : file_system_(file_system) {}

  // Call it first. Warns about damage, and fails only for the format of a later release.
  Expected<AgentState> load_state();
  // The next write must be a snapshot.
  [[nodiscard]] bool needs_snapshot() const { return end_offset_ >= capacity_; }
  // `state` replaces everything. `generation` is random, and tells its updates from older ones.
  Expected<> write_snapshot(const StateUpdate& state, std::uint64_t generation);
  Expected<> append_update(const StateUpdate& update);

 private:
  Buffer encode_frame(const StateUpdate& update);
  Expected<> overwrite_copy(std::size_t index, Bytes frame, std::uint64_t capacity);

  FileSystem& file_system_;
  std::array<std::shared_ptr<File>, 2> files_;
  std::size_t newest_index_ = 0;  // Of the copy that has every synced update.
  std::uint64_t generation_ = 0;
  std::uint64_t sequence_ = 0;
  std::uint64_t end_offset_ = 0;
  std::uint64_t capacity_ = 0;  // 0 before the first snapshot and after a failure.
  bool has_spare_ = false;      // The spare file has every synced update.
  bool has_format1_files_ = false;
};

}  // namespace haul::agent
