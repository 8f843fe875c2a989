// The logger of code that also runs inside libhaul.
#pragma once

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace haul::runtime {

// The logger named "haul" if one is registered, and otherwise one for stderr. spdlog's default
// logger writes to stdout, which may carry the data of a program that uses the library.
inline std::shared_ptr<spdlog::logger> get_logger() {
  if (auto logger = spdlog::get("haul")) return logger;
  static const auto kFallbackLogger =
      std::make_shared<spdlog::logger>("haul", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  return kFallbackLogger;
}

}  // namespace haul::runtime
