// What the parts of an agent share.
#pragma once

#include "truck/agent/config/agent_config.h"
#include "truck/agent/spool/remover.h"

namespace haul::agent {

// It outlives its users, and the configuration is constant while they exist.
struct SpoolContext {
  TimePoint now;  // Of the latest call into the agent.
  const AgentConfig& config;
  RandomSource& random;
  StateStore& store;
  InstanceTable& instances;
  JobQueue& jobs;
  Remover& remover;
  control::RequestTable& requests;
  VolumeTable& volumes;
  // Both are false while a configuration that may protect some files is not in effect.
  bool may_save_files = true;  // Upload them, and then remove them.
  bool may_drop_files = true;  // Delete them unsaved.
  // The size of the files that SpaceReclaimer can delete. It counts only when space is low.
  std::uint64_t expendable_bytes = 0;
  std::uint64_t awaited_drop_count = 0;  // Its deletions of files that are not optional.
};

}  // namespace haul::agent
