// An open file of a real spool.
#pragma once

#include "truck/agent/core/spool_file_system.h"
#include "truck/agent/io/inotify.h"

namespace haul::agent {

using DescriptorCloser = std::function<void(FileDescriptor)>;

// Blocks. `path` is for error messages.
std::shared_ptr<SpoolFile> make_posix_spool_file(FileDescriptor descriptor, std::string path,
                                                 std::shared_ptr<WriteCloseCounter> close_counter,
                                                 DescriptorCloser close_descriptor);

// See FileTraits::has_persistent_inode. `file_system_type` is from statfs(2).
bool has_persistent_inodes(std::uint32_t file_system_type);

// Until `descriptor` is closed, SpoolFile::has_log_writer() is true, if the file system has locks.
void lock_as_log_writer(const FileDescriptor& descriptor);

}  // namespace haul::agent
