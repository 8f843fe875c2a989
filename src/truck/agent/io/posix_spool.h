// A real directory as the agent's spool.
#pragma once

#include <filesystem>

#include "truck/agent/io/posix_spool_file.h"

namespace haul::agent {

struct PosixSpoolOptions {
  std::filesystem::path directory;
  std::filesystem::path saved_directory;      // If empty, saved files are deleted.
  std::shared_ptr<DirectoryWatcher> watcher;  // Watches each directory that is listed.
  DescriptorCloser close_descriptor;
};

std::shared_ptr<SpoolFileSystem> make_posix_spool(PosixSpoolOptions options);

// Blocks. Makes a durable copy of `file`, with its modification time, at the unused `path` of the
// spool. Leaves no file there if it fails.
Expected<> copy_into_spool(const std::filesystem::path& spool_directory, SpoolFile& file,
                           const std::string& path);

// Fails, naming the minimum version, if the kernel lacks a system call that the spool needs.
Expected<> check_kernel_support();

}  // namespace haul::agent
