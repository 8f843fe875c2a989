// A regular file as an upload source, hashed and read on worker threads.
#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <functional>
#include <memory>
#include <string>

#include "base/error.h"
#include "upload/client/source.h"

namespace haul::upload {

// Runs `work` on a worker thread, and afterwards `completion` on the calling thread.
using BlockingExecutor =
    std::function<void(std::function<void()> work, std::function<void()> completion)>;

FileVersion make_file_version(const struct stat& status);

struct FileSourceOptions {
  std::string path;
  std::string name;  // The upload's name.
  // If set, `path` is relative to this directory, and no component may be a symbolic link.
  std::string root_directory;
};

struct OpenedFile {
  std::shared_ptr<Source> source;
  FileVersion version;  // At the start of the hashing pass.
};

// Hashes the file, then calls `handler`. The source checks each block against the hashing pass
// before returning it, and holds at most 2 MiB of digests and no descriptor between reads.
// A missing file is ErrorCause::kNotFound; a changed or unreadable one is ErrorCause::kFailed.
void open_file_source(FileSourceOptions options, const BlockingExecutor& executor,
                      std::function<void(Expected<OpenedFile>)> handler);

}  // namespace haul::upload
