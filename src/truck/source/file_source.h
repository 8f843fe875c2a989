// A regular file as an upload source whose id derives from its content.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "truck/source/job_scope.h"
#include "upload/client/source.h"

namespace haul::upload {

struct FileSourceOptions {
  std::string path;
  std::string name;  // The upload's name.
};

class CheckedFileSource : public SealedSource {
 public:
  using SealedSource::SealedSource;
  // For the end of the upload, since no read follows a change to bytes that are already loaded.
  virtual void check_unmodified(std::function<void(const Expected<>&)> handler) = 0;
};

using FileSourceHandler = std::function<void(Expected<std::shared_ptr<CheckedFileSource>>)>;

// Hashes the file, then calls `handler`. The source checks each block against the hashing pass
// before returning it, and holds at most 2 MiB of digests and no descriptor between reads.
// A missing file is ErrorCause::kNotFound, and a changed one ErrorCause::kContentMismatch.
void open_file_source(FileSourceOptions options, const BlockingExecutor& executor,
                      FileSourceHandler handler);

}  // namespace haul::upload
