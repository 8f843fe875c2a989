#include "truck/control/spool_file.h"

namespace haul::control {

SpoolSummary summarize_spool(const SpoolWalker& walker) {
  SpoolSummary summary;
  walker([&](const SpoolFileView& file) {
    const bool is_open = file.status == FileStatus::kOpen || file.status == FileStatus::kCaughtUp;
    const std::uint64_t detail = is_open || file.has_writer
                                     ? 0
                                     : 1 + static_cast<std::uint64_t>(file.status) + 8 * file.size;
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

}  // namespace haul::control
