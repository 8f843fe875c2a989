// Reads workload files and packet-delivery traces.
#pragma once

#include <filesystem>
#include <functional>
#include <string_view>

#include "base/error.h"
#include "tools/emulator/workload.h"

namespace haul::emulator {

// Every error has ErrorCause::kInvalidArgument and names the field or the line.

// Reads the file, and its traces relative to it. Errors also name the file.
Expected<Workload> load_workload(const std::filesystem::path& path);

using TraceLoader = std::function<Expected<Trace>(const std::string& trace_path)>;
Expected<Workload> parse_workload(std::string_view text, const TraceLoader& load_trace);

// One millisecond timestamp per line.
Expected<Trace> parse_trace(std::string_view text);

}  // namespace haul::emulator
