// The spool as the dispatcher sees it: asynchronous operations on its files.
#pragma once

#include <functional>

#include "truck/agent/backlog.h"

namespace haul::agent {

// Handlers run later, on the caller's thread. ErrorCause::kUnavailable means that the file is still
// being written or is no longer `file.version`.
class Spool {
 public:
  virtual ~Spool() = default;
  // Hashes the file.
  virtual void open_file(
      const TakenFile& file,
      std::function<void(Expected<std::shared_ptr<upload::Source>>)> handler) = 0;
  // Deletes or moves a saved file. An observation of its name follows the handler.
  virtual void remove_file(const TakenFile& file, std::function<void(Expected<>)> handler) = 0;
};

}  // namespace haul::agent
