// Runs a random simulation for a range of seeds, and names the command that repeats each failure.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <vector>

#include "base/error.h"

namespace haul::simulation {

struct SeedRange {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 1;
  std::uint64_t job_count = 1;
};

// Returns the violations of one seed.
using SeedCheck = std::function<std::vector<std::string>(std::uint64_t seed)>;

// Runs the seeds in `job_count` child processes, so that an abort, a sanitizer report or a hang
// fails only its own seed. Prints each failure after "`command` --seed N", and returns their count.
// Precondition: the process has one thread.
Expected<std::uint64_t> run_seeds(const SeedRange& range, const std::string& command,
                                  const SeedCheck& check);

}  // namespace haul::simulation
