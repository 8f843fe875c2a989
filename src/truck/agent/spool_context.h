// What the parts of an agent share.
#pragma once

#include "truck/agent/agent_config.h"
#include "truck/agent/remover.h"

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
  // False while a new state may lack a configuration that protects some files.
  bool may_remove_files = true;
};

}  // namespace haul::agent
