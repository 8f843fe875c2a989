// What outlives the replacement of the agent: within one process, or in the service manager.
#pragma once

#include "truck/agent/state/state.h"

namespace haul::agent {

// An unsaved followed file. Once it is deleted, only this descriptor leads to it.
struct OpenLog {
  std::shared_ptr<SpoolFile> file;
  std::string name;  // The path that it first had.
  std::string path;  // The last known one in the spool.
  bool is_in_spool = false;
  bool has_capture = false;  // Its capture is removed only once the log is saved.
  bool has_uncaptured_bytes = false;
};

// Where the agent has last seen a log that it had not read to its end.
struct LogLocation {
  std::string name;
  std::string path;
  std::string moved_path;  // Absolute; empty unless the log has left the spool.
  FileStat stat;
  bool has_capture = true;
};

struct Handover {
  std::vector<OpenLog> logs;
  // Replaces the stored documents, which are outdated if the state is unwritable.
  std::optional<DocumentState> documents;
};

}  // namespace haul::agent
