// What outlives the replacement of a pipeline, or of the agent within one process.
#pragma once

#include <set>

#include "truck/agent/state/state.h"

namespace haul::agent {

// An unsaved followed file. Once it is deleted, only this descriptor leads to it.
struct OpenLog {
  std::shared_ptr<SpoolFile> file;
  FileStat stat;
  std::string name;  // Of its record, or else its first path.
  std::string path;  // The last known one.
  bool is_in_spool = true;
  std::optional<std::uint64_t> record_number;
  std::set<std::string> link_paths;
  std::uint64_t committed_bytes = 0;
  bool is_waiting = false;  // After a write below its sent length.
};

struct Handover {
  std::vector<OpenLog> logs;
  // Replaces the stored documents, which are outdated if the state is unwritable.
  std::optional<DocumentState> documents;
};

}  // namespace haul::agent
