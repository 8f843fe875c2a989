// The output of `haul load`.
#pragma once

#include <string>

#include "tools/load/statistics.h"

namespace haul::load {

enum class Format : std::uint8_t { kText, kJson };

// Each returns one JSON line, or text, ending in a newline. An infinite time is null in JSON.
std::string format_connected(Format format, std::uint64_t connection_count, Duration duration,
                             std::chrono::system_clock::time_point start_time);
// JSON lines, from which percentiles can be computed across generators.
std::string format_records(const Statistics& statistics);
std::string format_progress(Format format, Duration elapsed, const Counts& counts);
std::string format_summary(Format format, Duration duration, const Statistics& statistics,
                           std::uint64_t verified_file_count);

}  // namespace haul::load
