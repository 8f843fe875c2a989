#include "truck/control/spool_file.h"

#include <fnmatch.h>

namespace haul::control {

SpoolSummary summarize_spool(const SpoolWalker& walker) {
  SpoolSummary summary;
  walker([&](const SpoolFileView& file) {
    const bool is_open = file.status == FileStatus::kOpen || file.status == FileStatus::kCaughtUp;
    const std::uint64_t detail =
        is_open ? 0 : 1 + static_cast<std::uint64_t>(file.status) + 8 * file.size;
    summary.hash += std::hash<std::string>()(file.path) * (2 * detail + 1);
    if (file.status == FileStatus::kOnRequest || file.status == FileStatus::kCaughtUp ||
        (is_open && file.is_temporary))
      return;
    if (summary.oldest_path.empty() ||
        file.modification_time_ns < summary.oldest_modification_time_ns) {
      summary.oldest_path = file.path;
      summary.oldest_modification_time_ns = file.modification_time_ns;
    }
  });
  return summary;
}

bool matches_pattern(const std::string& pattern, const std::string& name) {
  const std::size_t slash_index = name.rfind('/');
  const bool skips_directories =
      pattern.find('/') == std::string::npos && slash_index != std::string::npos;
  return ::fnmatch(pattern.c_str(), &name[skips_directories ? slash_index + 1 : 0], 0) == 0;
}

}  // namespace haul::control
