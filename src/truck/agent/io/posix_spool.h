// A real directory as the agent's spool.
#pragma once

#include <filesystem>

#include "truck/agent/io/posix_spool_file.h"

namespace haul::agent {

struct PosixSpoolOptions {
  std::filesystem::path directory;
  std::filesystem::path saved_directory;  // If empty, saved files are deleted.
  std::shared_ptr<DirectoryWatcher> watcher;
  DescriptorCloser close_descriptor;
};

std::shared_ptr<SpoolFileSystem> make_posix_spool(PosixSpoolOptions options);
// It cannot watch directories, and closes a file in the thread that releases it.
std::shared_ptr<SpoolFileSystem> make_unwatched_spool(const std::filesystem::path& directory);

// Blocks. Makes a durable copy of `file`, with its modification time, at `path` of the spool.
// Leaves `path` unchanged if it fails. Until it is complete, the copy has `temporary_base_name`.
Expected<> copy_into_spool(const std::filesystem::path& spool_directory, SpoolFile& file,
                           const std::string& path, const std::string& temporary_base_name);
// Blocks. Replaces the descriptor of `file` with that of a copy in memory, which frees the blocks
// of a deleted file. Fails if the copy would take more than half of the available memory.
Expected<> move_into_memory(SpoolFile& file);

// Fails, naming the minimum version, if the kernel lacks a system call that the spool needs.
Expected<> check_kernel_support();

}  // namespace haul::agent
