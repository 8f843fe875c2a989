// Runs a command from the configuration and captures its output.
#pragma once

#include <string>

#include "base/error.h"
#include "base/time.h"

namespace haul::exporter {

// Blocks until `command` exits, and returns its stdout if the exit code is 0. Kills its process
// group after `timeout` or beyond `max_output_size` bytes. Discards its stderr, which may hold
// secrets.
Expected<std::string> run_shell_command(const std::string& command, Duration timeout,
                                        std::size_t max_output_size);

}  // namespace haul::exporter
