// A directory tree as the export target.
#pragma once

#include <filesystem>

#include "os/runtime/event_loop.h"
#include "server/exporter/core/target.h"

namespace haul::exporter {

struct DirectoryConfig {
  std::filesystem::path directory;
  std::filesystem::path data_directory;
  bool is_trusted = false;  // ExportConfig::trust_directory.
  std::size_t thread_count = 16;
  // Before the allowance for a request's bytes. A call on a hung mount keeps its thread.
  Duration request_timeout = 2min;
};

// Creates the directory. Fails with ErrorCause::kInvalidArgument.
Expected<std::unique_ptr<Target>> open_directory_target(runtime::EventLoop& loop,
                                                        DirectoryConfig config);

}  // namespace haul::exporter
