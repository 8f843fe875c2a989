// What the agent remembers across reboots. The spool alone decides what is uploaded, so the loss of
// this state loses no file.
#pragma once

#include <filesystem>

#include "base/error.h"
#include "truck/agent/link_budget.h"

namespace haul::agent {

struct AgentState {
  bool is_paused = false;
  std::int64_t time_lower_bound = 0;
  std::vector<LinkUsage> link_usage;

  HAUL_FIELDS(is_paused, time_lower_bound, link_usage)
  bool operator==(const AgentState&) const = default;
};

// Writes two copies, state.0 and state.1, each with a checksum, and reads the newer intact
// one. Its methods block.
class StateStore {
 public:
  explicit StateStore(std::filesystem::path directory) : directory_(std::move(directory)) {}

  // Warns about each damaged file. Fails only for a format version from a later release.
  Expected<AgentState> load_state();
  Expected<> save_state(const AgentState& state);

 private:
  [[nodiscard]] std::filesystem::path get_path(std::uint64_t index) const;

  std::filesystem::path directory_;
  std::uint64_t sequence_ = 0;
};

}  // namespace haul::agent
