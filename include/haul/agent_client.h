// Hands files to a running `haul agent`, which uploads them under its rules and quotas.
#pragma once

#include <chrono>
#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <utility>

#include "haul/exception.h"

namespace haul {

struct SubmitOptions {
  std::string name;  // In the spool and on the server. Empty selects the file's base name.
  // Up to 16. A key has up to 63 letters, digits, "_", "-" and "."; a value is printable UTF-8 of
  // up to 256 bytes.
  std::map<std::string, std::string> labels;
  std::optional<int> priority;                       // From 0 to 9, in place of its rule's.
  bool should_wait = false;                          // Until the file is saved.
  std::optional<std::chrono::milliseconds> timeout;  // Of that wait.
};

// The caller must be in the agent's group, and able to write to its spool. Thread-safe.
class AgentClient {
 public:
  explicit AgentClient(std::filesystem::path state_directory)
      : state_directory_(std::move(state_directory)) {}

  // Moves the closed file at `path` into the spool, durably, or throws Exception and leaves it
  // there. That is temporary without an agent, and while an earlier file of the name is unsaved.
  // The wait also throws at its timeout, after which the agent keeps the file.
  void submit_file(const std::filesystem::path& path, const SubmitOptions& options = {}) const;

  // Returns once the present files and bytes of logs are saved, except those that await a request.
  // Throws a temporary Exception at the timeout, or once the agent may send none of the others.
  void drain_spool(std::optional<std::chrono::milliseconds> timeout = {}) const;

 private:
  std::filesystem::path state_directory_;
};

}  // namespace haul
