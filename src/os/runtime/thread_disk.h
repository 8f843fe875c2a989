// A real directory as a Disk, and worker threads as an Executor.
#pragma once

#include <filesystem>
#include <memory>

#include "base/disk.h"
#include "os/runtime/event_loop.h"

namespace haul::runtime {

// Creates `directory` if needed and locks it against other processes. Completions run on `loop`,
// which must outlive the result. Destruction waits for the running jobs.
Expected<std::unique_ptr<Disk>> open_thread_disk(EventLoop& loop,
                                                 const std::filesystem::path& directory);

std::unique_ptr<Executor> make_thread_executor(EventLoop& loop, std::size_t thread_count,
                                               const std::string& thread_name);

}  // namespace haul::runtime
