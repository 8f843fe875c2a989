// `haul log`: writes a stream into the spool as a log that rotates by renaming.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string>

#include "base/error.h"
#include "base/time.h"

namespace haul::agent {

struct LogWriterOptions {
  std::filesystem::path spool_directory;
  std::string name;  // Relative to the spool.
  // A file that has reached either limit ends with its current line.
  std::uint64_t max_size = 0;
  Duration max_age = 1h;
};

// Blocks until the end of `input_descriptor`, or shortly after SIGHUP, SIGINT or SIGTERM. While the
// disk is full, it stops reading.
Expected<> write_log(int input_descriptor, const LogWriterOptions& options);

}  // namespace haul::agent
