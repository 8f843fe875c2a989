// Captures in a real spool, and the kernel's reports of writes and truncations.
#pragma once

#include <filesystem>
#include <set>

#include "truck/agent/core/capture_file_system.h"
#include "truck/agent/io/posix_spool_file.h"

namespace haul::agent {

class PosixCaptures : public CaptureFileSystem {
 public:
  // Readable while there are writes; negative if inotify is unavailable.
  [[nodiscard]] virtual int get_descriptor() const = 0;
  // The inodes of the watched logs that were written since the previous call.
  virtual std::set<std::uint64_t> read_writes() = 0;
};

// Without `uses_token`, every file system counts as one that reports no truncation.
std::shared_ptr<PosixCaptures> make_posix_captures(std::filesystem::path spool_directory,
                                                   DescriptorCloser close_descriptor,
                                                   bool uses_token = true);

}  // namespace haul::agent
