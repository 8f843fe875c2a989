// The [log] table, and the format of spdlog's default logger.
#pragma once

#include <cstdint>

#include "os/config/reader.h"

namespace haul::config {

enum class LogLevel : std::uint8_t { kDebug, kInfo, kWarning, kError };
enum class LogFormat : std::uint8_t { kText, kJson };

struct LogConfig {
  LogLevel level = LogLevel::kInfo;
  LogFormat format = LogFormat::kText;
};

void read_log_config(Table root, LogConfig& config);

// Sends spdlog::info() and its siblings to stderr, one line per message whatever the message holds.
// Logging never blocks; see stderr_queue.h. Make the first call before other threads log; later
// calls are thread-safe.
void apply_log_config(const LogConfig& config);

}  // namespace haul::config
